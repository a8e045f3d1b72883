# A listing of a snapshot that is being deleted ends early, and reports success

**State** Fixed.

**Seen** A listing of a snapshot that was deleted meanwhile ended after 512 of 1,200 names, without an error. `ls` in a directory of 40 names printed
nothing, and exited with 0.

**Cause** The mount turned ESTALE into ENOENT for every directory, and the C library takes ENOENT from `getdents` for the end of the listing.

**Fix** `listing.failure` gives ENOENT only for the first page of a live directory on a mount without subtrees, where it can only mean that the
directory was removed. In a snapshot, after the first page, and on a limited mount, which is not told whether a directory was removed or moved out, it
gives ESTALE.

**Test** `testListingOfDeletedSnapshot` in `internal/lab/e2e/mounts/listings_test.go`, and `TestWhatHasLeftAMountsSubtreeIsNotTakenForAbsent` in
`internal/lab/e2e/subtrees_test.go`. Both fail without the fix, and the original reproducer passes.

**Cost** A directory that another mount removes between two pages, or on a limited mount between the open and the first read, gives ESTALE where a
local disk would end the listing.

**Attack** A second reader found that `.snap` of a directory that had just left a limited mount's subtree was listed as empty, without an error. The
shard left out the snapshots that the caller may not see, and the directory's attributes came from the cache. It now refuses the whole list with ESTALE,
as it does the directory's names. `TestWhatHasLeftAMountsSubtreeIsNotTakenForAbsent` failed without that. By reading: `torture` cannot meet the new
ESTALE on a first page of the live tree, since its credentials are for the root.

A third reader read that refusal and its callers, and found no fault. The cluster's own questions name a sequence, and a directory inside a snapshot asks no shard, so neither meets it.
Where the client's check of a rollback now passes over ESTALE, it used to get a list without the hidden snapshots. Nothing was run for this.

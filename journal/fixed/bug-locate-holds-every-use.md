# Naming the files of a lost version can take all of a meta node's memory

**State** Fixed.

**Kind** Hangs and crashes.

**Seen** By reading, and then in the records alone. A file had 2,000 links and 5,000 snapshots. Each page of Locate, which `fsck` asks for once data is lost, allocated 1.7 GiB and took 7 s. A file may have 16 times as many links.

**Cause** All the places of an object were built and sorted before the page was cut from them.

**Fix** Only the places after the last page are kept, and at most two pages of those. Once it has so many, the search leaves out later snapshots.

**Test** `TestAPageOfUsesIsNotBuiltFromAllOfThem` in `internal/meta/shard/records`, which fails without the fix. `TestPagesNameEachUseOnce` checks that nothing is skipped.

**Cost** None: such a page takes about 0.1 s. `fsck` itself still holds every place, since its report names them all.

**Attack** A second reader found the cut at `pageUses` and the bounds of `wanted` exact, by reading. Giving up goes by versions, and not by uses. The test fails without the fix.
Paging had an older fault: [it missed a file that was rewritten between two pages](bug-fsck-misses-a-file-that-is-rewritten.md).

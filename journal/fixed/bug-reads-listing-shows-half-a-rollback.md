# One listing shows half of a rollback

**State** Fixed.

**Seen** One `readdir` loop over 1,200 frames gave 512 names from before a rollback and 688 from after it, without an error.

**Cause** A listing is fetched in pages of at most 512 names, as the program reads on. A page was held back while the switch lasted, but nothing tied
it to those before it.

**Fix** A rollback writes its number into each directory whose names it switches (`Inode.rolled_back`), and every page carries its directory's inode,
also from the cache. If the number differs from the first page's, the mount gives ESTALE until the listing is rewound, and `FS.ReadDir` starts again.
Other changes disturb no listing, and nor does the rollback of one name, which is in one page. Fetching all pages at once would only make the error
rarer, and would make the first name of a large directory slow.

**Test** `testListingBesideRollback` in `internal/lab/e2e/mounts/listings_test.go`, and `TestReadDirStartsAgainAfterARollback` in
`client/rollback_listing_test.go`. Both fail without the fix, and the original reproducer passes.

**Cost** A new field in directories' inodes, within wire 4 and meta disk 7. Such a listing fails, and must be repeated.

**Attack** A second reader only read it. A listing of one page is never disturbed, the rollback breaks the lease on the directory whose number it changes,
and the directories that `torture` lists beside a rollback are far smaller than a page. The survey of frames ignores the number, but sees the live tree only
while `snapshot create` waits for frames, which then checks the snapshot itself before it keeps it.

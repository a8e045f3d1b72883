# 80 snapshots by an ordinary user put fsck, list-all and the console out of action

**State** Fixed.

**Kind** Security; broken promise.

**Promise** docs/security.md: a render node can harm only its own subtrees, and only the snapshots "of one directory" can be made unlistable.

**Needs** An ordinary user of any mount that may write; the role render is enough. She takes a snapshot each of 80 directories whose paths have 125 KiB, which is within the documented limits. It will not happen by accident.

**Seen** In every run `realmfs fsck`, `realmfs snapshot list-all` and the console's list of shots fail for the whole cluster: "a *pb.CatalogReply of 10244909 bytes is over the limit". Nothing says which directory is to blame.

**Cause** internal/meta/timeline/overview.go:44 ends a page after 256 snapshots, however long their paths are. One path can have 512 KiB. The list of schedules (internal/meta/timeline/holds_schedules.go:138) has no pages at all, and removing a schedule lists them first; that was not run. (Line numbers are those of 34e1abb.)

**Fix** The same as for [`list-all`](bug-snap-list-all-fails-on-long-paths.md). `fsck` and the console read the same pages.

**Test** `TestListsAreWholeHoweverLongTheirPathsAre` in `client/long_paths_test.go`, which fails without the fix. The original reproducer says "right".

**Cost** None for ordinary paths.

**Attack** A second reader looked at every reply that has a path, and found [one more that stopped `fsck`](bug-long-paths-of-a-lost-file-stop-fsck.md). It is fixed.

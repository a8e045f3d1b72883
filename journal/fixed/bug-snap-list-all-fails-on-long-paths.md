# Twenty snapshots by any user make `realmfs snapshot list-all` fail for everybody

**State** Fixed.

**Kind** Security (denial of service), and a broken promise.

**Promise** supervisors.md: `snapshot list-all` "lists every snapshot of the cluster". semantics.md allows 2,048 levels with names of 255 bytes.

**Needs** No fault, and no right beyond writing somewhere. The user makes 2,000 levels with long names, and takes snapshots of 20 directories at the bottom. That takes 20 s, and is deliberate.
It hides their snapshots, and all others, from the command with which an operator would look for what fills the cluster.

**Seen** On a real cluster, every time: "a *pb.CatalogReply of 10240850 bytes is over the limit of 8388608". Before that the command works.

**Cause** internal/meta/timeline/overview.go:42-54 ends a page after 256 snapshots, whatever its size. Each directory comes with its whole path, of up to 512 KiB.
The replies to Schedules (timeline/holds_schedules.go:149-155) and Quotas (shard/quotas.go:45) carry whole paths in the same way, and a writer can move those directories down. Those two were not run. (Line numbers are those of 34e1abb.)

**Fix** A page of the catalog also ends once its paths have 1 MiB. Paths stay whole, since an operator needs them to delete a snapshot.

**Test** `TestListsAreWholeHoweverLongTheirPathsAre` in `client/long_paths_test.go`, which fails without the fix. The original reproducer says "right".

**Cost** None for ordinary paths.

**Attack** A second reader read the paging, with hidden snapshots before, within and after a page, and found none skipped or repeated. The test fails without the limit.

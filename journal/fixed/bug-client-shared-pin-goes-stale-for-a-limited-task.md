# A limited task loses its pin when the directory is moved out, if another task took that pin earlier

**State** Fixed.

**Found by** An independent tester of the clients (a model). Line numbers are those of ced2b657.

**Kind** false errors. The task fails, and `pin` says that the snapshot was deleted, which it was not.

**Promise** docs/security.md, Subtrees: "a hidden snapshot whose directory is removed or moved out" stays usable. N1, N5.

**Needs** a task pins `wip/v2/textures`. `v2` is published into a subtree. A task with that subtree's credential pins the same directory while the first pin lasts (30 s after its last task), and then `v2` is withdrawn or removed.

**Seen** 2 of 2, and once by hand with `rm -r`. Uncached reads give ESTALE. A first try with one small file passed, since that was prefetched. The control has no first task.

**Cause** internal/meta/timeline/pins.go:77 records `Hidden.Within` when the pin is made. Line 65 shares it with a caller whose subtree is not in that list, since moving an ancestor does not change the tree. `hasDir` (internal/meta/shard/scope.go:59) then depends on the live place.

**Fix** From level 3, a limited caller shares a pin only if one of its subtrees was above the directory when that was taken. Otherwise it takes a new one, which the others then share.

**Test** `TestALimitedReaderSharesNoPinThatItCouldLose`.

**Cost** One more pin, and a cold start, after such a move.

# With `--kernel-cache`, a short pause gave old names, modes and bytes

**State** Fixed, by removing the option.

**Found by** The developers listed it as a limit. An independent reviewer (a model) judged it a bug, since 0.2 s without a processor is ordinary on a render node.

**Breaks** B12, S7.

**Cause** [The kernel kept what the mount's leases covered](../kernel-cache.md). A paused mount takes nothing back, and the kernel knows nothing of a lease's end.

**Why it cannot be made right** FUSE has two ways to end a kept name or kept attributes. One is a notification, which needs the mount to run. The other is a timeout, which is a length and not a time:
the kernel adds it to its clock when the caller wakes with the answer. So take any timeout above zero.

1. The mount answers a caller. Both are then paused, before that caller wakes.
2. Another client changes the name. That must be confirmed in bounded time (S12, Y2), so let the pause outlast the bound.
3. The caller wakes first, and the timeout begins. A new call, begun after the confirmation, is now answered by the kernel with the old name.

A second process that sends the notifications can be paused too. A timer in the kernel that sends them repeatedly leaves the time between two of its ticks. So only a timeout of zero is right.

**Fix** The option's code, the client's loans, and their tests and promises (S54, S68) are deleted. The flag is still read, as `--read-leases`, because `realmfs remount` passes on a running mount's arguments.
The last release takes back all that the kernel keeps before it hands over. It also hands over which directories a pause may have let somebody enter by an old name. That is dropped, so such a process, which got ESTALE before, is then in a directory that has been renamed.
A script that paused such a mount during a rename did not get a process in by the old name, so this is known only from reading.

**Test** `TestTheKernelAsksForEveryLiveNameWhateverTheOptions` in `internal/lab/e2e/mounts`, which fails on ced2b657.

**What failed** The flag first printed a notice, which a rehearsal took for a failure, so `remount` refused such mounts. An independent tester of upgrades (a model) found that. `TestRemount` uses the flag again.

**Cost** By the last release's figures, an unpinned warm task goes from 136 to 445 ms on such a mount. Pinned, it takes 49 ms.

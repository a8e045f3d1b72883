# In a user's pinned task, `realmfs` commands ignore her supplementary groups

**State** Fixed.

**Found by** An independent tester of the clients (a model). Line numbers are those of ced2b657.

**Kind** wrong answer (a false "permission denied").

**Promise** docs/pin.md: "The user keeps their ids and their groups' rights". S69.

**Needs** plain use: a user other than root, a shot that belongs to one of her other groups, and a task that runs `realmfs snapshot create`, `snapshot list` or `du`.

**Seen** 2 of 2, and by hand for `du` with a group in an ACL. `mkdir .snap/NAME` works in the same task. The control runs them unpinned.

**Cause** internal/mount/control/groups.go:75 proves the groups that `getgroups` gives. In the task's user namespace (internal/pin/namespace/helper.go:62) all those read as 65534.

**Fix** The mount reads the groups of a caller that it can see. For one that it cannot, `realmfs pin` passes the numbers on in `REALMFS_GROUPS`, as candidates that the kernel checks.

**Test** `TestMounts/pin-users`, which also claims a group that she is not in.

**Cost** On a mount that cannot see its callers, a task that clears its environment is still refused.

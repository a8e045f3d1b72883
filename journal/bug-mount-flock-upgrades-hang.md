# Two programs that turn a shared `flock` into an exclusive one wait for ever

**State** Open.

**Found by** An independent tester of the mount (a model). Line numbers are those of ced2b657.


**Kind** Hang.

**Promise** S15. docs/semantics.md: "`flock` and `fcntl` locks work across clients". It also says that deadlocks are not detected, but these programs have none: Linux gives up the old `flock` before it waits for the new one. The difference is not documented.

**Needs** Plain use, on one mount or two. Two programs hold `LOCK_SH`, and both ask for `LOCK_EX`, as tasks do that find a shared cache out of date.

**Seen** 2 of 2 runs. Both still waited after 40 s, on one mount and on two. On the local disk, in the same runs, each got the lock. The control unlocks first, and is right.

**Cause** The shard treats a `flock` like an `fcntl` lock: at a conflict it keeps what the owner holds (internal/meta/shard/attributes.go:116). `AwaitLock` (client/locks.go) then tries again without end.

**Proposed fix** Not tried. When a `flock` of another kind meets a conflict, unlock the owner's old one. The client can do that, and must also update `locks.held`. That unlock must follow the user's mapped writes, so `MayUnlock` has to count it. Returning EDEADLK would be no fix.

**Test** `TestReproducers/mount-flock-upgrades-hang`, which is expected to fail.

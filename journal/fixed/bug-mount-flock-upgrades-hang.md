# Two programs that turn a shared `flock` into an exclusive one wait for ever

**State** Fixed.

**Found by** An independent tester of the mount (a model). Line numbers are those of ced2b657.

**Kind** Hang.

**Promise** S15. docs/semantics.md: "`flock` and `fcntl` locks work across clients". It also says that deadlocks are not detected, but these programs have none: Linux gives up the old `flock` before it waits for the new one. The difference is not documented.

**Needs** Plain use, on one mount or two. Two programs hold `LOCK_SH`, and both ask for `LOCK_EX`, as tasks do that find a shared cache out of date.

**Seen** 2 of 2 runs. Both still waited after 40 s, on one mount and on two. On the local disk, in the same runs, each got the lock. The control unlocks first, and is right.

**Cause** The shard treats a `flock` like an `fcntl` lock: at a conflict it keeps what the owner holds (internal/meta/shard/attributes.go:116). `AwaitLock` (client/locks.go) then tries again without end.

**Fix** A `flock` that has to wait first gives up the handle's old one, by the same way as any unlock, and so after its mapped writes. One with `LOCK_NB` keeps it.

**Test** `TestTwoHoldersOfASharedFlockGetAnExclusiveOneInTurn`. The reproducer says "right".

**Cost** A lock that has to wait asks once more.

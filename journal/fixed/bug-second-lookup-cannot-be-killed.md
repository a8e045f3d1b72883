# On a mount that waited for its servers, the second program to look up a name could not be killed

**State** Fixed.

**Found by** An independent tester of the promises (a model).

**Cause** Root is shown a stand-in for the top, so its call waited in the lookup. The kernel makes a second lookup of that name wait for the first, and no signal ends that.

**Fix** Such a lookup is sent back once, and its thread then waits for the top's attributes, as other users do (`internal/mount/early.go`).

**What failed** Sending every call back: `mkdir` then failed.

**Second fix** A traced call that could not be sent back gets no stand-in, and so waits before its lookup. A caller that cannot be traced [still waits in its lookup](bug-unseen-early-lookup-cannot-be-killed.md).

**Test** `TestEachCallerOfAnEarlyMountCanBeKilled`, behind `stat`, `mkdir` and `readlink`.

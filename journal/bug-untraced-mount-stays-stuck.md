# After a fence an untraced mount refuses all changes, though each writer has had its error

**State** Open.

**Known issue** Hang or false error, by one fault: After a fence, a user's mount under Yama can refuse all changes until it is reset, though its programs have had their errors.

**Found by** A developer (a model), on giving the fault rig an untraced mount again.

**Seen** In both runs of the round `wake` that fenced that mount, it gave EIO for every change until the end. Five runs that fenced a traced mount were clean, three of them at ebf2288e.
Two runs of 40 s without fences were clean with it too.

**Cause** By reading. An error of a FLUSH reaches a program only from `close`, and not from an exit, an `exec` or a `dup2`. `noteFlush` in `internal/mount/fenced.go` tells them apart by the caller's system call,
and takes the error to be lost where it cannot see. bd3f0ca6 went by where hidden callers waited in the kernel. That went with the mounts in a pid namespace of their own, as did the rig's only such mount.

**Not tried** A thread's flags show an exit even under Yama. We know of nothing there that tells `close` from `dup2`.

**Test** `TestAnUntracedMountGoesOnAfterAFence`, which is expected to fail.

# A container's own mount refuses an asynchronous fsync

**State** Fixed.

**Found by** [A check of the rule on callers](../check-of-pages-and-callers.md). No release had it.

**What happened** On a mount that is used inside its own pid namespace, `IOCB_CMD_FSYNC` and `IOCB_CMD_FDSYNC` gave EACCES, and confirmed nothing. That broke S46.

**Cause** A worker of the kernel makes the call, and is in the host's namespace. So the request has the thread id 0, like an outsider's.

**Fix** An `fsync` of a file or a directory is served whoever sends it, as a `close` is. It needs an open descriptor, and no look at its caller.

**Test** `TestAnAsynchronousFsyncWorksOnAContainersOwnMount`.

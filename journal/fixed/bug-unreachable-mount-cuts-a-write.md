# A mount that cannot reach itself lets a snapshot hold half a write

**State** Fixed.

**Found by** developers (models), who had recorded it as a limit. An independent review (a model) judged that it has a fix.

**Seen** A mount was left only in a program's hands, as in a container after the host has unmounted it. A snapshot beside a stalled write held 2 MB of its 4 MiB. The last page of a file that another mount has shortened can also give ESTALE or SIGBUS there, and [new permissions](../handing-over-permissions.md) are not handed over.

**Cause** Such a mount can send no [marker](../marker.md), so it takes a second of silence for the end of a write.

**Fix** The marker goes through the writer's own descriptor, which the mount opens in procfs. If it cannot see the writer, it takes any such descriptor from the host's procfs. Stopping the mount would have failed every program that a lazy unmount leaves running.

**What was left** A mount that has neither still guesses. The last page and the permissions could use a caller's descriptor too.

**What was left to try** `FUSE_NOTIFY_INVAL_ENTRY` with the file as its parent waits for the inode's lock, and so could serve as a marker. A second reader (a model) showed that on a mock,
against an argument that such a mount has no way to that lock. Refusing the writes that may have a second piece would refuse all from 256 bytes on.

**Cost** On such a mount, each marker looks through the writer's descriptors, or in a container through all of the machine's.

## How it ended

A mount now [refuses callers outside its pid namespace](../one-way-to-see-callers.md), so the modes above are gone. Every writer has a thread id, by which the mount finds its descriptor. Yama does not hide that.

**Test** `TestAMountThatCannotReachItselfCutsNoWrite`. `TestMounts/unseen-callers` has the refusal.

**Second reader** A model saw the cut on a mount that may not look at the writer's descriptors either. Only a user's mount can be such, for a program that forbids dumps.
That case is now an error, as the last section tells.

**Not built** Where `sendMarker` can open no descriptor, it could send `FUSE_NOTIFY_INVAL_ENTRY` instead. By reading:

- No request comes back under the lock, so the notification's return does not say where between the pieces it fell. It ends the run only if no piece has come since it was sent, and is repeated otherwise.
- It waits for as long as the write stalls, so it needs a thread of its own, and a remount must not wait for it.
- It gives neither the kernel's size nor the call's offset. So the log cannot leave the call out of a commit, and still cuts it after `maxCutDelay`, 3 s. The marked test stalls until the snapshot is done, and would still fail.
- So the mount must also know that a stalled run is one call, for which we know no way. Otherwise what is left is the case of [any untraced write that stalls](../bug-mount-write-cut-in-half.md).

Ruled out: reporting `Unclear` in place of `Hidden` after a failed marker. That moves the cut from 1 s to 3 s, and makes commits wait that long for writes that have ended.

## The last case

Before a run's first piece, the mount makes sure that a marker will have a way. Without one of its own, it opens the writer's descriptor then, and keeps that until the handle's release.
If it may not, each write that could have a second piece gets EIO, and the log says why. That is any from 256 bytes on, and any through the kernel's pages.

The mount no longer takes silence for the end of a write. A marker can still fail, if a mount without a private copy is unmounted in the middle of a run.
That run is then treated as [any whose call cannot be placed](../bug-mount-write-cut-in-half.md), and its next piece is checked again.

**Test** `TestAnUntracedMountThatCannotReachItselfRefusesWritesThatItCouldCut`.

**Cost** None for a mount with a private copy. One without opens its mount point once for each run, which sends no request.

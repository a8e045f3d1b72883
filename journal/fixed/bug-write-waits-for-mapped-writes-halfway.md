# A write waited halfway for mapped writes, and a snapshot had part of it

**State** Fixed.

**Breaks** P2, S5, Y2.

**Needs** No fault. An overwrite in several pieces, by a user who also writes through a mapping, mostly on a mount in a container.

**Seen** In `realmfs torture --scenarios --tasks --wide --harsh`, the container's mount twice committed nothing for 3 s. A snapshot then had 65,024 of a write's 73,728 cells.
A mapped write and a `write` to that mapped file had stood still for the same 3 s.

**Cause** This is by reading, and fits the record. Each piece [follows its user's mapped writes](bug-mount-mapped-store-missing-before-done.md), since any may begin a call. A later piece waited for a write-back.
That waited for a `write` to its file, which waited for a commit, which waited for the end of the first write. After 3 s the log took that for stalled, and cut it.
A write-back that needs room in the backlog closes the same circle, and one that needs a paused mount's lease has the same effect.

**Fix** A piece that follows another and has waited 0.1 s looks up where its call began, in the mount's procfs or the host's (`awaitMappedWritesBefore`). If it continues the call, it goes on, since the first piece has waited for all that came before.
If it begins one, the pieces before it are whole calls, and can be committed while it waits.

| Weighed, and not built | Why not |
|---|---|
| Letting writes to mapped files pass a commit that is waiting | It breaks only one of the circles, and such writes could put the commit off. |
| Not counting the wait against the 3 s | The circle would never end. |
| Going on after a while, without looking | A new call could overtake a mapped write, and no snapshot would be marked for it. |

A call that cannot be traced, or that waits beside another write to its file in a container, is still [cut after 3 s, and marked](../bug-mount-write-cut-in-half.md).

**Test** `TestAWriteThatHasBegunWaitsForNoLaterMappedWrite` holds the write-back up by a paused mount. Without the fix the write waits for that mount's fence.

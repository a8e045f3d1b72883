# A mount that cannot reach itself lets a snapshot hold half a write

**State** Partly fixed.

**Found by** developers (models), who had recorded it as a limit. An independent review (a model) judged that it has a fix.

**Seen** A mount was left only in a program's hands, as in a container after the host has unmounted it. A snapshot beside a stalled write held 2 MB of its 4 MiB. The last page of a file that another mount has shortened can also give ESTALE or SIGBUS there, and [new permissions](handing-over-permissions.md) are not handed over.

**Cause** Such a mount can send no [marker](marker.md), so it takes a second of silence for the end of a write.

**Fix** The marker goes through the writer's own descriptor, which the mount opens in procfs. If it cannot see the writer, it takes any such descriptor from the host's procfs. Stopping the mount would have failed every program that a lazy unmount leaves running.

**What is left** A mount that has neither still guesses. The last page and the permissions could use a caller's descriptor too.

**Why the guess has no fix but refusing** One program writes 1 MiB and sleeps. Another writes 2 MiB, and stalls after the first. The mount gets the same request from both, and then none, and it has no way to the inode's lock or to the thread.
Now another file is saved. Committing the piece first cuts the second program's write (S5). Leaving it out lets the save overtake the first one's (P2). Waiting may have no end, since the first may be waiting for that save.
So it would have to refuse every write that may have a second piece, which is all from 256 bytes on.

**Test** `TestAMountThatCannotReachItselfCutsNoWrite` and `TestAMountThatCannotReachItselfCutsNoUnseenWrite`. `TestAMountThatCannotReachItselfCutsNoWriteWithoutTheHostsProcfs` is expected to fail.

**Cost** On such a mount, each marker looks through the writer's descriptors, or in a container through all of the machine's.

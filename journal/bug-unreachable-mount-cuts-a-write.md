# A mount that cannot reach itself lets a snapshot hold half a write

**State** Partly fixed.

**Found by** developers (models), who had recorded it as a limit. An independent review (a model) judged that it has a fix.

**Seen** A mount was left only in a program's hands, as in a container after the host has unmounted it. A snapshot beside a stalled write held 2 MB of its 4 MiB. The last page of a file that another mount has shortened can also give ESTALE or SIGBUS there, and [new permissions](handing-over-permissions.md) are not handed over.

**Cause** Such a mount can send no [marker](marker.md), so it takes a second of silence for the end of a write.

**Fix** The marker goes through the writer's own descriptor, which the mount opens in procfs. If it cannot see the writer, it takes any such descriptor from the host's procfs. Stopping the mount would have failed every program that a lazy unmount leaves running.

**What is left** A mount that has neither still guesses. The last page and the permissions could use a caller's descriptor too.

**What is left to try** `FUSE_NOTIFY_INVAL_ENTRY` with the file as its parent waits for the inode's lock, and so could serve as a marker. A second reader (a model) showed that on a mock,
against an argument that such a mount has no way to that lock. Refusing the writes that may have a second piece would refuse all from 256 bytes on.

**Test** `TestAMountThatCannotReachItselfCutsNoWrite` and `TestAMountThatCannotReachItselfCutsNoUnseenWrite`. `TestAMountThatCannotReachItselfCutsNoWriteWithoutTheHostsProcfs` is expected to fail.

**Cost** On such a mount, each marker looks through the writer's descriptors, or in a container through all of the machine's.

# A mount that cannot reach itself lets a snapshot hold half a write

**State** Partly fixed.

**Found by** developers (models), who had recorded it as a limit. An independent review (a model) judged that it has a fix.

**Seen** A mount was left only in a program's hands, as in a container after the host has unmounted it. A snapshot beside a stalled write held 2 MB of its 4 MiB. The last page of a file that another mount has shortened can also give ESTALE or SIGBUS there, and [new permissions](handing-over-permissions.md) are not handed over.

**Cause** Such a mount can send no [marker](marker.md), so it takes a second of silence for the end of a write.

**Fix** The marker goes through the writer's own descriptor, which the mount opens in procfs. Stopping the mount would have failed every program that a lazy unmount leaves running.

**What is left to try** A mount that cannot see its callers either still guesses. It could search the host's procfs, or refuse writes that may have a second piece. The last page and the permissions could use a caller's descriptor too.

**Test** `TestAMountThatCannotReachItselfCutsNoWrite`. `TestAMountThatCannotReachItselfCutsNoUnseenWrite` is expected to fail.

**Cost** On such a mount, each marker looks through the writer's descriptors.

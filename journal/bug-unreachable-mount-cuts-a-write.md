# A mount that cannot reach itself lets a snapshot hold half a write

**State** Open.

**Found by** developers (models), who had recorded it as a limit. An independent review (a model) judged that it has a fix.

**Seen** A mount was left only in a program's hands, as in a container after the host has unmounted it. A snapshot beside a stalled write held 2 MB of its 4 MiB. The last page of a file that another mount has shortened can also give ESTALE or SIGBUS there, and [new permissions](handing-over-permissions.md) are not handed over.

**Cause** Such a mount can send no [marker](marker.md), so it takes a second of silence for the end of a write.

**What is left to try** Committing, and then stopping, once the mount has lost its private copy.

**Test** `TestAMountThatCannotReachItselfCutsNoWrite` is expected to fail.

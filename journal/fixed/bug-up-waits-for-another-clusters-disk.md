# `realmfs up` waited for another cluster's hung file system

**State** Fixed.

**Found by** Developers and their second readers (models).

**Seen** By reading, and then with a FUSE mount that nobody served.

**Cause** A [claim of ports](bug-stale-claims-keep-users-from-ports.md) counts while its owner exists, and `stat` of that had no limit.

**Fix** An owner that does not answer in 2 s is taken to exist, so it keeps its ports. A user's claims are looked at side by side.

**Test** `TestAClusterOnAFileSystemThatHangsKeepsItsPortsAndHoldsUpNoOther` in `internal/local`.

**Cost** Those 2 s, and a thread for each such claim until its file system answers. If that ignores signals too, the process cannot be reaped until then, though its cluster runs.

# Testers' leads on the servers

Independent testers (models) of ced2b657 left these suspicions untried. Those that became bugs are in the [index](README.md#bugs). This has the rest.

| Lead | What was tried |
|---|---|
| Parallel `snapshot create` of one user may livelock. | 300 at once on a real mount, by a user in six groups: all succeeded in 7 s. |
| After a restore, removing one of two stores that are back does not end. | In the simulation, with four stores, the first drain took 47 s and the second no time. Every file was read. Another tester found [a hang like it](fixed/bug-upkeep-restore-hangs-after-stores-were-replaced.md). |
| A patch of coded data that waits for stores may be fenced. | By reading, [the client now says that it waits](fixed/bug-fenced-while-waiting-for-the-only-copy.md), for coded bases too. Not run. |
| `erasure enable` promises the new code's margin at once. | By reading, it now says that only of data that has moved. |
| A shard that has just been added knows no quota's usage. | By reading, every new leader first asks the others (`awaitReports`). Not run. |
| One meta is put back with its memory. | [A limit](one-voter-for-a-seat.md). |
| With fewer domains than columns, deleting part of a stripe frees nothing. | Coded data now moves to a narrower code. Not run. |
| Only two lost disks turn up after a restore. | A restore [marks no sound disk as damaged](fixed/bug-ops-spare-makes-returned-disks-unusable.md) any more. Not run. |

Not tried: a save that waited beside 4,000 readers, the speed of a purge of 170,000 files, two leaked pieces after all indexes were rebuilt, repair copies in a full cluster, and a store that joined 27 s late.

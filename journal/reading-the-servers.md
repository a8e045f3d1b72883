# A second reading of the servers

A reader who wrote none of it went through old disks, the comparison of replicas, postponed rollbacks, the trash, tags, rollback ids, renewed credentials, spreading and discovery.

## Found

- [A comparison that met rot](fixed/bug-raft-comparison-meets-rot.md) and [a force at the surviving meta](fixed/bug-raft-forced-survivor-leaves-stand-ins-waiting.md). Both are fixed.
- With TLS and one meta down, a mount starts from three aliases, or from two with `--cluster`. From two alone it waits, and says why. That stays, since a cluster that is
  founded anew may have the same authority. The changelog gives the step.

## Tried, with no fault found

| Trial | Result |
|---|---|
| Clusters of 0.1 and 34e1abb, killed under `bench`, saves and a rollback of 1,500 files, then upgraded | Every confirmed file, two snapshots and a clone were the same. |
| Then two metas drained to spares, and the third wiped | All three had the first format. `fsck` was clean, and `bench` checked over 3,000 answers on each, with none wrong. |
| Both releases, with the rollback's driver patched to stop after its first call of edits while switching | The upgrade finished the rollback, and `fsck` was clean. Without the patch, the kill of 0.1 came too late. |
| Draining an outvoted meta, in the simulation, for each seat | The heir was named as outvoted, and was clean after a refill. |
| A clone whose timeline goes back (`TestARecoveryBeginsACloneAgainOnlyIfItHadNotEnded`) | It begins again only if it had not ended. Otherwise it is listed as stopped. A first version of the test wrongly expected a copy that the lost crew had held. |

## Only read

The metric of disagreements, the trash, tags, `Pool.IsGone`, ids and fingerprints, renewal and spreading showed no fault.
`findPostponed` can begin a finished rollback again only if no surviving shard saw it switch, and then nothing that was saved after it has survived either.

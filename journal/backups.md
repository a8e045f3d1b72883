# Backups of the metadata

## The problem

The stores know nothing of files, so losing the disks of one crew made all their data useless. A copy of the metadata is not enough by itself: the cluster goes on
deleting the data that the copy names. A first build was set aside in 6374c5b, whose `journal/backups.md` has its options and its figures on seven machines.
Its cut and its files are kept. Its retention and its restore are replaced.

## The cut

| Option | Why, or why not |
|---|---|
| Copy each meta's directory | Every group would be from another moment, so each restore would remove names and delete snapshots. |
| Stop commits while the groups are frozen | Saves would wait for the slowest shard. |
| **Freeze each group as it applies one event of the timeline** | Chosen. It is consistent for the same reason as a snapshot, and nobody waits. |

In the first build the applier waited for the page that was being read, and a state transfer could empty a frozen state unnoticed. Both are mended.

## Keeping the data

| Option | Why, or why not |
|---|---|
| Hold a snapshot of `/` | It does not keep the snapshots that are deleted after the cut. |
| Store with each version when it got its first name | The first build. Every version's record changed, so every old command would need a format level. |
| **A dropped record passes its name to the newest backup that has it** | Chosen. A record already says when it was written. A cluster without backups stores the same bytes as before. |

Backups' names are counted in the upper bits of a version's count, apart from those of records. So FREES still says what a snapshot alone has. Counting backups there
would have made it 0 for nearly every snapshot. Repair, drains and `fsck` see an ordinary named version. The first overwrite of an object after a cut counts as a late clone in `status`.

**Erasure coding** will count a stripe as one more name of a version. A backup has its own copy of the stripes' records, and a restored cluster reads by those. So it must retain all that a stripe
named at the cut: every data piece, also of files that had been deleted by then, and every parity version. Dropping a stripe's record must therefore go through `Writer.unname` for each, with the position at which
the stripe was written. The reverse case needs more. A version that had three copies at the cut, and is coded afterwards, has one copy and a stripe that the backup lacks. Either keep its copies until
every backup from before the stripe has expired, or accept that a restore must first copy it from one store. A stripe's name must also be in `recordNames`, or `backup_bytes` will count its pieces.

## The restore

The first build wrote an era that depended only on the backup. Restoring the same backup twice then gave two histories one era, and a disk of the first could vote in the second.

| Option | Why, or why not |
|---|---|
| The first restore prints a number, which the operator gives to the others | One more thing to get wrong on the worst day. |
| Take the era from the stores | A first attempt may never have reached them. |
| **Restored disks wait for their whole crew, and then force a recovery** | Chosen. The era names the very disks, as any forced one does. One node that is restored by mistake can begin nothing. |

The price is that every meta of a crew must be restored. The disks keep the cut's true term and index, so to Raft they are only old disks.

Rosters needed more than we had guessed. A meta that joined after the backup may still run, with a newer roster that has other seats. A restored node ignores such rosters,
the restored timeline takes its first version from the clock, and a disk that then hears of a restore in which it had no part is set aside. Raising the version on the restored disk,
as the first build did, would let one mistaken node impose its roster on a running cluster.

Versions of shards that were added after the cut go to the trash, only in the era of a restore, and only once that is accepted. The first build dropped them after any recovery.

A restored cluster counts as healthy before it is accepted, unless something had to be mended. The operator has already agreed to the loss.

## What only the stores know

Each store notes the kept backups and every revoked credential. Telling the timeline as they join would be too late: a revoked credential would work until then. So the restore
asks more than half of the stores first, and writes their answer into the roster. `credential revoke` waits for more than half too, so the two sets meet. After a power cut every store waits
for a meta and did not listen, which is just when a restore needs it. It now serves its note after five seconds.

The note first travelled in the request to join as well. The test of malformed messages filled it with noise, and showed that one stray message could have revoked anything. The leader now asks the store.

## Can the tests fail?

We took out one rule at a time. The last went unnoticed at first, and got its test then.

| Without | Fails |
|---|---|
| Retaining versions | `TestBackupsHoldExactlyWhatTheirCutsName` |
| An era of the very disks | `TestDiskOfAnEarlierRestoreOfTheSameBackupIsSetAside` |
| Each of the three rules for rosters | `TestMetasThatABackupDoesNotKnowCannotMisleadTheRestoredOnes` |
| Revocations in the restored roster | `TestCredentialRevokedAfterABackupIsRevokedBeforeARestoredMetaListens` |
| Asking a store that joins | `TestLostDisksThatAllTurnUpBeforeARestoreIsAcceptedLoseNothing` |
| Trashing lost shards' versions | `TestRestoreAfterEveryStoreWasReplacedAndAShardAdded` |
| Ending a shard's command at the cut | `TestShardThatHearsOfACutLateFreezesAtTheCut` |

## Figures

In 45 seeds of `TestBackups`, with one to three crews, 90 restores after 365 faults had nothing to mend.

On six cores of a busy machine, with the disks in memory, a backup of 100,000 files had 5.5 MiB and took 1.1 s. One writer's saves of 64 KiB had a p99 of 17 and 19 ms beside one backup after another,
and 25 ms alone. That shows only that nothing stalls: the noise is larger than the cost, and the run's time limit cut off its third pair.

The runbook's commands were run as written, with TLS, on three machines made of namespaces. A script stood in for `systemctl`, and ran the units' commands as the user `realmfs`.
Its last step took 4.6 s. The timer and the units' sandbox have only passed `systemd-analyze verify`. A real Prometheus fired the alert 66 s after the only backup expired.

## What is left

- Every backup is a full copy, and is not encrypted.
- A restore compares the groups as any recovery does, with all directories in memory.
- The metas must get their old addresses.
- A forced recovery expires every backup once it is accepted, since a shard that went back may have forgotten to retain.

## Counting what only backups keep

`backup_bytes` added up the lengths of versions, and so reached 1.9 times all stored bytes where files were patched. Dividing each block among its users would be too high as well, for blocks that the live file shares.
The shard's leader now asks one member of each group for the blocks of those versions, and counts a block once it has met all of its users. It rests 100 times as long as that took, and scales its own sum by the last count meanwhile.
`TestBackupBytesCountSharedBlocksOnce` had 8 blocks reported where the backups kept 2.

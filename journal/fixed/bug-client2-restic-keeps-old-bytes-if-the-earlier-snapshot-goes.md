# restic-snapshot backed up old bytes if the earlier snapshot was deleted while it compared

**State** Fixed.

**Found by** An independent tester of the clients and connectors (a model).

**Seen** A texture had new bytes with its old size and time. The backup, and all later ones, had the old bytes.

**Cause** A file that could not be found in the earlier snapshot passed for new, and so did one whose `stat` failed.

**Fix** After the comparison the same snapshot must still be there, and a failed `stat` fails the comparison. Otherwise restic reads everything.

**Cost** One more list of the snapshots.

**Test** `TestABackupReadsEverythingIfTheEarlierSnapshotGoesMeanwhile`.

# A backup kept the wrong records of one follower

**State** Fixed.

**Found by** An independent tester of the operator's tools (a model).

**Seen** A follower's record was changed with sound checksums, as by bad memory. Backups that read from it passed `verify`, and restored a link that no client had written.

**Cause** Each page was read from one member, and the replicas are compared only every 15 minutes.

**Fix** A second member must confirm the hash of each page's decoded records. Otherwise the next member is asked.

**Test** `TestABackupHasNoRecordsThatOnlyOneReplicaHas` in `internal/lab/sim`. The reproducer says "right".

**Cost** Two members of each crew read and decode all records, and a backup fails if only one still has the cut.

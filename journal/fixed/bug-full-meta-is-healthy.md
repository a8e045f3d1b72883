# `status` said healthy until a meta stopped for lack of room

**State** Fixed.

**Found by** An independent tester of the crews (a model), by reading.

**Seen** In the simulation, a cluster in which a meta's disk had no free byte was healthy, which promises room to write (O4).

**Cause** Nothing looked at the free space of a meta's disk.

**Fix** A meta reports when under 1 GiB and under 5% is free. `status` then names it and is not healthy, and an alert fires.

**Test** `TestAMetaWhoseDiskIsNearlyFullIsNotHealthy` in `internal/lab/sim`.

**Cost** One `statfs` for each request of a meta's status.

**Its tester** nearly filled a real meta's disk, and restarted the cluster, and found nothing.

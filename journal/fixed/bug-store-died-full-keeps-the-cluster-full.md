# A store that died while it was full kept a cluster of three full, whatever was deleted

**State** Fixed.

**Seen** In the simulation: three stores were filled, one was killed, and every file was deleted. Five minutes later the other two were empty, and writes still gave ENOSPC.

**Cause** Only a store's own report cleared its mark in the map, and a group takes no writes while a member is marked as full. With three stores, nobody can take the dead one's place. The code is the same at 34e1abb.

**Fix** A store that is out, after a minute of silence, no longer counts as full (`planFlags` in `internal/placement/plan.go`).

**Test** `TestAStoreThatDiedFullDoesNotKeepTheClusterFull` in `internal/lab/sim`. It was seen to fail without the fix.

**Cost** What is written meanwhile has two copies, as with any dead store. One that comes back counts as having room until its first report.

**Attack** A second reader made this fix. A third brought the full store back beside a writer (`TestAStoreThatDiedFullComesBackBesideWriters`): it caught up, and then served every new file alone.

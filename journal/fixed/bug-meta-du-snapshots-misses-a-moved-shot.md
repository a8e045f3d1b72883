# `du --snapshots` missed a shot that was moved in

**State** Fixed.

**Found by** An independent tester of the metadata servers (a model).

**Seen** 3 of 3. A shot's own snapshot and a later one of its parent held a deleted frame. After the shot had moved, it showed 4 MiB and its new parent 0 B.

**Cause** A record counted only by the one snapshot under which it happened to be filed, and only snapshots in or above the directory were visited.

**Fix** A shard visits all filed objects, and counts one if any of its holders has it below the directory. It follows the file's ancestors through the record's span, so the number of holders adds no work.
Visiting only the snapshots to which something has moved would need a record of moves, which files do not leave.

**Test** `TestWhatOnlySnapshotsHoldIsFoundAfterAMove` in client, for a moved shot and a moved file.

**Cost** Its time now grows with all the data that only snapshots hold, and not just with that below the directory.

# A purge that might not delete snapshots removed the shot's files before it failed

**State** Fixed.

**Kind** Lost data.

**Found by** An independent tester of the clients (a model).

**Seen** On a render node's mount, `snapshot purge` said "permission denied". The shot was empty by then, and one frame had been in no snapshot.

**Cause** The files go first, and nothing tried the right to delete snapshots before that.

**Fix** The survey asks, in each directory that has snapshots, to delete one with a sequence that none has. That passes every check of the mount and the timeline, and ends in ENOENT only if the right is there.

**Test** `TestMounts/holds-and-schedules`, with a user who may remove the frame but not the snapshot.

**Cost** One more command of the timeline for each such directory.

# Every directory that passed through a restored tree took room on every shard for good

**State** Fixed.

**Kind** Others.

**Seen** By reading [the tracing of such moves](bug-moved-out-of-a-torn-rollback.md), and then in the simulation. After one rollback or clone of a show, each directory that was made there, moved out and removed left a trace on every shard.
No quota counted those, and a recovery reads them all.

**Cause** Nothing dropped the trace of a departure.

**Fix** A shard drops a directory's traces when that is removed, by a client or by a rollback. It is empty then, and whatever was moved out of it has a trace of its own.

**Test** `TestDirectoriesThatPassThroughARestoredTreeLeaveNothingBehind` in `internal/lab/sim/departures_test.go`, which fails without the fix.

**Cost** One more key for each such trace, and each shard looks for those when any directory is removed. A directory that exists still has one trace for each restore that it has left.

**Attack** A second reader saw the test fail with the fix taken out, and looked for a dropped trace that is still needed. A shot left a rolled back show directly, or by way of a directory that was then kept or removed, and one crew went back.
In three layouts and for each of three crews, the removal made no difference to the shot, and it was never served with both good and bad frames. Where it lay wholly on the crew that went back, it was served as it was before the rollback.

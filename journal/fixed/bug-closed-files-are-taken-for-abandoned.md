# Files that were closed just before their mount stopped stayed "still being written" for good

**State** Fixed.

**Seen** In the simulation, a client closed 400 files with large extended attributes, and stopped. 13 of them were unfinished a minute later. With ordinary files it takes over 15,000 on one shard.

**Cause** Since [the budget for marks](bug-snap-stall-closing-many-files.md), the command that ends a session may not take away all the marks of its closed files. The sweep then raced with the leader's
removal of the rest, and took those that it reached first for abandoned.

**Fix** A command that may have left such marks abandons none. The leader takes a session's closed files first, and only then sweeps it.

**Test** `TestFilesThatWereClosedJustBeforeTheirSessionEndedAreFinishedHoweverMany` in `client/many_closes_test.go`. It failed without the fix.

**Cost** The leases and locks of such a session wait for its closed files to be noted. As before, a leader that fails forgets the closes that it has not written down, and a session that has ended cannot repeat them.

**Attack** A second reader found that [a fenced session could put off its own sweep](bug-fenced-session-keeps-its-locks.md), which is mended. That test also covers word that takes nothing away:
with neither check in the leader, the lock stays held. By reading, the wait that is left is one command for every 128 files that were closed before the end, or more for large inodes.

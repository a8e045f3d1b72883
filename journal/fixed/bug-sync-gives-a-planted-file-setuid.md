# Root's `sync` made a user's file setuid root

**State** Fixed.

**Found by** An independent tester of the guards of access (a model), by reading.

**Seen** A user's file in the destination had the size and time of a setuid program in the source. It kept its bytes, and got the program's owner and mode.

**Cause** A file that looks unchanged only has its attributes mended. The other way round, new bytes were patched into a file that still had its former owner's setuid bit.

**Fix** An old file is used again only if it already lends the rights that the copy will: setuid and setgid with their owner and group. One of another owner gets no file capabilities either.

**Test** `TestAFileThatAUserHasPlantedGetsNoRights` in `internal/snapshot/copier`.

**Cost** A file is copied whole when those bits change, unless [a diff proves its bytes equal](bug-connector-setgid-resends-every-file.md).

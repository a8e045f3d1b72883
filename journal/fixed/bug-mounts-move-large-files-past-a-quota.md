# Mounts that moved large files in at once passed a quota

**State** Fixed.

**Found by** An independent tester of the metadata (a model), by reading.

**Seen** In the simulation, two mounts each renamed 1 GiB into a quota of 1 GiB (S43).

**Cause** Only one session's commits took turns, and only names were [claimed](bug-core-one-mount-overshoots-a-file-quota.md).

**Fix** A rename or a link of over 64 MiB into a quota on bytes claims its room in the same way.

**Test** `TestLargeFilesThatAreMovedInAtOnceDoNotPassAQuota` in `client`, which fails without the fix.

**Cost** It needs level 3. Each such call takes two more round trips to every shard.

**Its tester** (a model) ran 24 races of moves, which held, and found [one with a truncation](bug-fix3-large-move-beside-a-truncation-passes-a-quota.md) that does not.

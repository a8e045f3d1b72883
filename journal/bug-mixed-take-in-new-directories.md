# With no snapshot of the first take, frames that come in new directories mix nothing

**State** Open.

**Found by** The developer who made [removed frames count](bug-mixed-takes-without-a-snapshot.md) (a model).

**Seen** `0001/beauty.png` and `0002/beauty.png` were complete. `0001` was removed and rendered again, and the shot was safe. By reading, so is one whose new frames are moved in from a directory of another shard.

**Cause** A shard remembers a removed name by its directory's inode, and hands the count only to a file of its own.

**Fix** None yet. A new directory could inherit its predecessor's vacancies, but the two may be on different shards. Both cases need the count to travel with a step across shards. That was not built.
Any snapshot of the first take shows the mixture, and so does `--since`.

**Test** `TestAFrameThatIsRemovedWithItsDirectoryAndRenderedAgainMixesATake` in internal/lab/e2e/mounts, which is marked.

# With no snapshot of the first take, frames that come in new directories mix nothing

**State** Open.

**Found by** The developer who made [removed frames count](bug-mixed-takes-without-a-snapshot.md) (a model).

**Seen** `0001/beauty.png` and `0002/beauty.png` were complete. `0001` was removed and rendered again, and the shot was safe. By reading, so is one whose new frames are moved in from a directory of another shard.

**Cause** A shard remembers a removed name by its directory's inode, and hands the count only to a file of its own.

**Fix** None yet. We built one in which a new directory inherits the vacancies of the removed one with its name, within a shard. It failed on a real cluster and was taken out: the subdirectories of a wide directory are spread, and the new `0001` landed on another shard than the old. The count must live in the parent's entry and reach the check with a listing, or travel with the step across shards. Neither was built.
Any snapshot of the first take shows the mixture, and so does `--since`.

**Test** `TestAFrameThatIsRemovedWithItsDirectoryAndRenderedAgainMixesATake` in internal/lab/e2e/mounts, which is marked.

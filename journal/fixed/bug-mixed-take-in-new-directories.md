# With no snapshot of the first take, frames that come in new directories mix nothing

**State** Fixed.

**Found by** The developer who made [removed frames count](bug-mixed-takes-without-a-snapshot.md) (a model).

**Seen** `0001/beauty.png` and `0002/beauty.png` were complete. `0001` was removed and rendered again, and the shot was safe. By reading, so is one whose new frames are moved in from a directory of another shard.

**Cause** A shard remembers a removed name by its directory's inode, and hands the count only to a file of its own.

**Fix** From level 3 the driver of a step across shards fetches what the name's last occupant leaves, and writes it into the plan (`internal/meta/shard/successors.go`). That covers directories, and files of other shards.
A directory's removal counts only if it has held a file. It leaves the size of its largest, so that a crashed task's retry can pass for a mending. The time of the removal tells cleared test frames from a take. The check judges the directories' counts as it does the files', and `sync` and `mirror` carry them.
On the way we found that a temporary name counted as removed whenever its file was moved to another shard. That could hide a mixture too, and has stopped.

An earlier attempt let a new directory inherit the vacancies of the removed one, within a shard. It failed on a real cluster, since the subdirectories of a wide directory are spread.

**Test** `TestAFrameThatIsRemovedWithItsDirectoryAndRenderedAgainMixesATake` and frame-successors.sh in internal/lab/e2e/mounts.

**Cost** One or two more calls between the metas for each change to a directory's name, or to that of another shard's file. A removed directory takes one of a shard's 262,144 remembered names.
A retry that clears its frame's directory and comes last needs `--mixed`, if that held a file of a frame's size.

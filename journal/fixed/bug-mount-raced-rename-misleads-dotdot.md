# After two mounts race to rename a directory, `..` leads into one that was never its parent

**State** Fixed.

**Found by** An independent tester of the mount (a model), at ebf2288e.

**Seen** One mount moved `queue/job` to `done`, while another swapped it with `queue/next` and a program looked at the name. In the working directory, now `queue/next`, `../result` was made in `done`.

**Cause** The shard moved the second directory, and the kernel the dentry of the first. The mount's table mirrored the move of its latest answer, which was the onlooker's, and so saw no need for a guide.

**Fix** The mount goes by what the renaming thread was told, and [the shard refuses any other directory](../expected-inodes.md).

**Cost** After a second race in one call, and until the cluster is at level 5, the shard may still move the other directory, but the table then mirrors the kernel, and a guide puts that right.

**Test** `TestAChangeOfADirectoryThatIsSwappedMeanwhileSparesItsUsers` and `TestRandomRacesOfNamesAndWrites`. Both fail on ebf2288e.

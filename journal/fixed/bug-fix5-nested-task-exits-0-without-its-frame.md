# On a container's mount, a nested task exited with 0 without its frame

**State** Fixed.

**Found by** An independent tester of [another fix](bug-fix3-reading-task-fails-for-anothers-write.md) (a model), in one of 47 scenarios.

**Cause** That fix looks for a task's view among a thread's binds, but read only the first view in each source. So the inner task passed for a bystander.

**Fix** The names are random, and count anywhere in the table.

**Test** `TestANestedTasksThreadHasBoundBothViews`. **Cost** None.

# A cache that the mount had cut counted as finished

**State** Fixed.

**Found by** An independent tester (a model).

**Seen** A simulation met its quota in the last frame, and closed it. `--when-complete --trust` exited with 0.

**Cause** Only a death or a fence left a file unfinished.

**Fix** So does any write, truncation, allocation or punch that is refused or shortened for a quota, for room, for its size or for lost data. A handle that has begun a file leaves it so too if its task has failed, a lease has not come in time, or its directory is reserved. Further writes through that handle clear the mark only after a truncation to nothing.

**Cost** One commit for the first refusal. A writer that waits for room and goes on leaves an unfinished file too, since the mount cannot know that it has repeated what was refused.

**Test** `TestARefusedChangeLeavesItsFileUnfinishedUntilItIsRewritten` in client.

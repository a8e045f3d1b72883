# A directory's rename waits for its ancestors' shards

**State** Open.

**Known issue** Hang or false error: A directory's rename waits while the crew of any ancestor is down. So does a snapshot of its parent from that mount, and every save there if the rename is killed.

**Found by** An independent tester of the promises (a model). ced2b657 does not wait.

**Seen** 2 of 2. A show's crew was paused, and a job renamed a directory in a shot that lay on other crews. The rename waited with the shot locked, so a snapshot of the shot from that mount waited too (Y10). Once the `mv` was killed, so did the mount's later saves.

**Cause** `forerunnersAbove` asks each ancestor for the directories whose name it has taken, so that a move cannot hide a lost pass. That wrong answer was worse, so its fix stays.

**Not tried** Having the timeline, which has the whole tree, note which directories have forerunners. Or marking the past as unknown after a short wait, which would leave the shot unchecked.

**Test** The reproducer of this name is marked.

**Why it outlasts [the guesses](verdict-without-guesses.md)** Forerunners show lost passes, which is no guess, and without them some refused shots would pass.
Handing them down at each `mkdir` would spare the question, but misses a tree that is moved onto a removed directory's name.

# Part of a take was safe if one frame had been retried in both takes before it

**State** Fixed.

**Found by** An independent tester of the check's fixes (a model).

**Seen** Frame 4's task was killed and retried in two takes, and a snapshot fell into the second. All other frames were then rendered again, and the shot was safe.

**Cause** The counts of rewrites had become even.

**Fix** [The verdict no longer guesses](../verdict-without-guesses.md).

**Test** The last shot of crashed-takes.sh in internal/lab/e2e/mounts.

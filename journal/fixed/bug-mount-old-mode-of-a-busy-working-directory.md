# A user passed a working directory that another mount had just closed

**State** Fixed.

**Found by** an independent tester of the mount (a model).

**Seen** Beside eight processes that called `stat` there, about 1.5% of the first calls after a `chmod` were judged by the old mode.

**Cause** The kernel discards the second of two answers that cross, and the first had the old mode. A lookup guarded against that, but a working directory gets none.

**Fix** The answer waits until the mount has [handed the new mode over](../handing-over-permissions.md).

**Test** "the mode of a busy directory" and "which has been renamed" in `TestNoCallIsJudgedByOldPermissions` fail without it.

**Cost** One walk from the top, at the first use of a known directory after another mount has changed its permissions. With `--kernel-cache` no name is kept for 3 s after that.

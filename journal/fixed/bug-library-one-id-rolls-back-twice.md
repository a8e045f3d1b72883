# One id rolled back twice, if the library had used it first

**State** Fixed, from level 3 on.

**Found by** An independent tester of the library (a model).

**Seen** A program rolled back under `job-7`. A repeat by `--id job-7`, or by the library as `JOB-7`, took back later work.

**Cause** Only the command folded an id's case, and it adds the number of each path.

**Fix** The timeline finds a record under any spelling, and stores new ones as the command does. It folds only ASCII letters, since its result must not depend on Unicode's version.
An id with capitals that the library stored before level 3 is still found only by that spelling.

**Test** `TestARollbackHappensOnceHoweverItsIDIsSpelt` in `internal/lab/sim`, which fails without the fix.

**Cost** The library's ids `X` and `X/0` are now one.

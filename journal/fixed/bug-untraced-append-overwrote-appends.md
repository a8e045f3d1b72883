# An untraced append overwrote another mount's

**State** Fixed.

**Found by** An [independent check](../check-of-the-last-fixes.md#two-rounds-that-are-not-explained) (a model), which has the round and the tries to repeat it.

**Cause** An answer with a greater size can be late. A lookup has fetched that size while nothing is open, and so raises nothing. An open that has read its attributes before raises nothing either.
The mount notes the greater size, the append takes the kernel's, and only then does the answer arrive. The append then passed for a plain write. This concerns any untraced caller, on any kernel.
That the tester's round had this order is an inference.

**Fix** A greater size in an answer counts only as one more place at which an append may begin, until the kernel is sure to have it (`noteOffered`). The first version did so only while the file had a plain writer.

**Cost** The first plain writer's open of a file that this mount has seen grow sends a marker. That has not been timed.

**Test** `TestAnAppendMayBeginAtEitherSizeAfterAnAnswerWithAGreaterOne`. A second reader (a model) found the cause, and forced it on a real mount by two sleeps in the program:

| The answer | Before | First version | Now |
|---|---|---|---|
| spans the open | Lost in 2 of 2 | 0 of 2 | 0 of 2 |
| is noted before the open | Not run | Lost in 2 of 2 | 0 of 2 |

**What failed** Before that, reading found [two orders](bug-append-at-a-size-that-the-kernel-kept.md) that would give just this result, and both are mended. Neither could be forced on a real mount of the program without those mends:

| Try | Result |
|---|---|
| The other mount is paused with the lease, the append waits, and a third program opens the file, by `O_RDWR` or `O_PATH` | Right in every try, also with a delay put before the rise |
| 764 first appends beside a mapper that opens the file again and again | Right |
| 403 short rounds of the tester's load, on 28c88683 | Only the switch's own faults |

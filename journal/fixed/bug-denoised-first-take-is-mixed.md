# A first take is mixed if its tasks save twice and one frame ran ahead

**State** Fixed.

**Found by** An independent tester of the check's fixes (a model).

**Seen** The saves 1 1 2 3 4 2 3 4 were refused. The last release calls them safe.

**Cause** They are also those of a false start, a take and [half another](bug-user-whole-second-take-stays-mixed.md), which the check now refuses.

**At level 3** There was no fix. No call tells the two apart, and we chose the error that a flag settles.

**Proof that no record tells them apart** Each save is an open with `O_TRUNC`, a write of a whole picture, and a close.

| Saves | The finished shot | The spoilt shot |
|---|---|---|
| 1 | The test task saves its raw frame | A first job saves one frame, and is cancelled |
| 1 | It saves the denoised one | A second job saves frame 1 |
| 2 3 4 | The other tasks save their raw frames | It saves the rest, and the take is complete |
| 2 3 4 | They save the denoised ones | A third job, with other lights, has saved all but frame 1 |

Either column can come from the same machines and users at the same times, with a new process for each save, since a denoiser is often a program of its own. Any picture may be a raw frame or a final one.
So the calls can be the same in every argument, and so is whatever a mount or a shard could record of them. A check gives both one verdict. The spoilt shot was complete and has been rewritten in part, so that verdict must be "mixed".
The last release called both safe.

A second reader (a model) agreed, for saves that each end with a close. A task that truncates and saves again within one open is refused too, though a record could tell that apart. So the bug stays open.
By the same argument, the saves 1 1 2 2 3 3 4 4 could be a spoilt shot, and the check calls them safe.

**Fix** [The verdict no longer guesses](../verdict-without-guesses.md). Frames that were saved and closed twice are reported as written again, with no claim that they are mixed. A take tells the two columns apart.
A handle that truncates what it has written itself says so (`FileChange.restarts`), and displaces nothing.

**Test** `TestOnlyFinishedContentsCountAsDisplaced` in client, and frame-history.sh in internal/lab/e2e/mounts.

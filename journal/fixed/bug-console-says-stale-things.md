# The console went on saying what was no longer true

**State** Fixed.

**Kind** Wrong answers.

| Seen | Cause | Fix |
|---|---|---|
| "Nothing has changed" after frames were deleted | The diff with the live tree was fetched once. | It is repeated while it is in view, resting four times as long as it takes, and says when it was made. |
| Cancel closed the dialog while the rollback went on | A change that has been sent cannot be called off. | The dialog stays, and says so. After an open outcome the button reads "Close", and a line on the page offers to try again. |
| A dead store "is up" | Its line was written when the mouse came. | It is written with each status. If no status comes, the figures are taken down. |
| "No saves in the last 3 minutes" beside a busy farm | A new leader has no history, and its empty windows looked like idle ones. | The leader says since when it has counted, and the page says that. Storing the reports would put them in the timeline's log. |

**Test** `TestThePageSaysNothingFalse` in `internal/console`, in Chromium. It also covers [repeats](bug-repeated-rollback-loses-its-undo.md) and [previews](bug-rollback-exceeds-its-preview.md).

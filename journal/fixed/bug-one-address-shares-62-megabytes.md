# With TLS, honest mounts on one address waited half a minute for idle stores

**State** Fixed.

**Found by** A check of the promises with 30 mounts on one address (seed 216747436). It breaks T5 and Y2.

**Seen** While another machine saved, a read took 36 s and a write 27 s.

**Cause** An address's budget of 62 MB/s at each store was a ceiling, though it is only there to keep a queue from forming ahead of others' saves. [Discounts had failed](../budgets.md#many-mounts-on-one-address).

**Fix** A store has two *spare turns* (`transport/spare.go`). A call that its account cannot afford waits for its debt or for such a turn, whichever comes first, and a turn is free.
Accounts take turns, and none begins while over 1 MiB waits for the disk. A turn lapses after 10 ms, since a forwarded write can wait for another store's turn, and a slow link for anything.

Fifteen mounts each saved two frames of 24 MiB, and fifteen each read four, on four stores and six cores. Another credential saved 64 KiB every 20 ms. One run each:

| | Before | After |
|---|--:|--:|
| Longest save, and longest read | 14.6, 5.9 s | 3.1, 1.5 s |
| The other's saves: p50, p90, longest | 9, 15, 133 ms | 33, 109, 263 ms |

**What failed** At first every waiting call was charged, and got its work back with its turn. The waits of those that got none then ended together, and 13 MiB reached the disk at once. Now only the first in line is charged.

**Test** `TestThirtyMountsOnOneAddressGetAStoresSpareTime`. The older tests of pacing use a budget without spare turns, so they now show what an account gets at a store that has no time to spare.

**Cost** A flood gets the spare time too. In `bench --scenario hostile`, with the flooder, six stores and the savers on six cores and one disk, the honest p50 and p99 beside the flood of writes went from 17 and 93 ms to 44 and 165.
Beside that of reads they went from 8 and 200 to 18 and 125. Those runs, and the table's, were of the first form. Metas have no spare turns, since a call there can stand for any amount of work.

# A recovery was accepted while a forgotten stripe's parity was down, and a file was lost

**State** Fixed.

**Kind** Lost data.

**Found by** An independent tester of the operator's tools (a model).

**Seen** One disk of a 3+2 stripe was lost, and both stores of its parity were down. `accept-recovery` passed. When they returned, the other pieces had left the trash.

**Cause** Only the stores of the parity know of a forgotten stripe, so nobody objected. They later looked for its pieces only under those names.

**Fix** `accept-recovery` refuses while a store does not answer and another has coded pieces. Even one counts, since the other parity may be lost. The decoder also reads the copies that have replaced a piece.
That alone would not do, since the pieces of lost files get no copies.

**Test** `TestAForgottenStripeWhoseParityIsDownLosesNothing` in `internal/lab/sim`, which failed without the fix.

**Cost** With coded data, dead stores must be removed before a recovery is accepted.

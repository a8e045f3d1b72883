# One measure of what data survives, and a code that narrows by itself

**The problem.** An independent tester of the stores (a model) found six bugs. In two the cluster was healthy,
and the next failure lost files. A reviewer saw the common cause: `status`, `fsck`, `--safe-to-stop`, the drain's check and the coder each counted
redundancy in their own way, and most of them knew only of replica groups.

**The measure.** `Map.Margin` says how many more stores, and how many more failure domains, a replica group or a set can lose, given which
members count. It loses the fullest first, and `TestMarginsAgreeWithTryingEveryLoss` holds that against brute force. `Promised` is what it must be, and `LeastMargin` what a commit
and a planned stop must leave. Three things are not in the map:

| What | Who says | If unknown |
|---|---|---|
| A set of an earlier width is empty | The stores' sizes (`Map.Idle`), or the shards' passes | It counts as holding data |
| A stripe lacks a piece that was given up | The shard's pass (`coding/exposure.go`) | It counts as exposed |
| A member has all its data | Its store's status | It does not count |

**Giving protection back.** With fewer domains than the code has pieces, no stripe could be made, so data stayed as exposed as it was.

| Option | Why or why not |
|---|---|
| Only report it | The data still has one copy. |
| Turn stripes back into three copies | A new command, a new level, and a second switch that readers, backups and recoveries must all survive. The old replica groups may be lost too. |
| Have the planner store a narrower width | It works, but after an outage of eleven minutes the data would stay at the costlier width until an operator noticed. |
| **Derive the width from the map** (`Map.CodeWidth`) | Chosen. It keeps the parity and gives up data columns, down to 1+2, which is three copies in all but name. Moving between widths existed, and had its fault tests. No format changes, and the data moves back by itself. |

Stores that are out do not count as domains, so the data is protected without an operator, as copies are.
A 1+2 set must span as many domains as a replica group. Otherwise, as a cluster comes back after a power cut, the first rack to return would get all three pieces.

**A wrong guess.** I took a set for empty if its stores hold no bytes of it. But a stripe that was given up keeps its other pieces, so that a returning disk can complete it,
and the cluster stayed unhealthy for their sake. Only the shards can tell such remains from data.

**Cost.** While too few domains are left, coded data is read and written once more, and again when they return. It takes 2 bytes for each byte at 2+2, and 3 at 1+2, in place of 1.67.
Without room for that it stays where it is, and the cluster unhealthy. Stripes that only backups need do not move. After a give-up, a change of a shard's leader makes the cluster unhealthy until that leader has read its stripes.

# A drain of the stores with the last pieces of coded data was accepted

**State** Fixed.

**Found by** an independent tester of the stores (a model).

**How it showed.** With three of six stores down, a drain of those three hung, though 23 to 31 of 90 files depended on them. It also made them out at once, which let `fsck --give-up` go ahead.

**Cause.** The check looked only at replica groups, and those are empty once their data is coded.

**Fix.** `checkLastCopies` also refuses if a set's [margin](../margins.md) is negative, or its repair is stalled, and a leaver that is down has a part in that. It looks at former members too, since
repair gives a dead store's columns to others when it is out. Columns of which the shards name nothing are excused, so the drain goes ahead after a give-up.

**What failed.** My first version refused the runbook's own `stores remove`, right after the give-up: the stores were still stalled until their next try. My test had slept in between, and the
reproducer of another bug showed it. Once anything has been given up, a drain of stores that are out is accepted, and waits. Their removal has its own guard.

**Test.** `TestWhatIsLeftAfterAGiveUpGetsItsProtectionBack`, with the stores down and with them out. **Cost.** None.

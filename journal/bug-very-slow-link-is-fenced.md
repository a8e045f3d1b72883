# A mount on a very slow link is fenced after 30 minutes

**State** Partly fixed: for a link that is slow from the start, and writes of ordinary size.

**Found by** the author of [an earlier fix](bug-recall-fences-a-mount-on-a-slow-link.md) (a model), who left it as a cost.

**Seen** In the simulation. A client behind 8 KiB/s had 20 MiB in its log, and another wanted one of its files. It was fenced, and lost its accepted writes. So was one with 60 files of 1 MiB behind 32 KiB/s.

**Cause** A lease goes back only behind the whole log. That took 64 MiB whatever the link, and a holder's word that it is sending counts for 30 minutes.

**Fix** The log takes no more than the link has been measured to carry in five minutes, and 10 MiB before the first measurement (`client/internal/writelog/link.go`).
In the second case the next writer now waits for 6 minutes, and nothing is lost.

**What failed** Dropping the 30 minutes cured both cases, and was undone: S13 promises the next writer that bound.
The first bound on the log went by its cost, in which each object counts 16 KiB. So 700 writes of ten bytes waited for a commit, which `TestARollbackVoidsMoreLeasesThanOneCommandTakes` showed.

**What is left** One `write` must be committed whole (S5), so the bound lets it pass, as in the first case. A link can also get over six times slower after the writes were accepted, or while the mount is idle.
The writer then gets EIO. Left to try: a holder could give the lease back with its log unsent, and take it again when the log gets that far. Its patches would need new bases, and its appends other offsets than their callers were told.

**Test** `TestASlowLinkTakesNoMoreWritesThanItCanSendBeforeAFence` in `client` fails without the fix. `TestAClientOnAVerySlowLinkLosesNoWriteToARecall` shows what is left, and is expected to fail.

**Cost** Below about 200 KiB/s, `write` waits sooner. So it does after a long outage of the stores, until 256 KiB have gone through at once.

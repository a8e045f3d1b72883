# A mount on a very slow link is fenced after 30 minutes

**State** Fixed.

**Found by** the author of [an earlier fix](bug-recall-fences-a-mount-on-a-slow-link.md) (a model), who left it as a cost.

**Seen** In the simulation. A client behind 8 KiB/s had 20 MiB in its log, and another wanted one of its files. It was fenced, and lost its accepted writes. So was one with 60 files of 1 MiB behind 32 KiB/s.

**Cause** A lease goes back only behind the whole log. That takes 64 MiB whatever the link, and a holder's word that it is sending counts for 30 minutes.

**What failed** Dropping the 30 minutes cured it, and was undone: S13 promises the next writer that bound.

Then the log was made to take only what the link had been measured to carry in five minutes, 10 MiB before the first measurement, and 1 MiB at least. In the second case the next writer waited for 6 minutes, and nothing was lost. That was undone too:

- It did not cure the first case, since one `write` must be committed whole (S5). Nor could it help a link that slows down later.
- It counted 16 KiB for each object, so 700 writes of ten bytes waited for a commit. `TestARollbackVoidsMoreLeasesThanOneCommandTakes` showed that, and counting only the data mended it.
- It took an outage of the stores for a slow link. An independent tester of the fix (a model) then had a new mount with a mapping stall for over a minute, after an outage of 12 s.
  By reading, the small log was cut often, and after each commit `stageRest` applied all earlier changes for every later one. That is worse than the bug.

**Why no fix keeps S13** A `write` returns before its bytes have left, and the link can slow down afterwards, to any speed. So whatever bounds the log, a healthy holder can have accepted bytes unsent 30 minutes after a recall.
Sending the recalled file first does not help if they are that file's, and otherwise lets it overtake earlier writes (B3). The shard then has four choices:

| Choice | What it breaks |
|---|---|
| Fence the holder, as it does | The accepted writes are lost, with EIO (B12). |
| Go on waiting | S13's 30 minutes. |
| Fail the next writer's call | The same, but for an error in place of the wait. A [hostile holder](../bug-claimed-slow-link-keeps-a-lease.md) keeps the file until an operator comes. |
| Pass the lease on, and commit the holder's writes later | They would overwrite the next writer's, which were made later and confirmed (B14), and appends would land elsewhere than their callers were told. |

Only confirming each `write` before it returns escapes this, since nothing would then be accepted and unsent. That is `O_SYNC`. A smaller log only lowers the speed at which the bug begins.

**Second reader** A model did not accept that as a proof that no fix exists: the fence is a choice among those four.

**Fix** The third choice: [a holder that gets writes in is never fenced](../recalls-and-progress.md), and after 30 minutes the next writer gets ETIMEDOUT. S13 has changed.

**Test** `TestAClientOnAVerySlowLinkLosesNoWriteToARecall` and `TestAWriteBackOutwaitsAClientOnAVerySlowLink` in `client`.

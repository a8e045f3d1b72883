# A mount on a very slow link is fenced after 30 minutes

**State** Open.

**Found by** the author of [an earlier fix](bug-recall-fences-a-mount-on-a-slow-link.md) (a model), who left it as a cost.

**Seen** In the simulation. A client behind 8 KiB/s had 20 MiB in its log, and another wanted one of its files. It was fenced, and lost its accepted writes. So was one with 60 files of 1 MiB behind 32 KiB/s.

**Cause** A lease goes back only behind the whole log. That takes 64 MiB whatever the link, and a holder's word that it is sending counts for 30 minutes.

**What failed** Dropping the 30 minutes cured it, and was undone: S13 promises the next writer that bound.

Then the log was made to take only what the link had been measured to carry in five minutes, 10 MiB before the first measurement, and 1 MiB at least. In the second case the next writer waited for 6 minutes, and nothing was lost. That was undone too:

- It did not cure the first case, since one `write` must be committed whole (S5). Nor could it help a link that slows down later.
- It counted 16 KiB for each object, so 700 writes of ten bytes waited for a commit. `TestARollbackVoidsMoreLeasesThanOneCommandTakes` showed that, and counting only the data mended it.
- It took an outage of the stores for a slow link. An independent tester of the fix (a model) then had a new mount with a mapping stall for over a minute, after an outage of 12 s.
  By reading, the small log was cut often, and after each commit `stageRest` applied all earlier changes for every later one. That is worse than the bug.

**What is left to try** A holder could give the lease back with its log unsent, and take it again when the log gets that far. Its patches would need new bases, and its appends other offsets than their callers were told.

**Test** `TestAClientOnAVerySlowLinkLosesNoWriteToARecall` in `client`, marked as expected to fail.

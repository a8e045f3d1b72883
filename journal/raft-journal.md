# A journal in front of the Raft log

This is not in the product, and [its code is lost](waiting-designs.md).

**State:** built and tested by its author, a developer (a model). Nobody else has checked it, and it misses its target.

**The problem.** A lone commit takes 1.5 ms of the three metas' processor time, and 30 thread switches. The target is 1.0 ms.
An earlier trial reached 1.08 with a ring that the Raft loop wrote by Linux AIO. That needs `O_DIRECT`, raw system calls, and a fallback where either is refused.
It also took rot in its last record for a torn write. The question was how much a plain file gains.

**The floor.** A toy of three Go processes needs 0.38 ms for one replicated, synced append, and 0.89 with the product's hand-overs and `fdatasync`.

## The design

`replica/journal.go` has the format. The log's writer appends each write to `log/journal.log`, syncs it, and gives it to Pebble without a sync.
When the journal's 1 MiB is full, after at most 128 writes, Pebble syncs the next write itself, and the journal begins again. It is written only once the stored roster says level 4.

- **No ring.** Pebble has each write before it is confirmed. So the loop, truncation and catching up are unchanged, and need no second count of what Pebble has.
- **Its name ends in `.log`.** The stamps, the scrub, the zeros ahead and the tests' slow disks then treat it as they treat Pebble's logs. It lies in `log/`, so a drain takes it along.
- **Each write is there twice,** in separate pages. Rot in one copy loses nothing, even in the last write. We rejected a checksum in each sector, which also tells rot from a tear:
  it trusts the disk to write sectors whole, and one that does not would lose all three replicas to one power cut.
- **What remains** is as without the journal. If *both* copies of the last write rot, or the last write went straight to Pebble, and the power fails before the mark is written, it passes for torn.

## What each way gains

A quiet machine with 32 cores and one disk. Each cluster ran alone for 2.5 s of `fchmod` through a mount, at nearly 1,000 a second, and 2.5 s of lone saves of 400 KB by rename.
The last three rows are alternatives. All but the first have [the cheaper apply](cheaper-apply.md). Times are in µs, for three runs.

| | Metas' CPU for a commit | Switches | Kernel's workers | p50 of a commit | p50 of a lone save |
|---|--:|--:|--:|--:|--:|
| Before | 1,351, 1,564, 1,521 | 30.5 | 74 | 1,056, 1,225, 1,210 | 7,245, 8,363, 7,946 |
| No journal | 1,338, 1,537, 1,413 | 30.1 | 72 | 1,059, 1,217, 1,128 | 6,889, 8,336, 7,528 |
| **A plain file and `fdatasync`** | 1,222, 1,524, 1,331 | 27.7 | 79 | 1,024, 1,280, 1,113 | 6,397, 8,359, 7,141 |
| The same with `O_DIRECT` | 1,211, 1,417, 1,188 | 26.7 | 66 | 1,047, 1,226, 1,012 | 7,801, 8,254, 6,426 |
| `O_DIRECT` and AIO, on the writer's goroutine | 1,029, 1,119, 1,034 | 19.0 | 158 | 1,007, 1,118, 1,002 | 7,305, 8,106, 6,898 |

Within each run the plain file gains 1 to 9% of the processor time, `O_DIRECT` 8 to 16%, and AIO 23 to 27%, of which the kernel's workers take back about a fifth.
**None of them shortens a lone save by more than the runs differ.** Busy metas gain little: 330 µs for a create without a journal, 328 with the plain one, and 313 with AIO.
The two trials were in the build 720233da, behind a switch. They had no tests, and AIO there was hidden from the disk's watchdog.

**Our wrong guess** was that the two hand-overs to Pebble's goroutine were the cost. They are 2.4 of the 30 switches. Eight more come from any call that blocks, for which Go hands its processor to another thread.

## Tests

`journal_test.go` cuts the power at every sync of three laps, with three degrees of loss, and again during and after the start that follows a kill. It ports the tests of rotten,
torn and mended logs, and of a lost table. The old ones stay, for disks below level 4. Each of six planted faults fails a test: no sync of the journal, of its directory, of a lap's end or of the replay,
one copy only, and no new lap after a scrub. The replica's other tests pass, as do 40 seeds and the 166 simulated tests of drains, upgrades, backups, recoveries and rot, whose clusters at level 4 use the journal.

With the journal forced on at every level, two old tests fail, since they assume the old files. `TestR15TwoRottenLogsDoNotAgreeOnAShorterOne` expects damage where the journal has mended it,
and `TestScrubFindsRotInEveryFile` finds no table in the log to spoil. The second has no port, as the code that it tests is the same.

## What is left

1. **Decide whether it pays.** The plain file is a new format for about 6%, and we would not merge it for that. Only AIO comes near the target. It needs this format, and
   either a fallback or the rule that a meta's disk must allow `O_DIRECT` and AIO. We did not try running calls inline, which gained a further 9% in the earlier trial.
2. A second reader, the race detector, real processes under faults, and an upgrade from level 3 with the farm running.
3. A full disk. Pebble now writes its own log in the background, and may panic at the next write where the meta used to stop with an error. That is untested.
4. The replica's tests found their clusters at level 2, so most of them never use the journal.
5. The manual and the changelog.

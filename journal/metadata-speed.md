# What a metadata call costs

**The problem.** The main job kept the three meta nodes busy with almost three cores, for 70 saves
and 200 opens a second. Applying commands was 8% of that. The rest was system calls and the
scheduler: a commit passed through about twenty goroutines, and on a virtual machine each hand-over
that wakes a thread costs tens of microseconds.

**How we measured.** `realmfs bench` with 8 mounts, on loopback without TLS, on a 32-core virtual
machine that ran nothing else. Runs were short (1 to 4 s), so trust the CPU more than the p99. Each
cell gives all three runs.

## What we kept

- **Raft batches are one-way** (`wire.Memo`). There is no reply and no goroutine, and the receiver
  handles a batch on the goroutine that read it. Raft makes up for a loss anyway.
- **The loop is a baton.** Whoever brings it work takes the turn, unless somebody else has it.
- **Short socket calls bypass the scheduler**, since they cannot block.
- **No message only says that more is committed**, and followers apply once a tick or 64 commands.
- **One timer watches all calls**, in place of two for each.
- A shard remembers the records that it has just used; a node calls itself without a socket; the
  collector may leave 24 MiB of garbage.

| | Before (`d7d5ce1`) | After (`9c4c4bd`) |
|---|---|---|
| Main job: CPU of the metas in 4 s, s | 11.5, 11.6, 11.2 | 6.1, 6.0, 5.8 |
| Main job: p50 save, ms | 21.0, 18.2, 17.4 | 16.0, 16.5, 15.5 |
| Main job: p99 save, ms | 50, 38, 32 | 32, 31, 28 |
| Main job: p50 snapshot request, ms | 14.9, 12.9, 12.0 | 11.1, 10.9, 10.4 |
| CPU of the metas for a 64 KiB file, ms | 4.8, 4.7, 4.6 | 2.3, 2.3, 2.3 |
| 64 KiB files a second | 1,777, 1,560, 1,761 | 1,828, 1,926, 2,087 |
| Largest meta in the main job, MiB | 37, 37, 37 | 56, 57, 56 |

These were measured together, not one by one. "After" includes the pacing below.

**Smaller background commands.** A command that trimmed 64 records held its shard for 1.3 ms of
CPU, and one that reaped 64 files for 1.9 ms: too near a fifth of a save. They now take 32
records, or 16 small files. We did not measure what that does to the p99.

## What we dropped

| | Seats take turns, paced | One leader, paced | One leader, not paced |
|---|---|---|---|
| Main job: CPU in 4 s, s | 6.1, 6.0, 5.8 | 5.6, 5.4, 5.5 | 5.4, 5.8, 6.2 |
| Main job: p50 save, ms | 16.0, 16.5, 15.5 | 17.8, 15.9, 16.9 | 15.1, 16.3, 19.0 |
| CPU for a 64 KiB file, ms | 2.3, 2.3, 2.3 | 2.0, 2.0, 2.1 | 2.1, 2.1, 2.1 |

- **Pacing the follower that a majority does not need** (`f303cda`): one batch in 2 ms, and it moved
  to the front when it beat the other. We guessed at 20% less CPU, and got 0 to 5%; so too with the
  seats taking turns, on a busy machine. Up to 3,400 files a second a link's batches are seldom much closer than that.
- **One leader for all of a crew's groups** (`d09fbab`) saves a tenth of the CPU and no time. That
  node then does nearly 60% of the crew's work, so the crew would be saturated much sooner.
- **A log file of our own** was measured, but not built. Syncing 400 bytes took 427 µs at the median
  in a file that was allocated as Pebble's is, and 363 to 389 µs in one that was filled with zeros,
  with or without `O_DIRECT`. That was ext4 without a journal, on a busy machine; with a journal the
  gap may be wider.
- **Syncing without the scheduler**, as stores do, was not tried. A leader whose disk hung would
  stop at its next collection, and today it goes on with its followers' disks.

**Fewer processors** (`5a9a64e`). With `GOMAXPROCS` for the metas alone (at `2b31836`, on another machine):

| | 1 | 2 | 4 | 32 |
|---|---|---|---|---|
| Main job: CPU in 2.5 s, s | 2.4, 2.2, 2.1 | 2.7, 2.5, 2.5 | 2.8, 2.7, 2.4 | 2.9, 3.0, 2.6 |
| 64 KiB files a second | 1,168, 1,380, 1,030 | 2,518, 2,305, 2,104 | 2,581, 2,618, 2,915 | 2,164, 2,415, 2,781 |

Four beat 32 in every round, so we set a cap. A second measurement, with 4 KiB files, did not bear
that out: medians of 3,059, 2,975 and 3,039 a second with 4, 8 and 32, and 1.66, 1.72 and 1.74 ms of
CPU for each. We took the cap out again.

## What is left

For small files the profile is now flat: a fifth is applying (on three replicas), a fifth the
scheduler, a ninth socket writes, and a tenth the log. Another halving needs fewer calls for each
file, not cheaper ones.

Small files stay near 3,000 a second through 8 mounts. We guessed that the disk was the limit, but
files of 4 KiB go no faster, while 256 clients of the library make 34,000 empty files a second on the
same metas. That points to each mount's calls, which go in turn, at over 1 ms for a lone create.

With a shard's leader paused at 700 saves of 16 KiB a second, the longest save took 1.42, 1.39 and
1.50 s, and the longest snapshot request 0.60, 0.59 and 0.73 s (see [bugs.md](bugs.md)).

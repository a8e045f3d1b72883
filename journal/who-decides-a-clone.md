# Who decides whether an overwritten version is kept

## The problem

The design asks that clients attach a context to every write, and that a store clones an object the first time that
a write carries a newer sequence. Until `1508506` we did both in name only. A store set a bit on the base, and only a
counter read that bit. The shard alone decided what was kept, by sending or not sending a release. We knew because, with the context,
the bit and the client's flush all removed, 968 of 972 tests passed, the fault tests among them.

## The options

**The shard decides alone** (`9230d57`). This is correct, and sends no notice at all for a version that a snapshot holds.
But the contexts mean nothing, and the documents claimed that they did.

**The write marks its base as replaced.** The store would drop the base once it learns that the write was committed.
We put this into a copy of the source, and it lost data in each of these cases.

| The base is lost when | Test |
|---|---|
| A hostile client names another's version as its base | `TestPitfallAWriteReplacesTheBaseThatItsClientNames` |
| A rollback, a clone or a truncation still names the base | `TestPitfallAnOverwriteDropsABaseThatIsStillNamed` |
| The store learns of the commit by asking, before the correction arrives | `TestPitfallAVerdictOnAWriteReplacesItsBase` |
| Repair stores a copy as a difference from a related version | `TestPitfallARepairCopyReplacesItsBase` |
| The base's session can still commit it | `TestPitfallAWriteReplacesABaseThatCanBeCommittedAgain` |

**The store decides, and the shard checks** (`1508506`, chosen). The shard takes the base from its own object map and sends
"V replaces B". The store compares the sequences that it has saved. The shard predicts the result, and sends a correction
instead where that would be wrong. [The architecture](../docs/architecture.md#one-overwrite) has the four cases. The bit is gone:
a clone is a version that the store has decided not to drop, and the two sequences give that answer again whenever they are asked.

## What the design had missed

- **Without TLS nothing binds a commit's sequence to the one at the stores.** A client could write under 2⁶⁰ and commit with 0.
  At the next honest overwrite the shard would predict a clone, and all three stores would drop data that a snapshot holds.
  A repeated write with another sequence does the same, because the store keeps the first. So the notice carries the
  shard's two numbers, and a store that has others decides nothing.
- **A store may lack V or B.** It then asks the shard about B after three seconds, as it does about any staged version.
- **Overwrites come in chains,** where one's version is the next one's base. A store makes all the comparisons of a message before it drops anything.
- **Repeats and crashes need nothing new.** The shard lets a store drop only what can never be named again, so a late or
  repeated notice is harmless. A drop that a crash undoes is made again when the store reconciles at its start.
- **A file that a rollback or a clone had made had no context,** so its first overwrites would all have needed corrections.
  It now starts with the source snapshot's.
- **One commit could release a version and name it again.** That bug [was older](bugs.md#one-commit-could-release-a-version-that-it-had-named-again).

## Does it carry weight?

- `store-never-clones.patch` takes away only the store's comparison. Files in snapshots become unreadable, and the fault check
  reports P4. That run took 13 minutes; a read of lost data waits a minute before it fails.
- With every context zeroed at `1508506`, a storm of 24 faults and 304 snapshots had no violation. At `c214518`, 60 simulation seeds passed.
  A storm there had 20 violations, all stale answers or errors of calls by path, and the same storm with contexts had 17 of those kinds.
  `TestWithoutContextsEachOverwriteOfAHeldObjectCostsACorrection` counts the price.

## What it costs

We expected no gain in speed. The two commits took turns on a machine with 32 cores, with a new cluster for each of

    realmfs bench --dir DIR --scenario clone-storm --count 8000 --rate 1000
    realmfs bench --dir DIR

Times are in ms, and all eight runs of each are shown in their order. The host was noisy. In the runs marked † the virtual
machine waited 87 s or more for its processors, and in the others 18 s at most. That hit the new commit four times and the old one once.

| | | Runs | Median | Without † |
|---|---|---|--:|--:|
| Main job: p99 save | before | 22.0, 22.7, 26.2†, 19.1, 30.3, 23.9, 21.8, 41.6 | 23.3 | 22.7 |
| | after | 21.7, 29.9†, 26.4†, 19.7, 24.9†, 24.1, 18.7, 38.8† | 24.5 | 20.7 |
| Main job: servers' CPU for a save | before | 20.7, 20.7, 22.4†, 19.1, 22.9, 22.9, 20.2, 26.1 | 21.6 | 20.7 |
| | after | 21.2, 22.2†, 23.7†, 18.9, 23.3†, 23.0, 18.8, 27.7† | 22.6 | 20.0 |
| First writes after a snapshot: p99 save | before | 16.2, 14.3, 759†, 15.5, 16.5, 23.8, 20.9, 16.2 | 16.3 | 16.2 |
| | after | 16.2, 29.7†, 106†, 15.8, 739†, 42.1, 16.1, 571† | 35.9 | 16.1 |
| The same: servers' CPU for a save | before | 5.46, 4.88, 5.34†, 5.08, 5.47, 6.01, 5.95, 5.33 | 5.40 | 5.46 |
| | after | 5.38, 5.84†, 5.38†, 5.40, 5.93†, 5.78, 5.29, 6.35† | 5.59 | 5.39 |

The goal was a cost under 5%. Over all runs the CPU rose by 4.7% and 3.5%, the main job's p99 by 5.4%, and the storm's p99 doubled.
Without the marked runs no cost shows. The noise is larger than the goal, so these runs suggest that it is met, and do not prove it.

The goal for corrections was under 1% of the main job's clones. In the eight runs the stores made 1,883 clones, and the shards kept
11 more by a correction, which is 0.6%. Another 8 corrections released a needless clone, which makes **1.0% together, just short of the goal**.
Without the marked runs it is 5 beside 915, or 0.5%. The share grows with the time that a save takes: on a machine that was busy with other work,
one run had 6 corrections beside 161 clones. The storm needed none. Apart from corrections, 23 bases were released because their snapshot was gone.

## What we left

- **A late context can cost two corrections.** The first keeps its base. The version itself then has too low a sequence, so the
  next overwrite looks like a clone, and needs a release.
- **Data that was sent before the client heard keeps its old context.** Writing it again would save perhaps half of the
  corrections, but would add a disk sync to just those saves that meet a snapshot. A correction costs no more than the
  notice that it replaces. Large frames are sent over a longer time, so expect more corrections there.
- **A context may name a snapshot that has been deleted,** because contexts never fall (R5). The shard then releases the base at once,
  as trimming would have. We count that apart from corrections. Avoiding it would need a push to every writer at every deletion.

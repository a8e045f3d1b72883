# Making chance failures repeat

**The problem.** CI refused three of four submissions of level 4, each for a failure that comes only by chance, and each was traced to the product. For two the cause could only be inferred:
a mount's log had been deleted with its job, and a simulated schedule could not be replayed. A retry would have hidden all three bugs.

| Change | What it gives | What it costs |
|---|---|---|
| A failed job's files are kept | Its nodes' logs and disks, its history and its output. | The files of 20 jobs at most, since each may have a cluster. |
| Every simulated test also runs on the seeded scheduler | A failure there comes again with the same commit and seed. It was 16 tests. | All of the mode `seeds` took 1,850 s of processor time. |
| `scripts/test -changed main -repeat 50` | A failure of 1 run in 10 shows before the merge, 199 times of 200. | |
| Waits that pass 60% of their limit are listed | A margin is seen before it is gone. | None. They fail nothing, since a busy machine makes them too. |

Two deletions had to go for the first: `labtest.Dir` removed a failed test's cluster before the runner saw it, and the runner's guard removed the rest.

**What the seeded scheduler lacked.** Most simulated tests draw from `crypto/rand` without seeding it, so the overlay seeds that too. Five tests of site caches then hung for good.
A goroutine waited in `flock` during its turn, and the holder needed a turn to unlock. The overlay now makes that wait a loop that yields. The other 2,321 jobs passed at once, with seed 1.

**Seed 1 in CI, and not a random one.** A random seed would find more, but only at the moment of landing, when nobody can mend what it finds. `-repeat` takes new seeds beforehand.

**Not covered.** Margins are noted by `labtest.Eventually`, by the mounts' scripts, by the fault tests' two limits, and for each whole job. A test's own deadline is not.
Tests that use real files, as those of site caches do, have not been shown to repeat message for message.

## The planted early return

`p1-snapshot-does-not-wait` had been missed by both checks under faults. It cannot misplace a write: a shard that is on alert asks the timeline before each commit, so the wait that it removes is not what keeps the first promise.
What it breaks is that a snapshot which has returned is there for everybody. That needs a shard and a client that have both heard nothing, which random faults seldom give.
`TestASnapshotThatHasReturnedIsThereForEverybody` arranges it, and failed in both runs with the planted bug. The patch has moved to the simulation's.

## A mistake in that loop

It first made a raw system call, which keeps Go's only processor. A test that serves its own FUSE mount and calls `flock` there then waited for itself, in the first whole run of CI.

# How long the tests take

## From 41 minutes towards 20

A whole run on 32 cores took 194 s to build, 625 s for `simulated`, about 780 s for `real` and about 850 s for `faults`.
The figures below are from four cores of a busy machine, and from `times.txt`.

**The limit is processor time.** `times.txt` adds up to 17,000 s of it for `simulated`, three quarters of that under the race detector, and 14,500 s for `real`.
On 32 cores that is 16 minutes before anything is built, and before the fault tests. So no order of the jobs reaches 20 minutes.

| Change | What it gains by itself |
|---|---|
| Simulated tests share one queue with the real ones that expect company | The longest simulation (517 s) and `TestMounts` no longer bound a phase, so we did not split the former. |
| Format, vet and lint run while the tests are built. Programs are listed, and later batches linked, side by side. | 830 s of processor time move into the gaps of building. |
| `TestMountsRunScripts` takes the scripts from `TestMounts`, and runs one for each core, eight at most | `TestMounts` held 10 cores for 1,175 s in its three modes, and used 3. Under the detector its slowest script takes 65 s with a core of its own, against 135 s. |
| Under the detector, pebble records no stack for each iterator, and protobuf's use of `unsafe` is not checked | Three simulated tests: 59.5 s to 51.1 s (one run each, with the larger stacks below, which are 4% at most). The stacks were 30% of the longest simulation, and the check about 4% of another. |
| Each fault test is a job | Nothing, but `-record` now shows each one's time and cores. |

Tried, or measured, and left:

| Idea | Result |
|---|---|
| Give each simulated call a stack of 16 KiB at once | Growing stacks are 14% of a profile without the detector. Yet this gained 5%, and 4% under it, which is within our noise. |
| `GOGC=400` in the simulation | 18% without the detector, which is 16 s of a whole run. Nothing under it, for half as much memory again. |
| Leave protobuf and pebble out of the detector's sight | Not tried: it would miss a message that changes while it is encoded. |
| A cheaper harness for the simulation | Its profile is flat. Polling, `simnet` and `simdisk` hardly show. |
| A cheaper harness for real tests | A cluster takes 1.7 s to start and 0.6 s to stop, in the product's own waits. The detector's sleep at exit was off already, and nodes choose their own `GOMAXPROCS`. One regular expression in `internal/take` was a third of each command's start. |
| Run a test once if it cannot differ without leases | Not done. Every mount and client reads the setting, and the whole mode is 3,600 s of processor time, or under two minutes. |
| Move the fault tests that judge no time | There is none: each ends in `history.Judge`, with the limits of `judge_delays.go`. |
| Fill the idle cores of tests that judge time with simulations of low priority | Not tried: they would share caches and memory with them. |

A whole run then took 26 minutes, with a warm cache and some other load in its first half: 36 s to build, 943 s for the first two phases together, and 565 s for the fault tests.

The build f804d6c0 ran the fault tests without the detector four at a time, each on eight cores of its own, which would spare about six minutes. Four of them passed alone on four cores, and used 1.9 to 2.5.
We did not take it: they would share the disk and the caches, and their loads do less on fewer cores.

Our first guess was that ten scripts at once would do on any machine. On four cores under the detector, `crashed-takes.sh` then ran into its limit.

## One queue for CI

CI took 42 minutes on 32 cores, in ten steps, and mostly waited. A package's tests that are not parallel ran in turn (325 of 469 in `sim`), 16 commands
each linked the simulation and waited for their last seed, and every package built its own `realmfs`. The aim was 20 minutes.

`tools/runtests` builds each program once, and runs each test in its own process from one queue, in three phases.
These samples are from 4 to 8 cores of a machine whose load was 50 to 100, so they are too long, and the last column is worked out from them.

| Part | Sample | On 32 cores |
|---|---|--:|
| Building | 219 s for most of it, with a cache that was partly warm | 1 to 2 min |
| `simulated` | 1,470 s of processor time in the slow tests, without the detector. Under it they take 7 times as long, and the longest 181 s. Vet and lint: 830 s. Seeds: 284 s on 6 cores. | 6 to 7 min |
| `real` | Without leases, 2,090 s of tests. Under the detector, 3,320 s for 200 of 292 tests. Heavy attacks, shards and transport: 420 s. | 6 to 9 min |
| `faults` | 610 s on 4 cores, without the two tests that also run under the detector | 8 to 11 min |

So we expected 21 to 29 minutes. On two cores it would be about four hours: the first phase alone has 12,000 s of work.
`scripts/test` leaves out the detector and the seeds, and should take about 100 minutes there.

What is left is the fault tests, of which seven run in turn on an idle machine. Side by side, on eight cores each, they would take about half as long.
We did not do that, since it takes away quiet that they had. `TestWritersThatWakeAfterAFence` has failed under the detector with nothing beside it (5.35 s against 5).
And in the sample, where three clusters shared four busy cores, `TestNobodyWaitsForASilentClient` failed: a review waited 6.6 s.

### Measured

The estimate was too low. On 32 idle cores, with recorded times:

| Part | Seconds | What bounds it |
|---|--:|---|
| Building | 75 | |
| `simulated` | 586 | One test takes 485 s under the detector. |
| `real` | 776 | Processor time. It now runs three times: with leases, without, and under the detector. |
| `faults` | 817 | The tests run in turn. |

That is about 38 minutes, against 42 for fewer tests. The last row is from a run of that phase alone.

The first run of `real` gave `TestMounts` the three cores that it uses on average. The machine's load reached 200, and 19 of its scripts ran into their limit of 180 s.
It now asks for ten (`//runtests:cores`), so its three modes have the machine almost to themselves, and the slowest script took about 135 s. That costs some minutes, since the test's second half runs one case at a time.
The next steps are to split that test and the longest simulated ones, and to give each fault test eight cores of its own.

### Choices

- **Cores are counted, not assigned.** Binding a test to its own cores would shield it best. But nodes size themselves by the cores that they see, so every
  test would change, and `TestMounts` needs 700 s of processor time. Not tried.
- **Our guess was that tests of real processes leave their cores idle.** They use one each on average, and `TestMounts` begins with all its scripts at once.
  So the parallel tests start first, then the heavy ones, and last those that `go test` runs in turn. A test also gets as many cores as it was recorded to use.
- **A subreaper cleans up, not namespaces.** A mount must see the host's processes, and a new mount namespace keeps every other test's mounts alive.
  Each test has its own `TMPDIR`, and what is mounted there is its own. That needed [the claims on ports](fixed/bug-clusters-side-by-side-take-each-others-ports.md) to stay in one place.
- **A `RacyBug` is tried only by `scripts/test -racy`.** It could not fail, and could take eight minutes.
- **The first `times.txt` is partly worked out.** Tests that had not run under the detector got six times their plain time, and plain ones their time without leases.
  A whole run with `-record` replaces those lines.

### What the mounts' default found

The tests of real clusters had always run with read leases. Without them, none failed for that reason. `REALMFS_READ_LEASES=0` is not the default, since it
overrules a test that asks for leases, so that mode sets the variable to nothing. Tests with the tag `knownbugs` run only with leases, as their bugs were found.

`TestACacheOnDiskOutlastsTheMountAndItsOwnDamage` had failed once beside other loads, and its output was not kept. We suspected its ports, and the cache's limit for a disk that stalls.
Then it failed in the new queue: two minutes after an unmount, the mount's process had not ended. A mount namespace that another test makes has a copy of every mount, and keeps it alive.
With `unshare -m sleep 30` beside it, the process outlasts its unmount, and it ends once the mount point is removed. So the tests that wait for that end now remove it (`labtest.DropCopies`).
We did not see which namespace it was in the failed run.

## Earlier: five minutes on two cores

`go test ./...` had grown from 675 tests to over 900 without being timed on two cores, and we expected it to
miss its five minutes. It did not. These runs had a warm build cache, and two cores of a busy machine that
other work also used:

    taskset -c 30,31 go test -count=1 ./...

| | Time, s | Its CPU, s | The cores were idle, s |
|---|--:|--:|--:|
| `96d7909` | 249 | 338 | not taken |
| Four cluster tests at once, not two | 205 | 339 | 56 |
| `c809db7`, two again | 256 | 412 | 64 |
| `d68efb4` | 236 | 365 | 40 |
| `8edcc3f` | 252 | 345 | 62 |
| `470ecc6` | 234 | 369 | 84 |
| `87803fc`, with the machine nearly quiet | 207 | 338 | 69 |

**With an empty build cache it misses:** `2cf696b` took 366 s, and 609 s of CPU. The difference is compiling.

**Our guess was that the time went on sleeps and on starting clusters.** But the cores are busy eight or nine tenths of
the time. Of the CPU, `e2e/mounts` takes about 110 s, `e2e` 65, the simulation 35, linking the test programs 25 and
`client` 15. A cluster starts for well under a second of it.

**Running more tests at once gained nothing that we could show.** `e2e` went from 112 s to 81, and `e2e/mounts`,
which runs beside it, from 110 to 136. That run was the fastest, but it had the cores almost to itself. Single tests
took up to three times as long, which brings them nearer to their deadlines, so we took it out again.

So no test was cut, and what counts for a new one is its CPU, not its waiting.

### What two cores and an ordinary user found

One run failed, on [advice from `status` that was wrong](bugs.md#status-advised-a-command-that-was-then-refused).
Four tests took root for granted, and failed without it. One no longer needs root, and three now say that they do.

## Hunting tests that fail by chance

Whole runs of CI kept failing, each on another test, and five runs had shown four different causes. So there were many more, and whole runs of half an hour could not find them.
We gave each test about the same processor time instead, for an hour, so that the cheap ones ran hundreds of times.

| Way | Runs | Found |
|---|--:|---|
| The simulation, half of it on a scheduler that is random like that of `-race`, at a fifth of the cost | 25,700 | Nothing. Three tests' flaw was found by reading, from an earlier failure. |
| The other packages, and the fuzzer | 480,000 | Two bugs of the product |
| Real clusters, as built | 2,470 | Nothing |
| Real clusters, with delays put into the mount | 2,380, and more by hand | A bug of the product, and most of the [tests that were changed](test-changes.md#tests-that-raced-word-of-a-close) |

**Widening a race found far more than repeating it.** The fault tests were not hunted in this way, and the next whole run failed in one of those. A whole run takes 25 minutes on 32 cores, against the goal of 20.

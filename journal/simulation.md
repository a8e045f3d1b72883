# Replaying a simulation from its seed

**The problem.** The servers and the client are ordinary Go, with goroutines, and Pebble has its own.
`testing/synctest` gives them a simulated clock. It does not fix which goroutine runs next, which
case of a `select` wins, or the order of a map. So a failure that takes a thousand seeds to find
would not come back.

**Options.**

- Write everything as single-threaded state machines. That would leave Pebble, the routers and the
  client's locking outside, and two of the first five bugs were in retries and timeouts. Not built.
- One thread, no collector, and seeded random numbers. A time slice or a system call would still
  reorder goroutines, and memory would only grow. Not built.
- Give the test binary a scheduler of its own. We chose this.

**How.** `internal/lab/sim/seeds` builds the test with `go test -overlay`. The overlay is made on each
run from the installed toolchain's source by about twenty one-line edits, each of which must match
exactly once, and one new file. A goroutine in the bubble holds the turn until it blocks, and the seed
picks the next. The collector may interrupt the holder but lets nobody else in, so it can stay on.
The seed also makes goroutines yield before some locks, which tries orders that a real scheduler
seldom does. Waiting for a mutex lets the clock advance, so disks can take time. Each seed has a
process of its own, so a panic costs one seed and nothing carries over.

**What we got wrong.** A toy load on Pebble repeated 100 times of 100, and we believed it. The real
cluster repeated 44 times of 100. A context cancels its children in the order of a map whose keys are
pointers, and addresses vary. The overlay now orders them. Also, printing the log takes locks, so a
replay with `-v` was another run. The log is now always printed, and thrown away if not wanted.

**How exact it is.** `-twice` runs a seed again with ten times as much garbage collection, and
compares a hash of every request, its time and every step. A loop over a map of more than eight
pointers would break replay again; `-twice` in CI is there to notice. Any change to the code or the
toolchain gives each seed another schedule, so every bug gets a directed test. Plain `go test` runs a
few seeds on the ordinary runtime: the same kinds of load and faults, but no replay.

**The price.** The edits must follow new versions of Go. Goroutines switch only where they block or
lock, so data races are left to the race detector.

**The disk is our own.** Pebble's `MemFS` copies the whole file at each sync, and a process that
restarts on its clone finds everything durable. In `simdisk`, what a killed process left unsynced can
still be lost to a later power cut.

**Spending the seeds.** A seed takes about a second of one core for 50 simulated seconds. Clients
are nearly idle, and burst just before each fault begins or ends. Each seed draws from only a few
kinds of fault, so that the same ones meet again and again.

**Can it fail?** We planted bugs, and counted the seeds that caught them.

| Planted bug | Seeds that failed |
|---|--:|
| A snapshot returns before the shards have applied it | 4 of 45 |
| Writes that alternate between shards are committed shard by shard | 5 of 150 |
| Membership looks at a file's first link only (model test) | 27 of 45 |
| Trimming releases all that is filed under a snapshot (model test) | 39 of 45 |
| A store acknowledges without syncing | 8 of 45 |
| One copy is enough for a commit | 6 of 150 |
| A restarted meta votes without regard to the others' logs | 1 of 195 |
| A repeated commit is carried out again | 30 of 45 |
| A handle that lost a write reports no error | 2 of 45 |
| The acknowledgement of a store that has since restarted still counts | 4 of 150 |

The second and the sixth were missed at first, in 45 seeds each, so we added runs of alternating
writes, snapshots in quick series, and the fault that destroys one of few copies. So was the last:
repair made up the copy before the simulation allowed itself to destroy another. A fault now holds
commits up until the first holder has been repaired, and destroys the second as they arrive.

# A burst makes the metas do almost nothing

**State** Open.

**Known issue** Hang or false error, by plain use: A burst beyond the metas' capacity cuts their rate to a tenth.

What follows is its finder's report. Its lines of code are those of the commit at which it was found.

- **Harm:** hang. This is a reproducer of a known bug that had no test. It takes about a minute and four cores.
- **Promise:** B8 and N102. The brief's farm must not collapse under load.
- **Needs:** overload, and no fault. Three metas share one core, with 1,200 sessions of the Go library, which save by rename.
- **Showed:** in 2 of 2 runs at ebf2288e, and in 0 of 1 with `CONTROL=1`, which has no burst. An earlier version without the rename showed it in 0 of 1.

The metas take 175 saves a second, and about 300 at most. After 1,200 a second for 10 s, they finished 0 and 8 a second for five seconds.
In the 25 s after the burst they finished 139 and 72 a second, with thousands waiting. Leaders changed 13 and 6 times.
With 3,000 sessions and a burst of 20 s, the backlog was still there 160 s later, and a snapshot took 172 s.

**Cause,** by reading and from dumps, and not proved by a fix. Nothing limits the saves that are admitted, so thousands advance a step at a time.
Leaders then change, and each change drops all leases (`journal/turmoil.md`). Most waiting calls stand in the line of one inode (`internal/meta/shard/crowds.go:36`).
A client gives a call up after 5 s plus a gap (`internal/wire/watch.go:108`), and repeats it from the back of the line.

**Proposed fix.** Admit a bounded number of calls, tell the others when to return, and let a repeat keep its place. Let leases outlive their leader.

**Test** `internal/lab/e2e/reproducers/testdata/limits-k62-burst-collapses-the-metas`, which is expected to fail.

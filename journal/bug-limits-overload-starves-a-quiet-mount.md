# While others save flat out, a quiet mount cannot read one small file

**State** Open.

**Known issue** Hang or false error, by plain use: While others overload the metas, a quiet mount can wait a minute for one small file.

What follows is its finder's report. Its lines of code are those of the commit at which it was found.

- **Harm:** hang.
- **Promise:** Y1 and Y2 allow 20 s and 5 s for a call. By B8 a supervisor can take a snapshot while thousands of clients write.
- **Needs:** overload, and no fault. Three metas share one core, with 1,200 sessions of eight saves each. It takes 80 s and four cores.
- **Showed:** in 7 of 9 runs at ebf2288e, with small differences in the load. `cat` had no answer after 50 s in five, and took 36 and 45 s in two. The other two took 1 and 7 s.
  With `CONTROL=1`, which has the same sessions and a light load, it took under 1 s (1 run). The limit of 20 s was chosen after those nine runs.

The metas were not stuck: the others finished 8,500 to 16,800 saves during that one `cat`.
In another run, `mkdir .snap/x` and a save each took 84 s, which was until the load stopped. The others' median save took 8 to 27 s, and their slowest as long as the run.
With 180 sessions of 16 saves each, a `cat` took at most 3.1 s.

**Cause.** Not fully known. Dumps show the mount waiting for a `Lookup` and a `Stat`. By reading, two things fit:

- `internal/meta/shard/turns.go:120` serves no ordinary read of an inode while an urgent one waits.
- `internal/wire/watch.go:108` gives a call up after 5 s plus a gap, and its repeat joins the back of the line.

The first is not the whole cause: a mount that had earned urgent reads, by saving just before the load, starved too (3 runs of 4).

**Proposed fix.** Give ordinary reads a fixed share of each line, and let a repeated call keep its place. Check that a client which is not saving finds a new leader (`wire/priority.go` puts its probes in the background).

**Test** `internal/lab/e2e/reproducers/testdata/limits-overload-starves-a-quiet-mount`, which is expected to fail.

# Each snapshot costs every shard time for all its open files

**State** Open.

**Known issue** Hang or false error, by plain use: Each snapshot costs every shard time for all its open files, which slows saves.

What follows is its finder's report. Its lines of code are those of the commit at which it was found.

- **Harm:** other. Saves and snapshots slow down, and no answer is wrong.
- **Promise:** B8 (instant snapshots), and the target of 30 snapshots a second. docs/resource-limits.md allows 640,000 files that are open for writing on one shard.
- **Needs:** plain use, at scale: 240,000 files that are open for writing, and idle. It takes about a minute.
- **Showed:** in 3 of 3 runs at ebf2288e, and in 0 of 1 with `CONTROL=1`, which closes the files (10 and 11 ms).
  The script's limit was six times at first, and passed the first of those runs. It is now four times.

30 snapshots a second of an **empty, unrelated** directory take the median save from 11 or 12 ms to 62 to 65 ms.
With saves on a schedule, and those snapshots deleted again, it went from 9 ms to 170 to 280 ms, and a snapshot from 9 to 150 ms.

**Cause,** by reading. After each batch of events that has a snapshot, `pushContexts` (`internal/meta/shard/leases.go:162`) goes through all of the shard's write leases.
It runs inside a `View` (`leader.go:217`), so no command is applied meanwhile. `flush` (`leases.go:181`) does the same.

**Proposed fix.** Skip a snapshot whose `Shards` lack this shard, and index the leases by directory. Or do the search a part at a time, since nothing waits for it.

**Test** `internal/lab/e2e/reproducers/testdata/limits-open-files-slow-unrelated-snapshots`, which is expected to fail.

# Keeping a read lease across one's own changes

## The problem

The kernel asks the mount for every step of every path, and a mount [surrendered its read lease](read-leases.md#choices) on a directory
at each of its own changes there. So `tar`, `cp` and `rm` paid a lookup at the shard beside each commit, and `rsync` paid eleven reads for a file.

## The design

A commit now lists the leases that its client keeps, and the shard does not recall those from that client. The client answers nothing from
them until the commit is answered, and then works the outcomes into its cache (`client/internal/metacache/keep.go`). Only this design was built.

- **The lease is never given up and granted again.** A new grant in the answer would have to prove that nothing else had changed in between. A lease
  that stays needs no proof. Another client's change recalls it as always, and a late answer then finds nothing to bring up to date.
- **Only a commit on one shard keeps a lease**, because only its outcomes show all that it changed. A lost answer is asked for again, and a refusal changes
  nothing. After an exchange, or an unknown outcome, the client drops the lease.
- **A lease is kept from the ninth change of names in a row.** Each of the eight must have been made under the lease, and within a second of the change before. A shard grants no
  lease just after another client's change, so the streak shows that the mount is alone. It is counted for each directory. One count for the whole mount would
  help trees of small directories, but a busy saver would then leave leases in every quiet shot.
- **A kept lease still asks for a report of open files.** The recall that no longer happens also kept a removed file until its holder had said what it has open. The shard
  queues a recall of no lease in its place.
- **A client caches a file that it has closed**, although the shard's mark on it goes only at the next tick. Before, each of `rsync`'s calls after the close asked the shard.

There are two prices. A single save by temporary name gains no kept lease. And a mount that has made such a streak holds a lease after its last change, as a reader does. The
first change by another mount recalls it. That takes a round trip, or up to 0.5 s if the holder has just been paused. In a shot that several mounts are saving into, no streak forms.

## Results

`TestEntriesForEachFile` logs the reads at a shard, for 200 files in one directory. The times are from `scripts/copy-tools`, whose directories have 40 files, so
a fifth of its changes come before the streak. They are files a second, as medians of three runs in turn, of `946780d` without and with this change.
The servers ran on one virtual machine of 8 cores. The distant client was 2.3 ms away.

| | Reads for a file, before | after | On loopback, before | after | Distant, before | after |
|---|--:|--:|--:|--:|--:|--:|
| `tar -x` | 1.02 | 0.07 | 374 | 384 | 72 | 88 |
| `cp -a` | 1.03 | 0.07 | 398 | 390 | 70 | 86 |
| `rsync -a` | 10.95 | 3.14 | 133 | 153 | 17 | 27 |
| `rsync -a --fsync` | | | 123 | 159 | 17 | 27 |
| `rm -rf` | 1.00 | 0.06 | 893 | 979 | 150 | 235 |

On loopback only `rsync -a` gains more than the runs differ. CephFS was not run again. If we scale [the earlier comparison](copying-small-files.md#times) by these gains,
`rsync --fsync` has about 0.6 of its speed at a distance and `rm -rf` about 0.95. **The target of twice its speed is still missed.** What remains is mostly commits: seven for each of `rsync`'s files,
and one for each `unlink`. `rsync` also still asks at its first look after the close, and when the C library opens the file to change its mode.

The main job ran four times with each build, in turn, on four mounts of that machine (`realmfs bench --duration 25s`). Its calls are the same: 8,099 to 8,140 lookups before and 7,946 to 8,052 after,
and 523 to 541 polls before and 516 to 538 after. A recall would add a poll. The p99 save was 13.5, 13.2, 29.7 and 45.7 ms before, and 11.8, 11.7, 94.0 and 14.5 ms after.
The medians of the slow runs rose too, and we did not find out why. These times are too noisy to show a small difference.

The raw figures are in `results/keeping-leases-*.json`.

## Checks

`client/kept_leases_test.go` has the rules, and a random comparison with a client that takes no leases. Nine planted bugs in `internal/lab/sim/testdata` each fail a test.
The seeded simulations seldom make such a streak. So we also ran 80 seeds each of `TestLeases`, `TestModel` and `TestFaults`, and a minute of `realmfs torture`, with `keepAfter` set to 0. None failed.

## Wrong guesses

- We fetched the next page of a directory that is being removed only once nothing was listed. Any name that stayed then stopped the paging.
- The random comparison missed a planted bug that left an old inode in the cache, because the client's table of inodes prefers the newer record. It shows only after another client's change, and now has a test of its own.

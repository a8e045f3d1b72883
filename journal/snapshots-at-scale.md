# What snapshots at scale cost a save

## The problem

The clone storm, thousands of snapshots and their trimming are the failures that matter to a farm. Our rows for them were
missed, or drowned in noise: a control phase, which repeats the first, came out at up to 1.65 times its p99.
[docs/performance.md](../docs/performance.md#against-ourselves) has the present table. This page says what we changed.

## The instrument

- **Every scenario in that table now takes turns.** A round has the first phase, its control and the phase under test. The first two swap
  places in every other round, and the samples of all rounds are pooled. The storm takes turns with the same load on a tree that has no snapshot.
  Trimming deletes a share of the snapshots in each round. A store fails in each round.
- **A result carries its control**, each round's p99, and how busy the machine was.
- **Files are 4.5 KiB**, where they were 512 bytes. A commit carries a file of up to 4 KiB, so the stores would have made no clone.
- **A scenario settles after a large set-up.** After 14 GB of set-up, one run's first phase had a p99 of 2.7 s on a machine that was 24% busy.
  We blame the host's disk, and did not prove it. Such a first phase would flatter all the others.

Taking turns has a weakness: a cost that lingers lands in the first phase too, and the ratio hides it. Two of the four faults below were of that kind.
We found them because the first phase of later rounds was slower than that of the first round. So read each round's p99 as well as the ratio.

## What we found

**Taking a snapshot listed it.** `mkdir .snap/NAME` ends with a stat, and a client's first read in a directory brings the directory's listing, with every inode and
object map. The shard read those under its lock. The mount then kept them, also after another client had deleted the snapshot. After some rounds of 20,000 snapshots a mount had
700,000 objects on its heap, and it collects garbage about once a second on two processors. The p99 save with *one* snapshot rose from 11 ms to between 14 and 25, and stayed
there (over twelve rounds it was 18.4, and is now 15.3). This is the run that "grew slower as it went" in [background-work.md](background-work.md).
Now that stat asks for no listing, and a client keeps metadata of the 64 snapshots that it used last.

**A review held the shard's lock for a whole directory.** In a profile of a leader, 15% of the samples were listings of snapshots, read in one piece while commits waited. The shard now reads a
snapshot's inodes four at a time. Its cache of object maps is keyed by the inode's revision alone, so snapshots share the map of a file that has not changed.
We took this for the cause of the slow drift, and were wrong: with this change alone the drift was the same.

**A store rewrote its whole index every few seconds.** A busy store makes a small checkpoint whenever a segment dies. Pebble merges those into a base level that may hold 64 MiB,
which was all of an index of 500,000 versions. That took 46% of a store's profile, with or without trimming. The base level now holds 2 MiB.
Beside a million clones, the p99 save without trimming in the first rounds fell from between 17 and 27 ms to between 11 and 12, and the machine from 38% busy to 23%. It still rose to about 15 in later rounds. The *ratio* for trimming became worse, since its first phase gained most.

**Walking a deep tree asked for listings that never came.** The storm's files lie up to twelve directories deep, 500 to a directory. A client asks for each directory's times once a second,
and each time it also asked for the listing, which is given only for 32 names or fewer. A meta node with a large state prefetches what a request may need, so it read 32 inodes and their maps
for nothing. That was 54% of its profile. The cluster carried about 1,000 overwrites a second of the 2,000, with a p50 of 150 to 500 ms, snapshot or not.
Now a client that has a place lease on a directory asks for no listing with its times, and the shard prefetches inodes only for a directory that is small enough.
The client library's own walks no longer ask for times at all. That makes the library's share of the storm lighter than the same load from mounts would be.

## Trimming

| While clients save | Clones a second | p99 over the first phase's | Control |
|---|--:|--:|--:|
| 32 records in a command, and a rest of 6 times its duration | 1,407 | 1.51 | 1.01 |
| The same, with a base level of 8 MiB in the metas' Pebble (14 rounds of 40) | about 1,240 | 1.08 | 0.92 |
| **That, with 16 records and a rest of 8** (31 rounds of 40) | 665 | 1.22 | 1.02 |

Each row had a machine of its own. The second's machine was noisy: its first phase had a p99 of 20 ms, and the median of its rounds gave 1.3. So we did not take its 1.08 for the truth.
In a profile of the first, each meta spent 6% of its time applying trim commands, which commits wait for, and 8% in Pebble's compactions.
The slower pace cannot fall behind, because trimming stops resting when old versions are made quickly ([giving-way.md](giving-way.md#trimming)).

## What still misses, and what to try

**Churn with its reviews** was 1.40 before these changes, and 1.33 and 1.39 after. Without the reviews' reads it is 1.06. Those reads are 120 MiB/s through the same mounts that save, and on one machine
they take it from 27% busy to 34%. No lock stood out in the servers' profiles. A mount spent 36% of its samples collecting garbage, before the limit of 64 snapshots.
One short run with `GOGC=400` gave 1.23. Most of a mount's garbage is the buffer for each reply (46%) and the copy of each write (33%). Reusing those two is the next thing to try.

**Trimming** is at 1.22. Each record costs a meta about 40 µs under the shard's lock, most of it in reading from Pebble, and every replica does that work. We would have the leader
prefetch the records of the next command, as it does for requests.

**The storm.** A first overwrite writes the old inode and the old object, and files both under the snapshot. In profiles of the storm of tiny files, the metas spent 40% more time applying commands than without a snapshot,
and 70% more in compactions. Applying holds the shard's lock. We would try two things. The first is to file one key for an inode together with its
object. The second is to read a file's object record when its lease is taken, so that the commit finds it in memory. Part of the difference may not be the snapshot's at all: the plain tree has a tenth of the files, and
each of them is overwritten several times, so more of it is cached.

**Reading a large snapshot with many threads is slow.** The storm's final check has 64 threads in each client read neighbouring files, and managed only about 1,500 files a second. The shard
served 300 pages of listings a second for that. From the code, each thread that misses a name fetches the directory's next page for itself (`client/cached.go`). One fetch for all of them should mend it.

## What did not work

- **Store faults on separate machines.** At 700 saves a second a client sends 525 MB/s, and our machines' network could not carry that: the p99 was 0.6 s or more with no fault.
  With only the metas apart, the busiest machines were over 60% busy, and the controls were no better than before.
- **The first storm of tiny files was not one.** The benchmark's clients of the library had inline files turned off, so nine tenths of it went to the stores. They now have a mount's setting.

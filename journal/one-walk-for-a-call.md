# How far a walk goes on within a system call

## The problem

With [the count of system calls](counting-system-calls.md), a walk went on only from a lookup to the node that it had found. The kernel also checks a directory again before it
changes a name there, starts again for a rename's second path, and jumps at `..` and at links. Each of those began a new walk, and so took a round trip.

## Options

These are round trips in a row, from `TestWhatEachSystemCallCostsWithoutClocks`. A save by rename has four that are no reads: three commits, and one write to the stores.

| Option | Reads of an open; of a rename | The save | The save beside another mount's | Verdict |
|---|--:|--:|--:|---|
| Before | 2; 4 | 10 | 13 | |
| Go on at any directory of one call (`bccd3a97`) | 1; 1 | 6 | 9 | Wrong, as below. |
| Go on at any repeated check of a directory | 1; 2 | 7 | 10 | Wrong too: a path can leave the top and come back to it with no lookup. By reading. |
| **Go on only where no path can have left the mount** | 1; 2 | 7 | 10 | Chosen. |
| Answer the steps unchecked, and let the commit check them | 0; 0 | 4 | 4 | Not built, as below. |

The chosen rule has three cases:

- An open with `O_CREAT` checks a directory twice that its walk has just found.
- A rename, a removal or a `mkdir` checks its directories after a lookup has given an absence or a regular file, from which no path goes on. The kernel holds the directory's lock then.
- A call reads the extended attributes of what it has just found.

## The wrong guess

A walk gives each read a state that is no older than the call, and no older than the previous read's. We thought that enough for any jump, and let pass that a link on
another file system can change during the call. A second reader (a model) showed what that costs. A directory is made, and only then a link elsewhere is turned to it.
A path that leaves the mount and returns by that link saw the new link and the old directory: ENOENT for a file that existed at every moment, in 11 tries of 12.
The mount hears nothing of what a path does outside it, and a rename's second path may begin anywhere. `TestAPathThatComesBackByANewLinkFindsWhatWasMadeBeforeThat` has three such calls.

Jumps would be right if the kernel also counted the links that a thread follows. That needs a probe inside the kernel's walk, and has not been tried.

## Why not four round trips for a save

The count shows that two requests are of one call. It does not show that a commit will come. After any answer the kernel can end the call by itself: by a security module, by a
read-only bind, or by crossing into a mount on a directory that has been replaced, where it then creates the file. So the first answer of a call must wait for a majority.
[A later entry](what-bounds-a-small-save.md#why-not-four-round-trips) has each case, and the most that guessing would gain.

## Times

Default mounts on a quiet machine with 32 cores, in three runs in turn, by `SCALE=0.2 scripts/compare DIR saves tar rsync`. The middle column is the wrong option, and so bounds the chosen one, which was not timed.

| | Before | At any directory | MooseFS |
|---|---|---|---|
| `rsync -a`, s | 6.40, 5.57, 5.31 | 4.97, 4.71, 4.77 | 2.16, 1.99, 2.00 |
| `tar -x`, s | 3.47, 2.69, 2.66 | 2.90, 2.68, 2.37 | 1.07, 1.05, 0.94 |
| `rm -r`, s | 1.19, 0.96, 0.81 | 0.84, 0.83, 0.75 | 0.14, 0.13, 0.13 |
| 1 MiB by rename, median in ms | 18.0, 17.4, 16.4 | 15.5, 19.1, 15.0 | 20.7, 16.0, 15.5 |

Only the gain of `rsync` is outside the noise. A read takes a fraction of a commit's time on loopback, and a file still has three commits in `tar` and five in `rsync`.

## The library's paths

`FS` began a walk only where it trusted its clocks, since elsewhere each read is one by itself. So each step took a round trip,
and each busy directory on the way a stat for times that nobody saw. Each try at a path is now one walk, whose first renewal goes to all shards that the cache expects on it.
The reads of a save by rename, six directories deep, fell from 55 calls to at most 6 (`TestAPathOfTheLibraryTakesOneRoundTripAtAnyDepth`).
We found this while wrongly taking it for the cause of a farm's many renewals, whose clients were mounts.

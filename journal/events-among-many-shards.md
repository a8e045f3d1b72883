# Events among many shards

**The problem.** Every shard commits every event of the timeline (R1). From 4 to 64 shards, a snapshot or a `mkdir` cost the metas four to six times as much. The target is twice.

**Where it went.** A delivery is a call, a Raft commit and three applies: about 0.35 ms for each shard. When `mkdir`s come in batches, applying is what is left, and 42% of the metas' time
went into four searches of Pebble for records of a directory that had just been numbered.

## Options

| | Verdict |
|---|---|
| Send a shard only the events that concern it | A shard must know the whole tree and its history to tell who holds a file, since a directory can be moved under any other. |
| One copy of the tree for all shards of a node | The right end: it would also divide the tree's size by 64. But each shard is at a position of its own, and is moved, refilled and recovered alone. That is a new format, and was not built. |
| The shard's leader gets each event at once, and commits it late | It saves the commit and not the call. Not built. |
| Hold events back from every shard that they do not concern | A save that follows a `mkdir` elsewhere would wait for one more commit (R3). Not built. |
| **Hold them back from shards that have no callers** | Kept (`timeline/patient.go`, `shard/patience.go`). |

A shard takes the next two deliveries after a client's call at once. Otherwise it gets what does not concern it after 0.1 s, or as soon as anybody waits for it.
So commits grow with the calls, and not with the shards. With up to eight shards nothing is held back. No answer can depend on it, since a shard could always be behind.

**What it costs.** The first call to an idle shard, within 0.1 s of an event that its client has seen, waits for one more trip and commit. If the timeline is lost in that time, it waits for the election.

Two more changes help at any size. A new directory is placed without those four searches, and counts the same work, so the format is unchanged.
And the shards that it does not concern get its event without the inode, from a copy that is made once (`timeline/briefs.go`).

## What each change gains

The metas' processor time in ms, with the whole cluster on four cores of a busy machine. Each is one run of 3 to 7 s, and runs of one build differ by a fifth. Each row adds to those above it.

| | A snapshot, made and deleted | A lone `mkdir` | One of 64 clients' `mkdir`s |
|---|--:|--:|--:|
| 4 shards, before | 12.3 | 7.1 | 1.7 |
| 64 shards, before | 43.1 | 28.6 | 10.2 |
| Holding back | 11.2 | 12.9 | 9.0, 7.9 |
| No searches | 10.7 | 11.4 | 6.0 |
| Brief events | 9.8 | 8.5 | 4.6 |
| 4 shards, after | 8.6 | 5.2 | 1.3 |

**A wrong guess:** that holding back would help the last column most. With a client on each shard, none is idle.
A snapshot of a directory that spans all shards still needs all of them, as it must.

The same on a quiet machine with 32 cores, in three alternating runs of 2 s:

| | A snapshot, made and deleted | A lone `mkdir` | One of 64 clients' `mkdir`s | Those, a second |
|---|--:|--:|--:|--:|
| 4 shards, before | 17.3, 17.2, 17.4 | 9.7, 10.1, 9.9 | 2.18, 2.24, 2.21 | 4,838, 4,813, 4,841 |
| 64 shards, before | 57.9, 52.0, 56.0 | 35.4, 33.5, 34.7 | 12.6, 12.3, 12.3 | 1,679, 1,697, 1,704 |
| 4 shards, after | 16.9, 17.2, 19.8 | 9.3, 9.2, 10.2 | 1.78, 1.86, 1.78 | 5,489, 5,507, 5,415 |
| 64 shards, after | 15.4, 17.8, 16.4 | 13.2, 12.9, 13.1 | 5.43, 5.61, 5.59 | 2,967, 2,709, 2,878 |

By the medians, 64 shards now cost 1.0, 1.4 and 3.1 times what 4 do, where it was 3.2, 3.5 and 5.6.

## A storm of snapshots

On a cluster, 5,000 snapshots at once held up all saves for 1.1 s. A shard on alert asks the timeline for its position before each commit, and that answer waits until all that is in the log has been applied.
Now only 64 snapshots or deletions are in the log at a time, and the rest wait outside it. A turn covers only the timeline's own commit, so a silent shard cannot use the turns up.

| 5,000 at once, on four busy cores, three alternating runs | The longest create beside them, ms | The storm, s |
|---|--:|--:|
| Before | 492, 478, 445 | 1.0, 0.9, 1.1 |
| 64 at a time | 271, 344, 196 | 1.3, 1.3, 1.6 |

So a save's wait halves, and the storm takes a third longer. The rest of the wait was not traced: the four cores were full. It was not run on a cluster again.

## What is left

A snapshot and a lone `mkdir` meet the target. **A flood of `mkdir`s misses it,** at 3.1 times the processor time, though on 32 cores its rate only halves.
Half of that time is the 192 replicas that each decode the event and store two keys: the directory's place, and which of the session's attempts are decided. The other half is the `mkdir`'s own three commits, which share fewer batches among 64 groups.

| Tried | Result |
|---|---|
| No shard takes events at once after a call | 4.08 ms against 4.12. So keeping busy shards up to date costs nothing. |
| Generated codecs for commands and events | Decoding is 13% of the time, and they would add 30,000 lines. Not kept, and not timed. |
| Not storing the decided attempts on other shards (reasoned) | A late prepare of an earlier attempt would then hold its locks for ever. |

Only one tree for each node removes the first half. It would also end the other cost of many shards, which is unchanged: each stores every directory.

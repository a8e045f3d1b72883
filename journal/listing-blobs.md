# Listings as blobs

## The problem

A task that read 260 files of a pinned tree of 100,000 took all their directories' listings from the metas, and took them again after any publish, since a client caches by snapshot.
That was 11 MB for each mount in the first report, and 19 MB in our tree, whose files are clones. For 10,000 mounts it is over 100 GB, and half of that crosses the far link.

**The roofline.** A mount must hear from the metas which snapshot to read and that it may: a few hundred bytes for each shard. All else is the same for every mount, so the metas need send it once.

## Options

| Option | Verdict |
|---|---|
| A client offers the digest of its old listing | It ends the repeat after a publish. A cold launch still takes everything from the metas, and over the link. |
| A tree of digests, as CVMFS has | The top's digest needs every directory below it, on every shard. A pin of ten million files could not start. |
| The shard gives each mount the digest of each directory | It is the first report's plan, and meets 20 KB for 100 directories. But it is a call and a far round trip for each directory: 2.6 million calls if a task enters 260. |
| Store the blobs as versions | They would need commits, three copies, counts of their users and a collector, for something that the shard makes again in 30 ms. |
| Stores and caches keep the shard's replies by request | The metas send each once. But nothing is shared between snapshots, so each publish moves the whole tree to every mount. |
| **Both steps are cached: a question leads to a pointer, and that to a blob** | Chosen. |

A question is an ordinary `Lookup`, `Stat`, `List` or `Subtree`, and the shard answers it with the ordinary handler. So there is no second set of rules for rights or for recoveries,
and the maps of large files and the pages of huge directories are covered too. As for [subtrees](reading-snapshots-cold.md), a failure only sends the mount to the shard.

## The decisions

| Question | Answer | Otherwise |
|---|---|---|
| Who may use the permits in a blob? | All credentials with the same subtrees. A shard would show them the same. | With permits for one credential, nodes that each have their own would share nothing. |
| What does a cache see? | Nothing: questions, pointers and blobs are encrypted, and equal ones look equal. | A rented machine would hold the names of an unreleased film, and permits for all its files. |
| Why is a pointer signed? | Every mount has the edition's key, so a MAC would let one mount and one cache forge for the rest. It costs a mount 60 µs. | |
| Who asks the shard? | Only the name's home among the stores. | With 1,000 proxies the metas would send the tree 1,000 times. |
| How many homes? | At most 64. | Each of 1,000 proxies would connect to hundreds of stores. |
| One key for a snapshot, or one for each shard? | One for each. That call shows the shard the client's log point, and the key has the leader's reign. | A crew on old disks could give a sequence a second meaning, and a cache would mix the two. |
| How is a blob freed? | It is only ever in caches. | |
| Which snapshots? | Those that tasks read. | A supervisor who opens one frame, or a mirror that reads all once, would pay two more hops and share nothing. |

## A deletion

Once a deletion has returned, what a mount has not cached must give ESTALE. But the stores still have the snapshot's pointers.

| Option | Verdict |
|---|---|
| The mount has a shard confirm the snapshot every 5 s | It was built first. It weakened that promise by 5 s, and by any time on a paused machine. |
| It asks the shard beside each read | Exact, but it brings back a call and a far round trip for each directory. |
| The deletion tells all who have pointers | The metas know no site cache, and a silent store would hold it up. |
| **Stores and caches hold the timeline's promise of a term, which a deletion waits out** | Chosen. The timeline already makes such promises for `.snap/NAME`. |

It costs four calls a second for each store or cache that is giving out a snapshot's pointers, and a deletion up to 0.5 s. It rests on the clocks of those servers, and on no mount's.
One that is paused with its clocks may give a true pointer late. A paused leader of a shard could always do that, since reads of snapshots ask no majority.

A move that takes a snapshot out of a credential's subtrees waits for nobody. So there is no edition where that could happen. Pins stay with their readers, and are not affected.

## What each change gains

Six mounts with TLS, three metas and three stores on four busy cores. Each task reads 260 random files among 100 directories of 1,000. The bytes are TCP's own counts.

| | Metas to each mount | Metas to stores, in all | Stores to each mount | Metas' CPU, s |
|---|--:|--:|--:|--:|
| Before, cold | 19.2 MB | | 0.1 MB | 6.9 |
| and after one new file | 19.2 MB | | | 6.4, 6.4 |
| Pointers and blobs, cold | 2.0 KB | 20.2 MB | 19.3 MB | 3.5 |
| and after one new file | 1.7, 1.6 KB | 0.23 MB | 0.23 MB | 3.1, 3.0 |
| Also DEFLATE, cold | 1.7 KB | 8.8 MB | 8.5 MB | 3.3 |
| and after one new file | 1.7, 1.6 KB | 0.11 MB | 0.11 MB | 3.1, 3.1 |

The metas' CPU no longer grows with the mounts. Packing takes a tenth of it, and unpacking a tenth of a mount's.

## One name, or its whole directory

That left a task at 3.6 to 4.3 s, of which 0.4 are Python's. For its 260 files the shard read 100,000, at 25 µs each, and every mount decoded them, at 20 µs.

| Option | Verdict |
|---|---|
| Cut a directory into pages of 32, with an index of their first names | A task would move 0.7 MB, and a publish only pointers. It needs a new kind of answer, and a cache of partial listings. Not built. |
| Decode a blob's entries only when they are used | It spares the mount, and not the shard. Not built. |
| **Look the first 16 names up one by one, as shared questions** | Chosen at home. |
| The same at a distant site | Each name that is new to the site would hold up all its tasks for a round trip: 360 of them, against 200 when cold and 100 after a publish. |

| With single lookups | Metas to each mount | Metas to stores, in all | Stores to each mount | Metas' CPU, s | The tasks, s |
|---|--:|--:|--:|--:|--:|
| Six tasks read different files, cold | 1.2 KB | 0.54 MB | 0.14 MB | 0.66 | 1.7 |
| and after one new file | 0.9, 0.8 KB | 0.53 MB | 0.11 MB | 0.60, 0.55 | 1.4, 1.3 |
| They read the same, after one new file | 0.9, 0.8 KB | 0.11 MB | 0.11 MB | 0.23, 0.22 | 1.1, 1.0 |

**The price** is in the second row. A short answer travels in its pointer, which no other snapshot shares. So a task whose files no other reads costs the metas 88 KB again after a publish, by way of the stores.
That ends at 35 MB for a pin of this tree, once every name has been asked, which is 3.5 KB for each of 10,000 mounts.

A subtree also names the directories that it has left out for their size, so that nobody asks for those by themselves. In the test that spares one call of two for each such directory.

## After a publish

On [10,000 real mounts](where-the-time-goes.md), a task's 390 calls for listings took 3.1 s of its 4.2, one after another, and the next pin needed them all again.
The simulation shows the same: 266 calls at home, now that subtrees name the large directories, and 264 after one new file. A distant mount makes 192, and then 98.
Unchanged blobs are not fetched again. But a pointer belongs to one snapshot, and only a pointer says that its blob is unchanged.

**The least.** After a publish a mount must learn what has changed: one round trip to each shard, side by side, and bytes for the change alone.
When cold, it cannot know the next name before the program gives it. So it waits once for each name (0.14 MB), once for each directory (8.4 MB), or fetches what it may never need.

| Option | Verdict |
|---|---|
| Ask which inodes have changed, as a shared question, and carry the rest of the cache over | Only this reaches the least. But `ChangedInodes` needs the older snapshot, which a mount lets go as it takes the next pin, and a change that it missed would be a wrong answer. Not built. |
| Ask all of the last pin's questions in one | One call for each shard. But no two mounts that read different files would share it: 10,000 times 88 KB from the metas, where all names together are 35 MB. Not built. |
| Ask them all side by side, as soon as the pin is taken | A task that reads other files would make twice the calls. Not built. |
| **Each question that a task repeats earns four more of them, up to 16 at once** | Chosen. The questions, and so the sharing, are as before, and no answer crosses from one snapshot to another. |
| When cold and distant, ask ahead for the pointers of the large directories that a subtree names | It would spare nearly half of the 192 waits. But each wrong guess has the shard read a directory, and the task's own questions queue behind it. Not built. |

A task looks at 260 random files among 100 directories of 300. Each row follows a publish of one file. The time is simulated, so it has no CPU in it.
All links have the same delay, also those from the stores to the metas, and no other mount has asked before. So each wait takes at least two round trips.

| The task reads | At 4 ms: calls | Seconds | At 70 ms: calls | Seconds |
|---|--:|--:|--:|--:|
| On a cold mount | 266 → 266 | 2.12 → 2.12 | 192 → 192 | 30.6 → 30.8 |
| The same files again | 264 → 264 | 2.11 → **0.17** | 98 → 98 | 17.0 → **1.5** |
| The same, in another order | 264 → 264 | 2.10 → 0.28 | 98 → 98 | 16.3 → 1.8 |
| Other files | 264 → **284** | 2.12 → 2.12 | 106 → **112** | 17.7 → 4.4 |

**The price** is the last row's calls, and at most 3 MiB for each of eight pinned directories. A launch that is bound by processors gains nothing, since the calls are as many.
Sixteen times the calls at once could fill the stores' queues until they give up after 3 s, and send the mounts to the shards. So one answer that is half a second late ends the asking ahead in that pin.
That limit comes from reasoning: no farm has run with it.

## Wrong guesses

- That a named snapshot could be listed ahead, as a pin is. A task then read a file after the snapshot's deletion, which a test of the mounts forbids. Only pins are.
- That a store should pass a request on to the home in a small cluster too. With one of six paused, each of the others waited half a second to learn that, and a task lost over 2 s in one of 40 runs. Among few stores the reader's choice now stands.
- That the listings' bytes were the cost. Once they were gone, the task was hardly faster.

## What stands in the way

- **Each new pin has the shard read every directory that a distant task enters,** to learn that its blob is the same: 3 s for this tree, once. No record says that a directory and all its files are unchanged.
- **Single lookups are made again after each publish,** and those of names that are new to a mount wait one after another. On [10,000 real mounts](where-the-time-goes.md), 390 of them took 26 s behind a proxy that was taking large writes.
  A mount keeps to its proxy however slow that is.
- **A cold site pays two round trips for a blob,** where a subtree took one, and one for each shard's key.

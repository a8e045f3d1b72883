# The write path as a package

## The problem

`client.Client` had 309 methods in 60 files under one mutex. Reads, snapshots, rollbacks and the write path could all touch any of its 52 fields.
Twelve arguments travelled in contexts, and were read far below the call that had set them: the privileges to drop, for example, at the moment a write entered the log.
`docs/architecture.md` named four of the 162 files that one save runs through. The next work on saves needs several people in that path at once.

The aim was one package with its own lock and explicit arguments, no calls back into the mount, at most 200 methods on `Client`, and no change of behaviour.

## The counts

| | bd3f0ca6 | After the move (2a9e0730) |
|---|--:|--:|
| Methods of `Client` | 309 | 176 |
| Of those, unexported | 216 | 84 |
| Fields of `Client` | 52 | 16 |
| Package `client`: files, lines | 71, 10,739 | 48, 5,302 |
| Places in it that take the lock | 157 | 49 |
| Package `save`: files, lines | | 42, 6,211 |
| Package `conn`: lines | | 231 |
| Methods of `save.Committer`, and of `save.Session` | | 141, 53 |
| Keys of context values | 12 | 5 |
| Of those, read by the write path | 6 | 0 |

The move added about 1,000 lines: imports, comments, the methods that pass a call on, and the copies for a remount. It did not make a save run fewer functions.
What it gains is a boundary that the compiler keeps. Nothing outside `save` can touch a lease, the log, a reservation or the record of losses.
The reads reach it through 22 methods whose names end in `Locked`.

## Where to cut

| Option | Verdict |
|---|---|
| Only the eight files of admission, leases, staging and commits, about 1,500 lines | The first plan, dropped on reading them. A lost session resets every lease, lock and handle in one step, a poll recalls leases, and a release waits for mapped pages. Each would have become a callback. |
| `Client` keeps the lock and the session, and lends them through a `Host`, as for `tree` and `writelog` | Not built. `Client` would keep the state, and so the methods that serve the `Host`. |
| Heartbeats stay in `Client` | Written, and then dropped. A refused commit fetches the map by a heartbeat, which made a callback. Splitting one heartbeat across the boundary also took five exported methods. |
| **`save` owns the session and all that ends with it** | Chosen. It needs no interface of the client. The methods that were given a session are now that session's. |

Both sides call the servers, and share the position and the era. That is package `conn`, which has no session and needs no lock.
`save` knows files by `tree.ID`, so `Node`, `Attr` and `.snap` stay in the client. So do the structs of a remount's format.

## The lock

`save` owns the lock, and `Client` has no mutex of its own. **But the reads still borrow that lock.** A second one for the tree would change behaviour in two places:

- A commit's answer takes a change out of the log, and moves the file's record on. A reader between the two would see neither the write nor its result.
- A file that is found under a read lease must be open before the poll acknowledges a recall of that lease. Otherwise the shard may free it.

Holding both locks at those points would be one lock under two names, since every open and every commit passes them. So the move takes nothing off the contention for it.

## Arguments

| Option | Verdict |
|---|---|
| A parameter on every exported method | It breaks each program that uses the library, and `FS` would need it on every call. |
| A second set of methods for the mount | Two ways to do each thing. |
| **The exported API keeps its contexts, and `client/caller.go` turns them into a `save.Caller`** | Chosen. Seven keys became one, and one had just been deleted. A test in `internal/lab/layers` keeps context values out of the write path. |

The other four keys concern snapshots and reads: the user for the record, the expected sequence, the search for forerunners, and the walk.
**So the mount still sets its options through contexts.** That has its price: `delivery.run` repeats a killed caller's write under the mount's own context, and has to set the privileges again by hand.

`Write`, `Lock`, `Task`, `Origin` and `Reservation` are now aliases, and `File` embeds its other half. `go doc ./client` therefore shows less than it did.

## Calls back into the mount: not reached

The log still asks the mount whether a `write` has ended, with the lock held, and the mount may read procfs for that. The aim was that the mount tells it instead.

The end of a call can be told, and mostly is (`Returned`, `ReviewRun`). The trouble is the other answer, *still under way*. A commit passes a call that is under way, since all else in the log
is then concurrent with it. That is true only if the look began **after the last of those other changes was logged**. So the answer cannot be known beforehand, and the lock is what keeps it fresh.

| Option | Result |
|---|---|
| Never read procfs | Tried. `TestWritesOfCallersThatTheMountSees` failed three times of three: the snapshot waited 3 s, and then held 2,084,864 bytes of a stalled overwrite. |
| The mount looks by itself, and tells the latest answer | Reasoned. The call returns, another thread hears of that and saves a second file, and the old answer lets that commit go first. That breaks P2. |
| The same, and the answer counts only if nothing has been logged since the look began | Reasoned. Safe, but beside a busy writer no answer counts. After 3 s the call is divided, as in the first row. |
| The same, and admission waits during a look | Reasoned. Safe, and live. Saves wait as long as they do now, and only reads gain. It needs a new state of the log, and several stalled calls must be seen within one pause. It changes when commits leave. |
| **Ask under the lock, as before** | Kept. |

Keeping it costs little. That test is built to provoke such looks. In three runs of it, on four busy cores, the log asked 199 times, for a median of 1 µs and at most 105 µs.
27 of those went on to procfs, for a median of 160 µs and at most 539 µs. The limit is 20 ms. A small save that meets no other commit asks procfs nothing.
If that ever shows in a tail, build the fourth row.

The other calls out of the package are listed in its comment. Those that reclaim and flush pages carry a shard's request to the kernel, so they cannot be turned round. They run without the lock.

## How we know that nothing changed

- **Traces.** A seeded simulation repeats message for message, and prints a hash of its trace. All 56 that I compared, four seeds each of 14 tests, are equal before the move (717d9d42) and after it.
  At first, 24 of 24 differed, and I suspected the order of locks. The cause was that Go draws a random number for each new map, and `Connect` now makes a few maps later.
  With the old client making them in the same order, the traces are equal.
- **The API.** All 572 exported names, fields and methods of package `client` have the same signatures before and after the move.
- **A remount.** A mount of bd3f0ca6 was taken over by the new program, then by bd3f0ca6 again, and by the new one again. An open file, a mapping with unsaved stores and a lock came through each time.
- **The tests** changed in three ways: the list of fields for a remount has the new names, the test of its format reads `save.` as `client.`, and five planted bugs have new paths or context lines.

## Moving it under other people's feet

Five branches were editing these files. The move was therefore a script, which could be run again on any of them. Its result there was recorded as a merge of the move.

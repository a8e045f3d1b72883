# A verdict without guesses

Levels 2 and 3 tried to tell a retry from a second take by [counts, orders and sizes](mixed-takes.md). Sixteen bugs of the verdict were open, and each fix had brought others.
In a tester's harsh histories it refused 243 of 596 good jobs, and passed 32 of 688 bad states. [Some pairs of histories](fixed/bug-denoised-first-take-is-mixed.md) make the same calls, so no rule can be right.

| Option | Fate |
|---|---|
| Keep the guesses for shots without a take | Rejected. Their errors are silent, in both directions. |
| Refuse whatever was written twice | In that trial it refused 515 of 596 good jobs, and passed 7 bad states. A second take could never pass. |
| **The same, but only for contents newer than `--since`** | Chosen. It states a fact, and a job knows its own start. Jobs with requeued tasks need a take. |

## The record

One time is enough: when the newest finished contents were written that a name has lost. It is a maximum, so it covers any number of versions, needs no order among files, and a copy can carry it.
A patch sets a flag too, since what it keeps may be of any age. Without that, half a take and a stamp on the other frames would pass with `--since`, which level 3 refused.

We looked for other things that level 3 had rightly refused, and the plain rule would pass:

| History | What it needed |
|---|---|
| Half a take, and a `touch` of the other frames | `written_mtime` keeps the time of the contents. It is stored only once a program sets the mtime. |
| A mount dies after it has opened a finished frame, and before its first commit | The frame is abandoned with the old take's bytes, so its retry seemed to replace nothing. `intact` is set with the lease. |
| Some frames are rolled back, or a rollback removes some that are then made again | Our first idea was to disregard the snapshots that a rollback has undone. They are disregarded only if an earlier one has every present frame. |

Three cases would have refused ordinary first takes:

- **A temporary name that serves for every frame.** A rename must leave a vacancy, or frames could be renamed away unseen. So that kind goes into `reused`, which ends at the next such rename.
- **A handle that truncates its own work.** The client says so. A change that does not say counts, so mounts of level 3 err on the safe side.
- **A frame's directory that is put aside after `--since`.** Its shard dates its files, up to 4,096. Level 3 knew only the time of the move.

## Data from level 3

Nothing is converted at the raise. `wire.HistoryOf` reads the old counts: the predecessor's mtime if that was noted, and else the ctime, which is never earlier. The next change folds them into the new field.
The old rules stay in `shard/rewrites.go`, for logs and for a cluster that has yet to be raised. Messages carry the time in the old fields, so commands and mounts of both levels understand each other. So do a shard's answers, which [we had overlooked](fixed/bug-old-mount-passes-half-a-take.md).

## What is worse

- A whole second take, a mended cut frame and a stamp on every frame now take a flag. So does a new shot under a name that another has had.
- A command of level 3 refuses a whole second take, even with `--since`.
- Three old cases leave no record at level 3: a rename to an unrelated name, an append and a `touch`.
  At first, half a take with a `touch` of the rest therefore passed with `--since`, though level 3 refused it. The record cannot date such frames, but it shows that they had fewer saves.
  So if a sequence has contents from level 3, and its frames differ in their saves, `--since` excuses none. A copy or a rename keeps no such counts, and dates what those frames displaced by the frames themselves.
  Trusting no time of level 3 would have been simpler, but would have failed every second take until `upgrade finish`.

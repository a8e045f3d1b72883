# What a row of the console stands for

A tester found eight wrong answers in the console. All had one form: the page showed a path, which people read as "this shot, now",
and the answer was about something else: an inode, a snapshot, or the part of the list that had been checked.

## Swapped directories

| Option | Why not, or why |
|---|---|
| Go by path, and roll back to what had it | It removes the directory that is there now, on a guess. The commands refuse this case. |
| Go by inode, and show its old path in a note | "Roll sh010 back" would still do nothing, and a note is easy to miss. |
| **Refuse, with the commands' code** | `Client.HasPredecessor` calls the search that `FindSnapshot` uses, so the two cannot drift apart. |

The second rule is that each call carries both the inode and the path that was shown. The server climbs from the inode, since a path that is not UTF-8
cannot come back through JSON to be resolved. Restore and its Undo act on a name in a parent, so they also carry the inode that had the name.
The fingerprint of the diff would have caught most of those swaps, but not with "A render is still running" ticked, and not before Undo's first preview.

As with the commands, the check and the change are two steps. A swap in between changes the directory that was shown, and no other.
A repeat of a rollback asks for the earlier outcome before any check, or a move would hide that outcome for good.
Holding a snapshot is allowed even if it is ambiguous for the open directory, since it is the same snapshot either way.

## Green means the live shot

The report had only the rollback: take `half` and `whole`, roll back to `half`, and the row stays green. Looking for a newer undo snapshot would have cost nothing,
but a frame that is deleted or rendered again leaves the row just as wrong, and a rollback to `whole` leaves it right. So complete shots are compared with
their snapshots, by a diff, whose cost follows the changes. That has its own goroutine, since one shot's frames may take three minutes to read.
A comparison expires, so that a page which comes back after an hour shows "Checking…" and not the old green.
With 300 shots of 8 small frames, on three shared cores with the whole cluster, a poll took 5 to 16 ms, all verdicts were in after 36 s, and no row fell back to "Checking…" in the 33 s after that.

## Rows

The search for shots runs in the background and rests for up to a minute, so after a swap a row had one directory's path and the other's verdict.
Each poll now lists the rows' parents, drops rows that have moved, and reports that the search goes on. Searching on every poll would list every shot.

We first meant to add rows only below directories with snapshots. That misses a new shot whose neighbours each have their own. The search now also starts from all
ancestors, with what is left of its budget, and there makes rows only of shots.

## Files that are being written

A diff cannot show what another mount has not committed. The changed inodes that it reads would show most writers for free, but not one that has had its file open since before the snapshot.
So the rollback dialog lists the live tree, up to 20,000 names. The Changes pane, which is always open, only says that it may lag.

## Takes

The console surveyed frames without knowing of takes, so it called a shot complete whose take had accepted nothing, and "written again" one whose take was safe.
Package `take` read through a mount, which the console lacks. A label "has takes, ask the command" would have been true, and useless on a farm where every shot has them.
A second judge would have drifted. So the judge now reads through `take.Source`, which has one implementation for mounts and one for the client library.
The test holds the console's whole review against the command's JSON. Writing the second caller showed that the command held an old snapshot to the live range.

A take's own snapshot leaves out the takes of other outputs, which is right for that take, and wrong for a row. Such a row is judged again with all of them.
A screenshot then showed a show that was complete above a shot that was not safe, since a survey knows nothing of the takes below it. The list now passes that verdict up.

## Not done

One snapshot of an ancestor still has every shot below it checked again. An empty diff does not prove the same verdict: a diff leaves out whether a file was still open,
and the verdict also depends on the snapshots before.

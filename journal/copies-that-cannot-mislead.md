# Copies that cannot mislead, and an undo that is whole

## The problem

Testers found eleven bugs in `sync`, `mirror` and `purge`, of three kinds:

- A copy appeared before its records, so for a while, or for good after an interrupt, it got a better verdict than its original.
- `sync` changed the destination before it took the snapshot that undoes it.
- A file was compared and then removed by its name.

The options below were weighed by reading, unless a figure is given.

## Half a copy

| Option | Verdict |
|---|---|
| Give each file its history and its mark before its close | The testers' proposal. It mends their case and not its kind: half a tree also lacks the pass with the gap, or the take that says it is not safe. |
| Build each directory under a temporary name | It does nothing for a directory that exists, and an interrupted import would have to find its work again. |
| An attribute on the destination's top, inherited as ranges are | Two commits for a whole run. But a snapshot of a shot does not keep what lies above it, and one long import would block every shot. |
| An empty file in each directory, until all below it is done | Chosen. Snapshots and other programs' copies keep it, people can see and remove it, and the verdict lists the directory anyway. |

A subdirectory loses its marker before its shot does, and can be judged by itself. So what says how to judge it comes first: `.takes`, the range and the patterns to ignore.
The first version forgot the last two, which came with the directory's other attributes, after the marker had gone.

A marker stays where a name has failed. That can annoy: one unreadable file keeps its shot from being complete until somebody removes the marker. But the copy does lack something, and nobody else knows.

A tester then had a sync of one note remove the marker of another source's interrupted copy. So a marker has an attribute for each source, and a run that leaves other names in place takes off only its own.

Markers count against a quota of files, so a tree that fits to within a few names cannot be copied. We found no sound cure in time. An attribute in place of the file needs every reader of verdicts to change.
Leaving the name out of the sums changes the stored format. Slack for a directory with a marker lets anybody pass a quota. Dropping the markers at the first refusal leaves a copy that really is too large without any.

## When to take the snapshot

Markers made this worse, since a snapshot at the first loss would have had them, and the undo would have left every shot unfinished.

| Option | Verdict |
|---|---|
| At the first loss, as before, with unlocking counted as one | It has the run's additions, temporary files and markers. |
| A dry run first, to see whether a loss is coming | It compares twice, and a race still ends in the first option. |
| At the first change, and delete it if nothing was lost | The role `render` cannot delete, so each delivery from a node would leave one. A mirror would copy them. |
| A draft at the first change, named at the first loss | Chosen. It goes with the process. A mirror of that directory waits for drafts, so it is also named after a minute. |

If the draft has gone with a fence or a remount, a snapshot is taken at the first loss. That has markers, and is truly half a copy.

## Whose mark is it?

A skipped file that is unfinished may be a dead writer's half frame, of which the source is a copy by `cp -a`. It may also be the file of a killed run, or the copy of a frame that has since been closed.
The first must stay, and the others must not. The bytes are the same in all three. We first meant to set a file's time after its close, so that a killed run's file would differ, but a killed mount leaves the same gap.
Now the marker's ctime shows the second, and a stamp that says "copied" the third.

## Removing what was examined

We considered renaming the old file aside and comparing it there, which needs no help from the servers. But a crash then leaves a user's file under a name that the next run removes.
Telling the mount what to expect before an ordinary `unlink` would keep the kernel's checks, and needs state that `remount` must carry. So the mount makes the change itself, as it did for a page of `purge`.

A shard refuses a file that has a writer's mark, and a mark goes a moment after the close. So the mount tries again for 5 s. The tests use that wait to force the race.

## Cost

3,000 files of 4 KB in 111 directories, a whole cluster and the command on four cores of a busy machine. Three runs of each in turn, in seconds:

| | Before | After |
|---|---|---|
| Import | 6.1, 5.8, 5.8 | 6.0, 5.9, 6.2 |
| Again, with nothing to do | 0.64, 0.63, 0.70 | 0.67, 0.64, 0.69 |
| Dry run | 1.5, 1.3, 1.5 | 0.48, 0.45, 0.47 |
| Replace all | 10.2, 9.6, 10.6 | 9.4, 9.7, 10.8 |
| Purge | 1.2, 1.2, 1.4 | 1.1, 1.6, 1.3 |
| Replace one file | 0.063, 0.041, 0.046 | 0.043, 0.046, 0.059 |

The dry run gained because it now has the walk's workers. These runs came before the rules were given early, which reads each directory's attributes once more.

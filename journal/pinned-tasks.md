# Pinned tasks

With a virtual machine's defaults a warm task took 10.6 s, since a machine that may have been paused must ask in every call, unless what it reads cannot change.
`realmfs pin` therefore shows a task snapshots at the usual paths. [Hidden snapshots](hidden-snapshots.md) have their own entry.

## What the binds rest on

A trial of 25 lines covered the mount with a tmpfs and bound each snapshot into it. It had three faults.

1. Every unnamed path gave ENOENT, so a plug-in on a search path was missed in silence.
2. A snapshot inside a live directory rested on a live name. When another client replaces that name the kernel drops the bind, and the task reads live files.
3. A live directory inside a snapshot rested below `DIR/.snap`, which is live too, so a publish by renaming took the task's output away.

| Option | |
|---|---|
| Bind each unnamed neighbour, live | A listing and a bind for each of thousands of shots, at every start. A link out of a pinned tree goes live in silence. |
| Pin the whole mount for the rest | The root always changes, so each task would take a snapshot of everything. |
| One made-up tree for each different command line, with no inner binds | The simplest. But the kernel's names are by node, so one changed asset would make the software's names cold too. |
| **Made-up directories only above the named ones, and a shared node for each pinned directory** | Chosen; the others were not built. |

The mount makes these up, so no client can change them, and it sees what is refused and tells the user. The error is EACCES because programs that
search paths go on after it. A working directory that another client moved lost its `..` under such a directory, as a second reader found:
the mount moved the kernel's name to the new parent outside the task's bind. It now stays inside.

One bind still rests on a live name: the cover of a container's own bind of a subdirectory, which a user namespace may not unmount.
`realmfs pin` watches its table of mounts and kills the task if a bind goes.

## Whose a lost write is

A caller in a container has no process id at the mount, and write-backs have none anywhere. So the client counts losses, and a task fails if the count rose while it ran.
At first that went for rollbacks too. Under the checker's load, 4 unrelated tasks failed in 110 s. A rollback's loss now counts only against the tasks
in whose live directories the kernel has found the file. The same test could narrow a fence's losses, and let the mount carry on once all the tasks concerned have been told.

## The start

`realmfs pin JOB --live JOB/renders -- true`, warm, without leases, on a quiet virtual machine with 32 cores. Medians of 100 alternating runs in ms, in two series.
`true` takes 1.4 ms there, and `realmfs version` 11.9.

| Each on top of the last | Root | An ordinary user |
|---|--:|--:|
| The first version | 30.5, 30.2 | 44.3, 44.6 |
| Builds no other command, and does not catch and release two signals first | 24.6, 24.8 | 38.5, 38.8 |
| Catches its signals while the mount prepares; each costs the runtime a thread's wake-up | 23.2, 23.0 | 37.1, 37.0 |
| The user's helper runs from `init`, after 5 ms of the program's 11 | 22.9, 22.7 | 33.0, 33.0 |

`GOMAXPROCS=1` gained nothing. The aim was a few ms, and it is missed. Half of what is left is the start of any `realmfs` command, whose profile is flat:
no package's initialisation takes over 1 ms. Only a small program of its own would avoid that. The rest is six walks of live paths, one call to the timeline, and the namespace.

## A task

`SYSTEMS="disk moosefs pinned" scripts/compare DIR tasks` on that machine, in ms, with every run:

| | Local disk | MooseFS | Pinned | With `realmfs pin` and the task's own start |
|---|--:|--:|--:|--:|
| First | 15.5, 13.8, 15.9 | 576, 474, 510 | 190, 202, 180 | 246, 256, 232 |
| Second | 9.8, 9.8, 10.3 | 385, 426, 370 | 43, 46, 49 | 83, 84, 89 |
| Third | 15.1, 11.3, 13.9 | 362, 380, 400 | 39, 43, 42 | 76, 82, 141 |

A first task takes 0.37 of MooseFS's time, where the aim was 0.25. A third takes 3.1 times the disk's and a second 4.7, where the aim was 2.5.
The pinned task is a new process each time, and the others are not.

A warm task makes 568 requests, of which 520 are the opens and releases of its 260 files. FUSE can do without those only for a whole connection, so
serving snapshots on a second connection is the next thing to try. Its reads make no call to a server. Its save and its start make 38, of which 30 are renewals for live paths.

Real programs have not been timed on a quiet machine: three rounds of `PINNED=1 scripts/real-programs` did not end in the four minutes that they were given.
One round on a busy machine gave right outputs, and warm times of 1.55 times the disk's for Blender, 1.09 for oiiotool and 2.63 for Python.

# A change says what it expects to find

## The problem

A removal or a rename went by names, though somebody had checked an inode: the kernel, `purge` or `sync`. Another client could give the name to something else in between.
Testers found that [a working directory was killed](fixed/bug-mount-raced-rmdir-empties-a-working-directory.md), that [`..` led astray](fixed/bug-mount-raced-rename-misleads-dotdot.md), and that a purge removed a new frame.
The mount also took the latest answer for a name, to anybody, for what the kernel had locked, and so [split an append](fixed/bug-mount-rotated-log-splits-an-append.md).

## The rule at the shard

From level 5 on, `Remove` and `Rename` can carry a `pb.Expected` for each name. Anything else gets `wire.Unexpected`, and changes nothing.

| What is expected | Who checks it | What keeps it true across shards, from the prepare to the decision |
|---|---|---|
| An inode, nothing, or anything but a directory | The plan | The lock on the name, as before |
| Contents with no writer, and a ctime | The inode's shard | A new writer, and a change of attributes, wait for the decision |
| That the name lies below a directory, which may have to keep its own name | The name's shard | Nothing can. The timeline checks it again as it decides. |

A holder of the write lease that has only read counts as a writer, since it may write without asking. A descriptor that is open but has yet to write does not count: the shard's log knows nothing of it.

At level 4 an old replica would ignore the field, and the replicas would part. So the client then checks the same things with fresh reads, and sends the plain step.
That costs a lookup for each name, and leaves the old race, though narrower, until the level is raised. Refusing instead would have stopped every `rm` during an upgrade.

## The rule in the mount

The mount remembers the answers to each thread's last two lookups (`internal/mount/told_names.go`). Those are the nodes that the kernel has checked and locked, and the inodes that the shard must find.
On a refusal the kernel gets ESTALE and starts the call again, which it does only once.

| For a second race in one call | Verdict |
|---|---|
| Always fail | Right, but three mounts that keep saving one file by rename would fail all the time. Before, none did. |
| Go by the name | The old bugs. |
| Give the second walk a node that nobody else uses, for the kernel to mark as dead | It ends the error, but a lookup does not say whether it is of a last name. Given to any other, such a node unmounts volumes in silence. Not built. |
| Fail if the kernel holds any directory | Built first. Four mounts that make and remove one scratch directory got ESTALE within seconds. |
| Fail if it would move a directory, or kill one that lives on | Built next. A tester's three machines [published a directory by rename](fixed/bug-mount3-publishing-a-directory-gives-estale.md), and one round in ten failed. |
| **Fail only if it would kill an empty directory that lives on** | Chosen (`internal/mount/raced_changes.go`). |

| What the kernel holds in a last try | What the mount does |
|---|---|
| A file | Goes by the name. The kernel's mistake ends with the next lookup, but for one false inotify event. |
| A directory that is to be moved | Moves whatever has the name, if the caller may. The table mirrors the kernel, so a guide puts `..` right. |
| A victim that has been removed since | Goes by the name. |
| A victim that has entries | Answers ENOTEMPTY, wherever it is by now. That is untrue only if it was empty for as long as it had the name. |
| An empty victim | Expects that one. Its mark of death would never end. |

A target that was free is never expected, in either try: the kernel holds nothing there. A task always names the very directory that it moves, and a task of a take the very file, since they answer for those.
A thread that the mount has forgotten, after a remount or among 4,096 others, starts its call again. In a last try the table's latest answer stands in.

This replaced two guesses: the last thread to be told of each name, which served the sticky bit, and every directory's list of former names, from which the mount worked out which nodes might be dead.

## Costs

On a busy machine, two alternating runs of 500 calls each gave these medians, which do not differ beyond the noise.

| ms | ebf2288e | With the fix |
|---|--:|--:|
| `rename` | 2.97, 3.07 | 2.89, 3.32 |
| `unlink` | 2.47, 2.43 | 2.30, 2.57 |
| `stat` | 0.87, 0.95 | 0.88, 0.99 |

No round trip is added. Each lookup writes one entry of a map, where it took the table's lock once or twice. A call that loses a race takes a second walk and a second commit.
The removal or replacement of an empty directory gives ESTALE if it loses two races, and the second has moved that directory away. So does a task's move of a directory that loses two.

## The test

`TestRandomRacesOfNamesAndWrites` plays 40 seeds on three mounts. On ebf2288e, one run's judge found these:

| Fault | Complaints |
|---|--:|
| A bind was unmounted | 16 |
| A working directory was dead | 9 |
| `..` was wrong | 4 |
| A truncation fell within a write | 4 |
| An append was split | 3 |
| A change waited for a paused mount | 3 |

It also caught a new bug in another fix: a truncation that had waited for a write's end was logged after the lease had gone, which fenced the mount (`TestATruncationThatEndsARecalledWriteTakesTheLeaseAgain`).

Its first form found no wrong `..`: later moves had a guide put the directory right, and a `chmod` in every round slowed all else until few calls met. So most rounds now have two moves, and a third of them the `chmod`.

## What is left

- **A revalidation that crosses this mount's own rename of the directory.** The kernel asks for the old name, hears that it has gone, and drops the dentry that the rename is about to move, with all that is mounted below it.
  Only ENOMEM and EINTR keep a dentry, and both reach the program. The old node would keep it too, but the request does not say whether it is a revalidation, and given to a fresh lookup that node would undo the rename in the kernel.
  Giving it only until the rename is answered would narrow the race, not end it, and would show a name that other mounts know to have gone. This is from reading only: 4,400 renames beside up to eight such programs unmounted nothing on Linux 7.3, and we do not know why. Another mount's rename does unmount all below the directory, at the next use of the old name.
- The deletion of a snapshot by `rmdir` still goes by its name.

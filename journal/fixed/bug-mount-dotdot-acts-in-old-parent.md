# After another mount has moved the working directory, ../ reads, writes and deletes in the old parent

**State** Fixed.

**Kind** Wrong answer. The wrong file can be deleted.

**Promise** "Every call by path sees the latest close, rename and rollback, at every step of the path" (docs/semantics.md). The same page admits the old `..` further down.

**Breaks** S7, S18, S46.

**Needs** No fault. A shell or a job stays in a shot's directory while somebody moves the shot from another machine. That is ordinary. It lasts for as long as the process stays there.

**Seen** Every time. `cat ../notes` read the old parent's file, `../frame` was saved there, and `rm ../notes` deleted it. A legal rename was refused. If the same mount moves the directory, all is right.

What is left showed in `realmfs torture --wide`, on mounts that were busy with renames. In seed 950011, at c29e231, opening `../notes` in the container took 32 s while servers failed, and then gave ESTALE:
the mount twice gave up the move. In seed 950012, at 4f121d2, it took 5.1 s on root's mount during a rolling restart. Such calls often took over a second there. None read the wrong file.

**Cause** The kernel follows `..` by its own dentry. The mount gives a directory a new node for each name (internal/mount/table.go:137), so not even a lookup of the new name moves that dentry. (Line numbers are those of 34e1abb.)

**Fix** The kernel checks a directory's mode before it follows `..`, and now has to ask each time, since live directories' attributes get a timeout of 0. If the directory has another parent than the kernel knows, the answer waits
while a thread of the mount walks to the new place in [its private copy](../private-copy.md). That lookup alone gets the old node, so the kernel moves its dentry (`internal/mount/moved.go`). If another node has the name by then, the old one goes beside it under a name that is
removed at once. `..` is right for both, and `getcwd` in the old one gives ENOENT. Where the move cannot be made, or the directory has left a mount's subtrees, a call that climbs gets ESTALE (`internal/mount/climb.go`).

The first version failed every call for which the move could not be made. The kernel only tries for the mount's lock on renames, so `TestMounts/random_calls` got ESTALE for paths without any `..`. It also asks while the caller itself
holds that lock, and the request is the same. A guide that calls `rename` would wait its turn, but then for the very caller that waits for it.

The second version had root's mount read the caller's memory for a `..`, and walked by `/bin/sh`. Both are gone. Now any call goes on after ten tries. If its thread's next request is about the former parent, that gets ESTALE,
and the kernel starts the call again. The mount then knows that it climbs, tries a hundred times, and waits out a stall. Without a read lease, each directory on a path is asked for at its shard.
Skipping that just after the thread's own lookup was written and dropped: an open with `O_PATH` ends with a lookup, so the next call could pass for the same one.

What was left then:

- `getcwd` sends no request, so it gives the old path until a path has led through the moved directory, and the old name after a rename within one parent. No answer can mend that.
- If the move cannot be made, a `..` that ends a call which asks nothing more, such as an open with `O_PATH`, gives the old parent.
- A mount that cannot see its callers cannot tell whose request is next. If the move cannot be made there, every path from the directory gives ESTALE, and so does `fstat` of a removed directory under a credential with subtrees.
- A directory that was moved and then removed, with no call in it between, keeps its old parent. The shard has forgotten the new one, and `fstat` must succeed there.
- The kernel's check for loops can still refuse a legal rename, if the moved directory is above the one where the path starts.

**Test** `TestDirectoriesThatAnotherMountHasMoved` and `TestAParentThatCannotBeReachedGivesAnError` in `internal/lab/e2e/mounts/moved_test.go`, which fail without the fix, and `TestMounts/container`. The original reproducer passes unchanged.
`TestAMoveIsFollowedOnAMountThatHasBeenCovered` needs the private copy. The last section has the later tests.

**Cost** Each directory on a path takes a second request of the kernel. Without a read lease, that asks a shard.
`stat` of a path through three directories took 114 µs in place of 75 with leases, and 6.7 ms in place of 4.2 without (5.2 ms by reading the caller's memory), on a busy machine.
A mount that cannot see its callers may give ESTALE for any relative path in a moved directory, while renames keep it busy.

**Attack** This is about the second version. A second reader found four new bugs. Each is fixed, with a test that fails without that:

- Where the move could not be made, a thread that had met any symbolic link got ESTALE for paths without `..`, and by the code so did every caller of a user's mount (`TestOnlyCallsThatClimbFailInADirectoryThatCannotBeFollowed`).
- On a mount with subtrees, `fstat` of a directory that another had removed gave ESTALE (`TestARemovedDirectoryOnALimitedMountIsStaleOnlyForCallsThatClimb`).
- An unused argument that pointed into a stalled mapping hung the call, since the mount read it as a path. It now waits 100 ms at most (`TestACallWaitsForNoMemoryThatItDoesNotUse`).
- Any user could have root's mount keep any number of shells. There are now 32 at most (`TestFewShellsFollowDirectoriesAtOnce`).

Two more were found by reading. A symbolic link that replaced a directory on the way could lead the shell anywhere, and is now refused to it (`TestNoShellFollowsALinkThatHasReplacedADirectory`).
A call without `..` could wait for the shards of its new ancestors, and now does for 2 s at most (`TestACallThatDoesNotClimbNeedsNoShardOfTheNewParent`). Each test fails without its fix.

`cat`, `du`, `find`, `cp` and `rm -r` ran without an error in a shot that another mount kept moving: on a plain mount, through a bind mount and in a pid namespace, also beside three streams of renames. `rsync` failed, since it goes by `getcwd`.
A user's mount, and one without `/bin/sh`, were not run. The alias can show to a `getcwd` in the moment before it is removed.

## The guide queues for its locks

`realmfs torture --site --wide` (seed 547550949) gave ESTALE after 16 s. The record showed that mount's renames between directories waiting for each other for up to 10 s, without a gap.
`__d_unalias` only tries for the rename mutex and for the former parent's lock, so a hundred guides failed. Six threads that rename, or that make directories in the former parent, do the same with no fault.

| Option | Verdict |
|---|---|
| Try for as long as renames are answered | No error, but no end either while the queue lasts. Not built. |
| Drain the queue, by holding new calls back | The mount sees a rename only once that has the mutex, and cannot tell whether an earlier request holds a lock. Not built. |
| Answer the climber's lookups from the true parent | Wrong for `chdir("..")`, and impossible for hidden callers. Not built. |
| The guide renames the directory, and the mount says yes without asking anybody | Chosen, after three failed lookups (`internal/mount/moved_queue.go`). The call takes as long as one rename does there. |

That had been rejected above, since the caller may hold the lock. The deadlock is real, but can be seen: no other rename gets its turn. So the caller waits while renames pass, and gives up after 2 s without one, as before.
Watchers of the two parents get an inotify event for the alias. A user's mount needs the right to write to all three directories, and the former parent must still exist. Otherwise only the lookups are left.

The new test found a worse case, which the list above had taken for exotic. `mv frame ..` and `cp` open their target with `O_PATH`, and on a busy mount that gave **the old parent, with no error**.
Such an open now counts as climbing, and gets ESTALE if the move cannot be made. A call that the mount cannot trace waits for the move as long as a climber does.

A change by way of a directory that another client has removed now gets ENOENT. Refusing every `..` there, as NFS does, would stop `find` and `du` beside a deletion, so calls that only look still get the last parent that the mount knew.
Keeping each removed directory's last parent at the shard would take room for ever.

**Test** `TestAMoveIsFollowedThroughAQueueOfChanges` failed in three of its four cases without this, twice with ESTALE and once with the old parent. `TestNothingIsChangedByWayOfADirectoryThatWasMovedAndRemoved` failed too.

**Why the rest is a limit** `getcwd` reads the kernel's dentries and calls no file system, and the kernel does not say which directories are somebody's. "getcwd follows after any use of the directory" pins what is safe.
If the move cannot be made, as on a mount that cannot reach itself, ESTALE is the safe answer. An `fstat`, a change and an open with `O_PATH` send the same request, so a caller that cannot be traced is not refused in the last two cases above.

**What failed** We gave ESTALE to the lookup that follows such a `..`. An independent tester of the fix (a model) found that the kernel only drops a name that it knows, and looks it up again.
So the read went through all the same, and other programs' open files said "(deleted)". It was undone.

## Reads above a removed directory

We then gave ESTALE to the same call's request about the former parent. An independent tester of the fix (a model) found that `stat ../n`, `ls -l ..` and `cd -P ..` failed after a plain removal too,
where ext4 and the last release succeed. So that was undone as well. Only a shard that remembers a removed directory's last parent could tell the two apart.

A mount in a container [asks the host's procfs](../asking-about-hidden-callers.md), and refuses a call that is a change or may be one. Without any procfs, `fstat` sends the same request, and all pass.

## How it ended

The kernel cannot be brought to follow a directory that no longer exists, so the case becomes an error. The shard remembers the last parents of its latest 32,768 removed directories (`shard/last_parents.go`).
If it confirms the kernel's parent, `..` works as on ext4. Otherwise a call that climbs gets ESTALE. The changes in containers ended with [their mode](../one-way-to-see-callers.md).

| Option | Verdict |
|---|---|
| Keep the parent while a session has the directory pinned | A working directory sends no open, so no session pins it. |
| Store the parent of every removed directory that had ever moved | Exact, but it takes room for ever, and a new format. |
| Remember in memory, and refuse when in doubt | Chosen. Every member applies the removal, so a new leader knows it too. |

**Cost** A call in a directory that another mount has removed takes one more round trip. After the shard's members have restarted, and before level 4, `..` gives ESTALE there even after a plain removal, as on NFS.

**Test** `TestNoReadActsInTheFormerParentOfARemovedDirectory` fails without it. `TestTheParentOfARemovedDirectoryCanBeRead` has the plain removal, and `TestOnlyTheLatestRemovalsAreRemembered` the bound.

# A mount without a trusted clock took two system calls for one

**State** Fixed.

**Kind** Wrong answers.

**Seen** [By reading](../reading-the-new-mount.md), and then in every run of a direct case. `stat("file/")` gives ENOTDIR, another mount changes the file's mode,
and `stat("/proc/self/fd/3")` with the same buffers gives the old mode. So it does for a directory, if the first call has crossed into a mount on it.

**Cause** [The steps of one call share a round trip](../one-round-trip.md). A request for attributes counted as part of the call that had just looked the node up, if procfs showed the same registers.
But the first call had ended at that lookup, and the second reached the node without one.

**Options**

| | Why not, or what it costs |
|---|---|
| Ask at every step. | Exact, but four to five times the round trips. |
| Compare the paths too. | Reading a caller's memory can wait for a page of this very mount. |
| Count the thread's system calls. | Only a tracepoint can, which slows the whole machine. |
| **For a file, ask again if anybody may hold its node.** | Exact. A node is held only after an open, or a lookup by another kind of call. A file that has been opened before takes a second round trip, and `ls -l` does not. |
| The same for a directory. | One `open(O_PATH)` would mark every directory on its way for good. |
| Read the caller's table of mounts in each call. | 80 to 110 µs for 31 mounts, on a busy machine. |
| **Keep that table open for 0.25 s, and poll it for changes.** | Two `readlink` for a call and a `poll` for a step. A directory with a mount point's name is asked about again. The open table keeps its namespace alive, hence the short time. |

**Test** `TestAStatWithoutClocksThatEndsAtItsLookupIsNotContinued`, whose three cases fail without the fix.

**Cost** A warm task now makes 3,850 calls to servers, where an earlier build made 3,310. Other changes came between the two, and this one was not timed alone.

**Second fix** Two ends at a directory stay unseen: a `stat` that a security module refuses, and one that crosses a mount which is not in the caller's own table, as by `/proc/PID/root`.
An independent reviewer (a model) proposed to look at the next call's start instead. The mount now asks again at a directory that has the name of the call's descriptor or working directory, of the thread's root, or of a bind mount's source.
That costs a `readlink` for each step. `TestACallThatStartsWhereTheLastHasEndedIsNotTakenForIt` fails without it.

**What was left** A path such as `/proc/self/fd/3` reaches the directory by none of those. After such an end, within a second and with the same registers, it is as old as the last call.
`TestAStatThatEndsInAnotherNamespacesMountIsNotContinued` shows it, and is marked. Comparing the paths would still miss a link that has changed in between. Only asking at every step is exact, and that has not been done.

## The third fix

Both fixes listed the ways in which a call can end early, or begin late, and each list had a gap. The mount now asks for a proof instead (`caller/entry.go`). It reads the start of the present call's path,
and follows that through the local directories and ordinary symbolic links. If that enters the mount at another live directory, the kernel has asked about that directory in this very call. So the lookup, which came later, is this call's too.
Any other path begins a new walk at each step. The tables of mounts, and the count of lookups that may hold a file, are deleted.

| Option | Verdict |
|---|---|
| Ask at every step | Exact, with four times the calls to servers |
| Mark the directories that anybody may hold | One `chdir` or listing marks them for good, which comes to the same. |
| Compare the path with the mount points in the caller's table | A symbolic link to the mount point, which studios often have, would lose the gain. |
| Follow the path to the mount | Chosen. We had rejected reading a caller's memory, since that can wait. But the kernel has just read the same bytes, so only a process whose memory is locked waits, as it would at its next `mmap`. |

The proof takes the path as it is at the look. It would fail for a program that rewrites that argument, or redirects its start from a link of procfs to an ordinary name, in the middle of the call.

**Cost** None that we could measure. For a `stat` through five directories, on a busy machine, the mount took 1,400 to 1,610 µs of processor time, against 1,480 to 2,010 before (three runs each).
A first version looked from another goroutine, with a limit of 100 ms, and took 1,900 to 2,430. A path that reaches the mount by `..` or through procfs now asks at every step.

**Test** `TestAStatThatEndsInAnotherNamespacesMountIsNotContinued` fails without it. `TestACallWithoutClocksAsksEachShardOnce` also goes by a link and by a descriptor. `TestAPathEntersADeviceOnlyByOrdinaryNames`.

**Second reader** A model saw the remainder: with the mount paused, a link was turned from `/proc/self/fd/N` to the directory's path, and `stat` gave the mode from before a finished `chmod`.
Asking at every step ends it, and that is a wait. So it is no limit. `TestAStatIsNotContinuedThroughALinkThatChangesMeanwhile` shows it.

**What could follow** The proof lacks the fact that the path was the same when the kernel followed it. None of these has been tried.

| Option | Verdict |
|---|---|
| Ask at every step if the path has a link | It loses the gain behind a link to the mount point. And a rename of a directory above the link has the same effect as turning it. |
| Trust only names whose `ctime` is older than the last lookup | It relies on other file systems' clocks, and misses a mount that is made during the call. |
| Follow the path at the lookup too, and continue only if its text, and each name's inode, `ctime` and mount are the same | It would end the marked test's case. But it doubles the looks, and misses a name that is turned and turned back within one tick of `ctime`. |
| Ask at every step | Exact, and it deletes `caller/entry.go`. It takes four times the calls to servers. |

## How it ended

The mount asks at every step, unless [the kernel's count of the thread's system calls](../counting-system-calls.md) is unchanged. It reads no path, and `caller/entry.go` is deleted.

Two other requests had continued a walk on as little: the check that follows a create, by its registers, and an open, which the kernel sends for fanotify without a check before it.
Both now need the count too. Those two are by reading, and have no test.

**Test** `TestAStatIsNotContinuedThroughALinkThatChangesMeanwhile`, now unmarked, and `TestAMountThatCountsNoCallsAsksAtEveryStep`.

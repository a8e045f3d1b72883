# A mount without a trusted clock took two system calls for one

**State** Partly fixed: not for a call that a link of procfs leads to where the last one has ended.

**Kind** Wrong answers.

**Seen** [By reading](reading-the-new-mount.md), and then in every run of a direct case. `stat("file/")` gives ENOTDIR, another mount changes the file's mode,
and `stat("/proc/self/fd/3")` with the same buffers gives the old mode. So it does for a directory, if the first call has crossed into a mount on it.

**Cause** [The steps of one call share a round trip](one-round-trip.md). A request for attributes counted as part of the call that had just looked the node up, if procfs showed the same registers.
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

**What is left** A path such as `/proc/self/fd/3` reaches the directory by none of those. After such an end, within a second and with the same registers, it is as old as the last call.
`TestAStatThatEndsInAnotherNamespacesMountIsNotContinued` shows it, and is marked. Comparing the paths would still miss a link that has changed in between. Only asking at every step is exact, and that has not been done.

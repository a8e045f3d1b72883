# A mount without a trusted clock took two system calls for one

**State** Partly fixed.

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

**What is left** The kernel does not say where a call begins, and two ends at a directory stay unseen: a `stat` that a security module refuses, and one that crosses a mount which
is not in the caller's own table, as by `/proc/PID/root`. The thread's next call can be as old as that one, if it comes within a second, has the same registers and starts in that very directory.
`TestAStatThatEndsInAnotherNamespacesMountIsNotContinued` is expected to fail. Only the first option above is known to end it.

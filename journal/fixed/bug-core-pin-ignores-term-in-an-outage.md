# While the metas are away, SIGTERM does not end a `realmfs pin` that is starting

**State** Fixed.

**Found by** An independent tester of the core, by a recorded check (a model). Line numbers are those of ced2b657.

A render manager cancels a task during an outage. `realmfs pin` has not started its command yet, and stays in state D until the servers are back or it gets KILL. `ls` ends in 0.3 s.

**Kind** Hang.

**Promise** S19, and N7: docs/pin.md has signals sent to `realmfs pin`. supervise.go:39 says that these signals "still end this one, as during a wait for the cluster".

**Needs** Metas that are down or cut off, and one SIGTERM. By reading, HUP and Ctrl-C are the same. This is not `task-killed-in-an-outage-leaves-mount-stuck`, which is after the command has run.

**Seen** 2 of 2 runs, and 5 of 5 by hand, one of them with read leases. The control, with `ls`, is right.

**Cause** internal/pin/pin.go:41 (`newLayout`) opens the directories on the main thread. The kernel picks that thread for the signal, and wakes no other. Go has a handler for TERM, so to the mount it is no killing signal,
and the call goes on waiting. The handler, which would end the process, cannot run until the call returns.

**Fix** Every `realmfs` command runs off the first thread, which only waits, and so can always run a handler (cmd/realmfs/main.go).

**Test** `TestHowAPinnedTaskEnds/term`.

**Cost** One more thread.

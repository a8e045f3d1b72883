# In a container, a killed caller stays until the servers are back

**State** Fixed.

**Kind** Hang, for as long as an outage lasts. No answer is wrong.

**Promise** "A signal that kills the caller ends the wait within a second" (docs/semantics.md). The same paragraph admits this.

**Needs** A mount in its own pid namespace, and an outage.

**Seen** Every time: `mkdir` was in state D 8 s after SIGKILL. On an ordinary mount it ended.

**Cause** The kernel names such callers 0 and reports every signal alike, so `isDying` cannot work (internal/mount/dying.go:37, :64). (Line numbers are those of 34e1abb.)

**Without the host's procfs** no fix is possible without wrong answers, as far as we can see. This is reasoned from the kernel's code, and nothing was built.

Once the mount has read a request, only an answer frees its caller. A killed caller and one with a harmless signal show the mount just the same: a request from thread 0, and one INTERRUPT. The kernel sends nothing more when a fatal
signal follows. So whatever frees the first is also given to the second, for whom any error is [a wrong answer](bug-mount-container-fsync-eintr.md), and success is a lie. There are two ways round, and neither works:

- ESTALE makes the kernel repeat a call by path, but only once, and no call on a descriptor. The mount cannot tell the repeat from another's first try, since all are thread 0, so living callers would get ESTALE.
- The kernel frees a killed caller whose request has not been read yet. But requests are read in order, so leaving one unread stops all the others, also those that need no absent server.

**Test** `TestAKilledUntracedCallerEndsOnceTheServersAreBack` and `TestASignalEndsNoStalledUntracedSave` pin the safe behaviour.

**Attack** A second reader found no way round either. `FUSE_NOTIFY_RESEND` makes a request unread again, but a caller that has been killed by then is already in the wait that nothing but an answer ends. That too is reasoned, and was not run.

**With `--host-proc`** that argument does not hold. `TestAKilledUnseenCallerEndsDuringAnOutage` is marked.

**A failed attempt** (0c9d2e17) ended an interrupted request, or a FLUSH, once all waiting threads with its ids were dying. Its tester (a model) gave a living program EINTR: `access` sends the real ids, and overlayfs its mounter's,
so the true caller was no suspect. A killed writer also still stayed 0.6 s for each file. It was undone. The next attempt should suspect every thread that waits in FUSE with a signal pending, whatever its ids.

## How it ended

A mount now [refuses callers outside its pid namespace](../one-way-to-see-callers.md), so the modes above are gone. The mount sees every caller's pending signals.

**Test** `TestAKilledProgramInAContainerEndsDuringAnOutage`. `TestMounts/unseen-callers` has the refusal.

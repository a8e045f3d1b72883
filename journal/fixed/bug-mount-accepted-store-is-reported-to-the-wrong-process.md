# A store that had been written back before a fence was lost in silence if another process that maps the file had an error

**State** Fixed.

**Seen** Two processes mapped one file. One stored and unmapped it, and the fence came before that page was committed. The other had EIO from `fsync`,
the first exited, and the mount went on taking changes.

**Cause** [An earlier fix](bug-mount-lost-store-is-reported-to-the-wrong-process.md) covered write-backs that are refused. One that was accepted, and then dropped with
its session, was still held only against the handle that the kernel had picked for it.

**Fix** That loss too is held against every handle of the file that could be mapped (`abandonLocked` in `client/session.go`).

**Test** `TestAWriteBackThatIsLostWithItsSessionMustBeHeardOfByEachProcess` in `client/holdups_test.go`, which fails without the fix.
The case above was run once on a real mount without the fix and once with it. It is not kept, since it hangs if the kernel has to read the page while the stores are paused.

**Cost** As for the earlier fix: a process that has the file open for reading and writing must have an error too, though it has stored nothing.

**Attack** It was found by attacking that fix. A second reader read it for ways to stay stuck. Each handle that it holds up is fenced, so each can get the error that frees it.
The cost is new, though: if such a process is killed or exits untold, the mount needs a reset, where the carrier's error used to free it. That was not tested.
[A later program with the same process id](bug-mount-lost-store-is-reported-by-process-id.md) can free it too early.

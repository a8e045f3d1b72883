# On a container's mount, a task that only read fails for another's write

**State** Fixed.

**Found by** An independent tester of a fix (a model).

**Seen** The task had read a file that another program then wrote, and its live directory was moved. ced2b657 let it pass.

**Cause** Every task that had looked a file up counted as the author of a hidden write.

**Fix** An open counts only once it is not sent back, and its second walk shows whose it is. If several may still be the author, the mount asks the host's procfs whether the caller has the task's views among its mounts.

**Cost** A search of the host's threads for each such change: 20 appends took 3 s on a busy machine. Beside a stalled call of the same user, the true author waits 2 s, once for each live directory.

**What failed** One question about all the tasks together. Any stalled call on the machine left it open, and all were blamed.

**What was left** Without the host's procfs, or if the reader has a stalled call or the writer is in a chroot, nothing tells its lookup from the one that began the change. The task then fails, which is the safe side.
Sending every open of two tasks back was not tried: two that race could both use up their second walks.

## How it ended

A mount now [refuses callers outside its pid namespace](../one-way-to-see-callers.md), so the modes above are gone. A change belongs to the task of its thread.

**Test** `TestOnlyTheWriterOfAFileFailsWhenItsLiveDirectoryIsReplaced`. `TestMounts/unseen-callers` has the refusal.

# A mirror overwrites what is saved at its destination during a transfer, or after one was interrupted

**State** Open.

**Found by** An independent tester of the known limits (a model). Line numbers are those of ced2b657.


**Kind** Lost data.

**Promise** M1, M3 and B14.

**Needs** Somebody who writes at the destination, against the manual's advice. After a mirror has been killed, that can be hours later.

**Seen** Every time. The next run removes the file, and no snapshot has it. By reading, a write to a file that the transfer does not visit gets into the copies. `sync` has the same gap for a file that it replaces or removes.

**Cause** The marker of a transfer (internal/snapshot/mirror/transfer.go) says that all later changes are the mirror's, and nothing keeps others out.

**Proposed fix** Not built. Reserve the destination, from the marker until the copy is named, so that others get EBUSY. The shards must enforce that, and the mount must tell the mirror from its other callers.

| Weighed, and left | Why |
|---|---|
| Look at each file before it is replaced | It narrows the race, and leaves it. |
| A snapshot before each resumption | It keeps nothing that is saved during a transfer, and a transfer that keeps failing would pile them up. |
| Build the new tree beside the old, and swap them | Snapshots belong to the directory, and a changed file could no longer share its other pieces. |

**Test** `TestReproducers/mirror-overwrites-writes-at-its-destination`, which is expected to fail.

# `sync` lost an edit at its destination if the source renamed its directory

**State** Fixed.

**Found by** An independent tester of the clients (a model).

**Seen** 3 of 3, with no fault and exit status 0. A file was edited at the destination, the source renamed its directory, and the next snapshot was sent with `--delete`. The edit was then in no snapshot.

**Cause** `sync` deletes its `before-sync-` snapshot if it has replaced none of the destination's own changes. It looked only for changes at or below those, and a diff names a moved directory alone.

**Fix** The snapshot also stays if a directory above such a change was moved or removed.

**Test** `TestOthersAtADestination`, "find it there if its directory was renamed". Its twin for a removal passed before the fix too.

**Cost** The snapshot stays in some cases where the change has only moved.

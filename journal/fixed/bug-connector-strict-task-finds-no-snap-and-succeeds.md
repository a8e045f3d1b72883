# A strict task finds no `.snap` in its input, and succeeds without its texture

**State** Fixed.

**Seen** A scene named `assets/.snap/approved/wood.tex`. With `assets` pinned, that was absent in silence.

**Found by** An independent tester of the connectors (a model).

**Cause** A snapshot has no `.snap`, and the kernel kept that answer for good.

**Fix** The kernel keeps no such answer, and the lookup fails a strict task that has pinned the snapshot. realmfs's own commands no longer look for it there. To serve it would have been a feature, and would show snapshots that were taken after the pin.

**Cost** One request for each such lookup.

**Test** `TestCases/strict`, in `internal/lab/e2e/takes`.

# A task pins what is left of a version that a publish has just replaced

**State** Fixed.

**Seen** Beside a publish that swaps two directories and removes the old one, a strict task saw some of the old files, and exited with 0. So did takes.

**Found by** An independent tester of the connectors (a model).

**Cause** `pin` opened the directory, and pinned that inode a round trip later.

**Fix** Once it is pinned, the path as it was given is walked again, with its links. If that leads elsewhere, the start is repeated, up to 20 times. A pin that the mount has held since before the open needs no check, since it is shared only while nothing changes. We first meant the timeline to check the places in the pin's own round trip. But it knows no links, and a check beside the pin may come before it.

**Cost** One more round trip for a task whose pin is new to its mount, and for each input of `take begin`. A warm task makes no more calls.

**Test** `TestCases/half-published`, in `internal/lab/e2e/takes`. A stopped mount holds the start between the open and the pin.

# The pruner could take a pinned task's binds away, once a live directory above them was removed

**State** Fixed.

**Kind** Hangs and crashes.

**Seen** By reading, after [the same had been fixed](../checking-the-promises.md) for made-up directories.

**Cause** A directory of a task's view that has a live backing carries that backing's identity. The pruner has the kernel drop the names of what no longer exists,
and the kernel then drops all mounts below such a name. It spared only the identity of what has no backing. It picks only nodes without children in the table, which makes the case rare.

**Fix** It spares the name of every node that has a view. The kernel may still prune such a node when nothing uses it.

**Test** `TestPruningSparesTheNamesOfViews` asks about a view whose backing is gone. No running task was seen to lose a bind in this way.

**Cost** None.

# After a threaded writer is killed, `remount` is refused

**State** Fixed.

**Found by** An independent tester of [the check's new rule](../accounting-for-every-file.md) (a model).

**Seen** "Calls are still under way", on an idle mount. It came with the marking of killed writers.

**Cause** `Abandon` ended the last write in the client, so the mount sent no marker and kept its run. A FLUSH ends only the run of its own thread.

**Fix** The mount ends the dead writer's run itself, and tells the client.

**Test** `TestRemount`, case "deaths", in internal/lab/e2e/mounts. It cannot choose the thread that closes the files, so it kills six writers with 17 each. The original reproducer passes.

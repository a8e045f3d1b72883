# A hung task that is killed after its retry on the same mount spoils the frame

**State** Fixed.

**Found by** An independent tester of [the check's new rule](../accounting-for-every-file.md) (a model).

**Seen** The whole frame stayed "still being written". It came with the marking of killed writers.

**Cause** Only another session could supersede a writer.

**Fix** The client counts how often it has emptied a file, and a handle that has written nothing since abandons nothing.

**Test** killed-writer.sh in internal/lab/e2e/mounts. The original reproducer passes.

# After a container's volume was renamed, every later task in it failed

**State** Fixed.

**Found by** An independent tester (a model).

**Seen** A show was bound elsewhere under its own name, and another mount renamed it. Each later task got ESTALE in its live directory. ced2b657 was right.

**Cause** The mount found the top of the caller's bind by comparing names. So it climbed past that, and checked a step that the caller never walked.

**Fix** `realmfs pin` says where its mount point ends, in a field that older mounts ignore. A nested task takes the rest of its way from the task around it. An older `realmfs pin` is judged by names as before.

**Test** `TestATaskDependsOnlyOnTheNamesBelowItsVolume`.

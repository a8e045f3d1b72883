# A patch of coded data left three copies in the trash for a week

**State** Fixed.

**Found by** An independent tester of the stores (a model), by reading.

**Seen** In the simulation, 1.2 MB of files that were patched and deleted left 3.6 MB there (V6).

**Cause** Each store decodes the base for the patch. No shard names that copy, and its writer's session had ended, so it looked like a lost save.

**Fix** A store remembers those copies, and drops them.

**Test** `TestACodedFileThatIsPatchedAndDeletedLeavesNoTrash` in `internal/lab/sim`, which fails without the fix.

**Cost** A store that restarts in those seconds still puts its copy in the trash.

# A fenced mapping's store was refused, and later saved through a new mapping

**State** Fixed.

**Seen** A frame that another mount had finished began with the fenced program's bytes.

**Cause** The kernel keeps a refused page as clean, and the next store to it saved the whole page.

**Fix** Whatever the reason for a refusal, those pages are left out of all write-backs until the kernel has read them again, and are dropped as soon as it has its answer.

**Test** `TestARefusedStoreIsNotSavedLater` in `internal/lab/e2e/mounts/stores_test.go`. It fails without the fix. The reproducer says "right".

**Cost** None known.

**Attack** A second reader read the fix and reran the reproducer, which says "right".

# A reader that mapped a growing file got SIGBUS inside the size that fstat gave it

**State** Fixed.

**Seen** About one reader in 2,500.

**Cause** The kernel passes on an answer that crosses another, and does not keep it. A page fault then goes by its older size.

**Fix** A greater size of an open file is [pushed](bug-mount-lock-leaves-old-size.md) before any answer tells it, and after the old last page has been dropped.

**Test** `TestRacesWithTheKernelsCache` ("a file can be mapped as far as fstat says") in `internal/lab/e2e/mounts/races_test.go`. It fails without the fix. The reproducer says "right".

**Cost** That of the push.

**Attack** A second reader read the fix and reran the reproducer, which says "right". Its test also passes on mounts in a pid namespace. A file that shrinks had [a bug of its own](bug-mount-last-page-of-a-shrunk-file-hangs.md).

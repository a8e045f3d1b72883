# `restic forget` kept every backup of `restic-snapshot`

**State** Fixed.

**Found by** an independent tester who worked from public reports of other file systems (a model).

**Seen** `restic forget --keep-last 1` kept three of three.

**Cause** restic thins out each path by itself, and each snapshot has its own.

**Fix** The script backs up through a link whose path depends only on the directory. It finds the earlier snapshot by its tag.

**Options** A steady `--host` needs `--group-by host`, and a user's own `--host` would then drop the backups of another show. A bind mount at the live path needs `CAP_SYS_ADMIN`, and the kernel drops it if that directory is replaced.

**Test** `TestBackingUpWithResticByTheRunbook`.

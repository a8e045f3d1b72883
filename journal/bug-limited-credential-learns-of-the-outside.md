# The audit, the list of clients, a diff and a refused deletion tell a limited credential of the outside

**State** Fixed.

**Kind** Security.

**Seen** In a survey of [every call](../docs/security.md#every-call). With a credential for one shot:

- `realmfs audit` gave the path and the snapshot from which somebody had cloned into the shot, and the old path, snapshots and undo snapshots of a directory that had been moved in.
- `realmfs clients` named the files of every stuck client.
- ChangedInodes gave the old inodes, with a symbolic link's target, from the own snapshot of a directory that had left the shot.
- The refusal to delete a hidden snapshot took 0.5 s if that existed and was being read. Its readers got no promise meanwhile.

**Cause** Deeds were judged by where their directory is now, and a clone's source not at all. The files of stuck clients were not judged. A diff judged only its top directory. A deletion waited for readers before its rights were checked.

**Fix** A deed has its position and a clone's source directory, and each is shown only if it has been inside ever since. A limited supervisor gets the files of its own credential's clients only. A diff judges each old inode.
A deletion outside is turned into one of no directory, which waits for nothing and is refused through the log as before.
What was found and left is in docs/security.md, under small leaks.

**Test** The four in `internal/lab/hostile/outside_past_test.go`. Each fails without the fix.

**Cost** A limited supervisor no longer sees the earlier deeds of a directory that has moved between its subtrees, or more than 32 levels down in one, nor the source of a clone once that is removed. Older deeds have no position, so they hide every source. A limited diff climbs once more for each inode.

**Attack** None yet.

# The audit, the list of clients, a diff and a refused deletion tell a limited credential of the outside

**State** Fixed.

**Kind** Security.

**Seen** In a survey of [every call](../../docs/resource-limits.md#every-call). With a credential for one shot:

- `realmfs audit` gave the path and the snapshot from which somebody had cloned into the shot, and the old path, snapshots and undo snapshots of a directory that had been moved in.
- `realmfs clients` named the files of every stuck client.
- ChangedInodes gave the old inodes, with a symbolic link's target, from the own snapshot of a directory that had left the shot.
- The refusal to delete a hidden snapshot took 0.5 s if that existed and was being read. Its readers got no promise meanwhile.

**Cause** Deeds were judged by where their directory is now, and a clone's source not at all. The files of stuck clients were not judged. A diff judged only its top directory. A deletion waited for readers before its rights were checked.

**Fix** A deed has its position and a clone's source directory, and each is shown only if it has been inside ever since (or, for the deed, [was then](bug-moving-a-directory-hides-its-deeds.md)). A limited supervisor gets the files of its own credential's clients only. A diff judges each old inode.
A deletion outside is turned into one of no directory, which waits for nothing and is refused through the log as before.
What was found and left is in docs/security.md, under small leaks.

**Test** `TestTheAuditNamesNothingOutside` and the three after it in `internal/lab/hostile/outside_past_test.go`. Each fails without the fix.

**Cost** A limited supervisor no longer sees the source of a clone once that is removed, or has moved between its subtrees. Older deeds have no position, so they hide every source. A limited diff climbs once more for each inode.

**Attack** The audit's new rule [let anybody hide a deed](bug-moving-a-directory-hides-its-deeds.md) from a limited supervisor, which is fixed.
In 40 random histories of moves, links and snapshots, 11,817 limited diffs had the same old inodes as unlimited ones. A rollback compares with the server's credential.
Read: a deletion whose directory moves meanwhile, or that is repeated, still has one answer, which was true at some moment of the call.

# A forced recovery loses what only the missing metas held

**State** Open.

**Known issue** Lost data, by several faults: A forced recovery loses what only the missing metas held, and a restore all since its backup.

**Found by** An independent reader (a model), who compared the manual and the journal with the list of known issues.

[The remains of snapshots](fixed/bug-recovery-deletes-what-is-left-of-snapshots.md) has the argument that only one more copy can help. The command says what it will lose.

**Test** None yet.

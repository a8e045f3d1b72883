# A supervisor of one subtree can use up the numbers of rollbacks and clones

**State** Open.

**Kind** Security.

**Seen** By reading the code. A cluster can begin 14.7 million rollbacks and clones in its life, and then gives ENOSPC for ever. At the 500 a second that a budget allows, that would take eight hours. The real rate was not measured. No data is lost, and snapshots can still be copied from.

**Cause** The number of a restore is 24 bits of the numbers of the inodes that it makes, and is never used again.

**Fix** None was built. Keeping the last numbers for credentials without limits would still let one vendor stop all other limited supervisors, and lowers a limit. A real fix gives a restore only as many inode numbers as it needs, which changes
how every shard, and a recovery, tells whose copy an inode is.

**Test** `TestALimitedSupervisorCannotUseUpTheNumbersOfRollbacks` in `internal/timeline` is expected to fail.

**Cost** None.

**Known issue** A hostile supervisor who makes clones for many hours can use up the 14.7 million rollbacks and clones that a cluster has in its life. `realmfs audit` shows that; revoke the credential.

**Attack** None yet.

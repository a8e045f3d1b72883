# Any local user could keep the nodes of a stopped cluster from starting

**State** Fixed.

**Found by** An independent tester of access rights (a model).

**Seen** She opened `data/*/LOCK` for reading, and took a read lock. Each meta and store then exited with "cannot lock".

**Cause** Pebble makes a lock file with mode 666 less the umask, and `realmfs up` makes the nodes' directories with mode 755.

**Fix** A meta or a store runs with umask 077, so all that it makes is private. As it starts, it also closes the two lock files that an earlier release made. Backups had that umask already.

**Not chosen** Closing the data directory. The node has not yet checked that the directory is its own, and `--data /tmp` must be refused without a change.

**What is left** A descriptor that somebody opened before the upgrade can still take the lock, until its process ends.

**Cost** None.

**Test** `TestNoOtherUserCanOpenANodesLocks`.

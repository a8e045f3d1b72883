# A sync removed or replaced a file that was saved just after it had compared it

**State** Fixed.

**Found by** A review of the journal (a model). It was known, and not listed.

**Seen** By reading. The save was in no snapshot, and later writes through an open descriptor were lost too. A rewrite that kept the size and the time, or a `chmod`, was lost at any time after the snapshot.

**Cause** The comparison with the snapshot and the `unlink` or `rename` were two calls, and the comparison went by size and time. Marks and histories were set by name too, and a failed copy was cleaned up by name.

**Fix** The comparison goes by the ctime as well. The removal or replacement goes through the mount, and the shard refuses another inode, other contents, another ctime, a writer, or a directory that has left the destination. The other changes name their inode.

**Cost** A file that is open for writing is reported after 5 s, and not replaced. The command needs a mount of its own release. For a file with several names the ctime counts only until the run changes one of them.

**Test** `TestNothingGoesThatChangesAfterItWasExamined`, and `TestSyncLosesNothingInRealmfs`, "what is changed unseen after the snapshot stays".

# A directory that a rollback took away listed as empty

**State** Fixed.

**Promise** S35: every listing sees the state before a rollback or the state after.

**Seen** A program opens a directory, a rollback removes or replaces it, and the program then reads it. It got no names and no error, though the path had names in both states. Level 3 does the same.
We first took this for the answer of any removed directory. The second reader disagreed: one that `rmdir` removes has been empty, and this one never was.

**Cause** The shard keeps the emptied directory for 2 s and lists it. After that the mount gave ENOENT, which the C library takes for the end of the listing.

**Fix** The client refuses the page of a directory that a rollback has unlinked, and the mount gives ESTALE for any directory that is gone. The mount had done so already in three special cases.
The first half alone, which was the first proposal, is right for only 2 s.

**Cost** `ls` in a working directory that another mount has removed says "Stale file handle", as on NFS.

**Test** `TestMounts`, "a directory that a rollback takes away does not list as empty".

# A mount that needs over 10 s to save its mapped pages can lose them

**State** Open.

**Known issue** Lost data, by an unusual program: If two mounts map one file and one needs over 10 s to save its pages, its unconfirmed writes are dropped, with EIO.

**Found by** An independent reader (a model), who compared the manual and the journal with the list of known issues.

This is what is left of [an earlier bug](fixed/bug-short-pause-loses-mapped-writes.md).

**A way to fix it** Let a file that is mapped for writing belong to one mount until its last such mapping has gone.

**Test** None yet.

# A crew whose machines are put back with their memory loses saves unnoticed

**State** Open.

**Known issue** Lost data, by several faults: If a whole crew's virtual machines are put back with their memory, the saves in between are missing, perhaps unnoticed.

**Found by** An independent reader (a model), who compared the manual and the journal with the list of known issues.

This is what is left of [an earlier bug](fixed/bug-raft-old-disks-write-lands-in-other-file.md).

**Test** None yet.

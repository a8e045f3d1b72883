# A dry run listed nothing, and the run then changed a range or replaced a file

**State** Fixed.

**Found by** An independent tester of the operator's tools (a model).

**Seen** The source inherited a range, or had a hard link where the destination had two files. It was also known that a dry run said "remove" of a directory that its own snapshots would keep.

**Cause** The preview repeated the walk's decisions in code of its own.

**Fix** That code is gone. The preview is the walk, which stops short of each change. It looks into what it would remove, and fails where the run would.

**Cost** The list comes at the end, since it is sorted. Of two names of one file, the dry run may list the one and the run replace the other.

**Test** `TestSyncLosesNothingInRealmfs`, "a dry run knows ranges, links and snapshots".

# A `chgrp` or a rename on another mount cut off a socket or a FIFO

**State** Fixed. After a rename that takes a caller whom the mount can trace.

**Found by** an independent tester of the mount (a model).

**Seen** `connect` gave ECONNREFUSED though the server listened, and a write to a FIFO never reached its reader.

**Cause** A file without handles got a new node when its owner or its name changed. The mount hears of no open of these two kinds.

**Fix** A new owner is [handed over](../handing-over-permissions.md) to the old node. A moved file keeps its node unless the caller may be in a rename. A caller that cannot be traced always may, and a rename whose two names give one node would report success and do nothing.

**Test** "a socket keeps its listener" in `TestNoCallIsJudgedByOldPermissions`, and `TestARenameOnAnotherMountKeepsAnInode`. Both fail without it.

**Cost** That of [one inode for each file](bug-mount-open-during-a-wait-splits-the-file.md).

# Mappings, sendfile and splice showed old bytes without limit

**State** Fixed.

**Kind** Wrong answers.

**Found by** A review of the known limits (a model). The documents had admitted it.

**Seen** A mapping kept a file's old bytes after another mount's confirmed write, until somebody on its mount opened the file or took a lock. S10 allows 1 s.

**Cause** The kernel serves those from its pages without asking, and nothing else dropped them.

**Fix** The poll of open files, twice a second, now brings each file's generation, and the mount drops the pages of one that has changed (`internal/mount/poll.go`).

**Test** `TestPagesFollowAnotherMountsChangesUnasked`. It fails without the fix.

**Cost** One more field in the answer to a glance. A meta of an earlier release leaves it out, and the pages then stay as before. The pages of a file that another mount keeps writing are read again twice a second.
A mount that is paused or cut off cannot drop any.

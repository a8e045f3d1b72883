# A mapping gets SIGBUS beside its own mount's cached append

**State** Open.

**Known issue** Hang or false error: A program that stores to a file's last page can get SIGBUS while another on its mount appends by `RWF_APPEND` under `O_SYNC`. Open logs with `O_APPEND`.

**Found by** a second reader (a model), with a load for [the cleared write](fixed/bug-write-back-clears-a-cached-write.md) on Linux 6.18. It has one mount, so it lies outside [the limit](limits/bug-fault-fails-beside-a-cached-append.md).

**Seen** In 5 of 5 runs of 12 or 20 s, and never with a plain write or `O_APPEND`. The file was right each time. Before that fix no fault failed, but all nine runs had thousands of zeros in the file.

**Cause** The stacks show a fill that waits for the size to rise, and the rise in `excludeCachedAppends`, which waits for the inode's lock. Presumably the append has that, and waits for the fill's page.

**What is left to try** All the bytes are this mount's, so that rise could uncover no other's. `mayUncoverAppend` does not see that.

**Test** `TestAMappingFollowsItsOwnMountsCachedAppends`, which is marked as racy.

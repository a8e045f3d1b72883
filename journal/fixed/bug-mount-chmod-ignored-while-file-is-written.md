# A mount that was writing a file ignored another mount's `chmod`

**State** Fixed.

**Found by** an independent tester of the mount (a model).

**Seen** While a program kept appending, another user opened root's 0600 file for writing 60 times of 60, and was refused a 0666 one as often. `link` gave ENOENT for a name that existed, since the kernel's link count was old too.

**Cause** The kernel discards the attributes in an answer that has crossed the end of a write, and checks permissions by what it had.

**Fix** An answer with other permissions waits until the mount has [handed them over](../handing-over-permissions.md). So does the next lookup of an open file of which this mount has removed one of several names.

With read leases, a call by descriptor, such as `fsetxattr`, was also judged by a record of up to a second ago. Unless the caller is root or is seen to be in a `stat`, it now gets the latest.

**Test** `TestNoCallIsJudgedByOldPermissions`: modes, owners and links, under direct and cached writers, with and without leases. Each case fails without the fix.

**Cost** Two lookups of the mount's own, and often a marker, at the first use of a known file after another mount has changed its permissions. That use waits while an extending `O_SYNC` write or a truncation of the file is stalled. With read leases, a user's open of an existing file that no lease covers takes one more round trip, and a `stat` of it a look in procfs.

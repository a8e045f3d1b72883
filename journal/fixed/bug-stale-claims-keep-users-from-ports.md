# Once root had started many clusters, other users could start none

**State** Fixed.

**Kind** Others.

**Seen** Late in a run of CI, `TestAUsersMountKeepsTheOrderOfStoresAndFinishesAFileThatIsClosedLast` failed, since an ordinary user's `realmfs up` said "no run of 10 ports is free".
On the machine where the same commit had passed, 1,279 of the 1,280 blocks of ports had a claim of root's, nearly all for clusters that were long gone. The test had passed there by the one that was left.

**Cause** A claim was a link named after its block, so a stale one had to be removed before the block could be claimed again. The directory is sticky, and only its maker or root can do that.
Every cluster of root's took a block from all other users for good. Where outgoing ports start at 16384 there are only 256 blocks.

**Fix** Each claim has a name of its own, and a block is free if none of its claims has an owner that exists. A stale claim is removed if it can be, and otherwise ignored.
A claim whose owner the user may not look at still counts, since it may be live. So whoever claims ports first removes all of its own stale claims, except in blocks that are reserved.

**Test** `TestAnotherUsersClaimsCountOnlyWhileTheirClustersExist` in `internal/local`, which fails without the fix. The test that first showed it was run with every block claimed by root: it fails before the fix and passes after.
`TestAUserRemovesAllOfItsStaleClaims` fails without that removal.

**Cost** The directory is listed for each run of ports that is tried. Older versions don't see the new claims, so beside one of them a stopped node's port can be taken.
A cluster whose directory is out of sight during another `up` by its user, as on a disk that is not mounted, loses its claim.

**Attack** By reading, two clusters cannot get one block: the list is read under the block's reservation, which lasts until the owner exists, and no name is used twice.
But users could still be shut out. Stale claims for a private directory, such as a home, count for everybody else, and went only when their maker drew the same block again, which left a new one. So they came to fill all blocks.
So did those for one directory that was removed and made again, since they all count while it exists. Hence the removal of all of a user's stale claims. The claims of its last clusters still count until it starts another.
Another reader read that removal, and found no way for it to take a claim that is being made: a link is listed only after its block was reserved, and the block is looked at before the owner, whose path is absolute.
It has one more cost, by reading: making a cluster now looks at the directory of each of the user's other clusters, so it waits if one lies on a file system that hangs.

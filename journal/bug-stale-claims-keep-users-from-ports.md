# Once root had started many clusters, other users could start none

**State** Fixed.

**Kind** Others.

**Seen** Late in a run of CI, `TestAUsersMountKeepsTheOrderOfStoresAndFinishesAFileThatIsClosedLast` failed, since an ordinary user's `realmfs up` said "no run of 10 ports is free".
On the machine where the same commit had passed, 1,279 of the 1,280 blocks of ports had a claim of root's, nearly all for clusters that were long gone. The test had passed there by the one that was left.

**Cause** A claim was a link named after its block, so a stale one had to be removed before the block could be claimed again. The directory is sticky, and only its maker or root can do that.
Every cluster of root's took a block from all other users for good. Where outgoing ports start at 16384 there are only 256 blocks.

**Fix** Each claim has a name of its own, and a block is free if none of its claims has an owner that exists. A stale claim is removed if it can be, and otherwise ignored.
A claim whose owner the user may not look at still counts, since it may be live. Its maker's next claim of that block removes it.

**Test** `TestAnotherUsersClaimsCountOnlyWhileTheirClustersExist` in `internal/local`, which fails without the fix. The test that first showed it was run with every block claimed by root: it fails before the fix and passes after.

**Cost** The directory is listed for each run of ports that is tried. Older versions don't see the new claims, so beside one of them a stopped node's port can be taken.

**Attack** None yet.

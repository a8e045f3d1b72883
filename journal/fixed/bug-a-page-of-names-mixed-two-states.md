# A page of names mixed two states

**State** Fixed.

**Found by** `TestLeases` under the race detector, whose schedule cannot be replayed. A listing had a rollback's copy under one name, in a set of names that the directory never had.

**Cause** A rollback stores names without their tags, and `Client.List` looks those up after it has the page. If such a name had meanwhile been given to another inode, the page got that inode beside the older names.
Seed 563 at the commit before `ddfc0fbc` shows the same, and passes with it. The directed test forces the order.

**Fix** Such a name keeps the inode that was listed, which counts as gone. A name that is stored with its tag already behaved so.

**Test** `TestAPageIsOfOneStateThoughItsTagsComeLater`.

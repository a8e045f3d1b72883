# After `force-recovery` at the surviving meta, its empty stand-in still waited

**State** Fixed.

**Seen** One meta had its disk, one was empty and one was down. The force succeeded, and the crew stayed stopped until the empty meta was forced too.

**Cause** The forced member tells the others to make do with each other, but they believe that only once they are in its era. An empty member
entered an era only by joining, and joined only after a sufficient poll. All tests forced an empty member, which stores the era itself.

**Fix** An empty member that offered its disk to the era takes the cluster's id, the era and the first format from the forced member's poll.

**Test** `TestOneForceAtTheSurvivorFreesItsEmptyStandIns`, with crews of three and five, fails without the fix.

A survivor whose fellows are all up and empty has nothing to wait for. It refuses the force, and says to ask a node that is waiting.

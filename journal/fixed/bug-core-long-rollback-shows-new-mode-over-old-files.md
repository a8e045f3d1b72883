# A long rollback shows the directory's restored mode over the files that it removes

**State** Fixed.

**Found by** an independent tester of the core (a model), at ebf2288e.

**Seen** A shot was 0700 and had a secret file. It was rolled back to a snapshot in which it is 0755 and empty. For over a second of a switch of 20,000 names, another user could read the secret.

**Cause** In a [gradual switch](../gradual-switch.md) the shard chose between the prior state and the live one by the directory that was read. The target's parent lies outside the tree, so its lookups and
listings brought the target's live inode along, whose attributes had been restored already. The client keeps the highest revision that it has seen, so no later answer took that back.

**Fix** An answer about a directory leaves out the inode of an entry that a restore is switching (`comesWithEntry`). The client then asks about it by number, as it does for one on another shard, and gets the prior state or waits.
That covers lookups, lookups in a term, listings and those that come unasked, and also a file in the tree that is found by a name outside. Giving the prior inode in the same answer would have saved a call, but mixed two states in one reply and its leases.

**Cost** One more call for the target's name, during a switch. No format changes, and older clients do the same.

**Test** `TestAParentShowsItsSwitchingChildAsItWas` holds the switch after the target's own edit. Its lookup and its listing both fail without the fix.

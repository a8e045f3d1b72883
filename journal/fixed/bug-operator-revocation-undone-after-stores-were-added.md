# A restore undid a revocation after stores had been added

**State** Fixed.

**Found by** An independent tester of the operator's tools (a model).

**Seen** Two of a backup's three stores were down as `credential revoke` succeeded on five of seven. The restore heard from just those two, and the credential read files.

**Cause** The command waited for most of the present stores, and a restore asks most of the backup's. The two sets need not meet.

**Fix** Stores are numbered as they join, so what is left of any backup's list is the oldest so many. The command waits until, however many of the oldest one takes, no more than half lack the revocation. That covers expired backups too, and stores nothing.
A list of stores in each store's note would not do: the two may have been down since before the others were added.

**Test** `TestRevocationIsSafeOnlyIfEveryListOfStoresMeetsIt` in `internal/meta/backup`. The reproducer says "right".

**Cost** `revoke` also exits with an error while most of the oldest stores are down, such as two of the first three. The credential is refused all the same.

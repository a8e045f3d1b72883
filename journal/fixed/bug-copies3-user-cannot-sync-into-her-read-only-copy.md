# A user could not sync into her own copy if its top was read-only

**State** Fixed.

**Found by** An independent tester of the changes to `sync` (a model).

**Seen** "No snapshot could be taken to keep it (permission denied)". No release had this bug.

**Cause** The snapshot now comes before a directory is unlocked, and to take one needs the right to write the top.

**Fix** Its owner takes it as a receiver does, whatever the mode.

**Cost** That snapshot does not wait for writers to flush. A file with unconfirmed writes is left alone anyway.

**Test** `TestSyncLosesNothingInRealmfs`, "a user's read-only directories are kept".

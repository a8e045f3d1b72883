# A send that the last release had left interrupted could not be resumed

**State** Fixed.

**Found by** An independent tester of the changes to `sync` (a model).

**Seen** Every later send ended with "the destination has names that the source lacks". No release had this bug.

**Cause** [Temporary names had got a checksum](bug-sync-removes-names-like-its-own.md), so the older ones counted as a user's.

**Fix** In realmfs a name of exactly the older form is removed too, behind the snapshot.

**Cost** Such a run leaves a snapshot.

**Test** `TestACopyGetsItsOriginalsVerdict`, "if an earlier release left a file".

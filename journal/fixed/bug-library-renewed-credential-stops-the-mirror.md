# A mirror stopped for good once its credential was renewed under another name

**State** Fixed.

**Kind** Lasting false error. [Holds by credential](bug-supervisor-releases-any-hold.md) caused it, and no release had it.

**Found by** An independent tester of the library and of fixes (a model).

**Seen** 2 of 2. After a renewal as docs/credentials.md shows it, each pass failed to release an old hold, before it sent anything.

**Cause** A hold belongs to a credential's name, on the wrong assumption that a renewal keeps that. And the mirror took a refused release for fatal.

**Fix** When a session goes on under another name, which takes both keys, the timeline records that the new name inherits the former's holds. The mirror logs a hold that it may not release, once, and goes on.
Letting any credential with the same role and limits release a hold would have covered every renewal, but also every other supervisor without limits.

**Test** `TestHoldsAndAMirrorOutlastTheirCredential` in internal/lab/e2e.

**Cost** One record for each such renewal. A renewal under another name that no session has seen leaves the old holds to an administrator.

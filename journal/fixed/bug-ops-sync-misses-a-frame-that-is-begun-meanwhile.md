# A sync copied half a frame as finished, if its writer began after the directory was listed

**State** Fixed.

**Found by** An independent tester of the operator's tools (a model).

**Seen** A task began a frame in its placeholder during the copy, and was killed. The copy was complete.

**Cause** The marks were read once, before the directory's first file.

**Fix** They are read again after its last. A copy counts as finished only if one of the two listings shows its original finished, with the size and the time that were copied. The history comes from that listing too.

**Cost** An export lists each directory once more. A copy within realmfs made that listing already.

**Test** `TestACopyGetsItsOriginalsVerdict`, "if a frame is begun during the copy".

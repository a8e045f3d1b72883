# A backup by restic brought half a frame back as finished

**State** Fixed.

**Found by** A review of the manual (a model), which admitted it.

**Seen** By reading.

**Cause** restic stores nothing that could carry the mark.

**Fix** The script leaves out the unfinished pictures and caches, names them, and keeps them in a backup of their own. To refuse such a snapshot would have failed nearly every backup of a farm at work. To leave out every open file would have dropped scenes and databases.

**Cost** One more listing of the tree. The archive has a second path in the repository. A backup still has no record of what was written again, as no copy by other programs has.

**Test** `TestHalfAFrameIsBackedUpApart`.

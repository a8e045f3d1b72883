# `sync` with a render credential left its destination reserved

**State** Fixed.

**Kind** Lasting outage of a subtree. Reservations caused it, and no release had it.

**Found by** An independent tester of the library and of fixes (a model).

**Seen** 2 of 2. A `sync` that ended without a new copy, such as a second run, left every change there giving EBUSY.

**Cause** The role `render` can take a marker and replace it, but deleting one took a supervisor.

**Fix** The call `DeleteMarker` lets every writer delete a snapshot that reserves, and nothing else. The leader checks that, and commits an ordinary deletion of that sequence, so it needs no level. The audit files a render node's deletion with the creations, or it could push out a supervisor's (T11).

**Test** `TestARenderNodeEndsATransferAndDeletesNothingElse` in internal/lab/hostile.

**Cost** With that role, a `before-sync-` snapshot stays even if nothing was replaced, and `sync` names it. A render node must not be able to delete what may be the only copy of somebody's changes. Below level 3 its marker stays too, and reserves nothing.

# A schedule took `**` for `*`

**State** Fixed.

**Found by** an independent tester who worked from public reports of other file systems (a model).

**Seen** `shows/**/sq*` was accepted, and deeper sequences got no snapshots.

**Cause** Each part of a pattern matches one name.

**Fix** A new schedule is refused if it has `**`, braces with a choice, or one of bash's `@(...)`. In `delete --match` and `ignore` these pick less than was meant, which deletes less and checks more, so those stay.

**Test** `TestBadSchedulesAreRefused`.

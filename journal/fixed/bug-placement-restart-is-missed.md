# A client could be fenced while it waited for the only store that had its data

**State** Fixed.

**Seen** By reading.

**Cause** `MayWaitForStore` took `Store.Changed` for the moment at which a store went down. A later change, such as a maintenance, hid another member's restart. A restart just before that moment was missed too.

**Fix** The planner records `down_position`, and sets it before the start of any store that has yet to catch up. A new leader does not know of starts under the last one.

**Test** `TestARestartIsNotHiddenByALaterChangeToTheAbsentStore` and the next in `internal/placement/absence_test.go`, which were seen to fail without the fix.

**Cost** A store that is catching up counts for all its groups, though it may lack nothing of some.

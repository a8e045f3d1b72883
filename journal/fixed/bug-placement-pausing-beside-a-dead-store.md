# Beside a dead store, one that kept pausing left their groups without writes in each pause

**State** Fixed.

**Seen** By reading.

**Cause** An absent member was replaced early only if another was absent too, and each report began that minute again.

**Fix** A store that is down for the second time, without ten good minutes between, does not count as a sound copy. The absent member is then replaced at once. The first pause still costs its length, so that one restart moves no data.

**Test** `TestAnAbsentStoreIsReplacedBesideOneThatKeepsPausing` in `internal/placement/absence_test.go`, which was seen to fail without the fix.

**Cost** Two restarts beside a store in maintenance move the groups that they share. A new leader counts from nothing.

# Of two torn rollbacks, a recovery served the earlier

**State** Fixed.

**Found by** An independent tester of the recovery's fixes (a model).

**Seen** A shot was rolled back to `two` and then to `one`, and its crew lost both. Afterwards it had its own name and the contents of `two`. ced2b657 served `one`.

**Cause** By reading, the second repeat is refused, since it takes the first one's copies for later saves. The shot then counted as made whole by the repeat of the earlier rollback.

**Fix** An earlier rollback makes no later one whole, so the shot is set aside as `NAME.half-done-ERA`. Two first versions also set aside a lost rollback to a recovery's own snapshot, which two older tests forbid.

**Test** `TestTheEarlierOfTwoTornRollbacksIsNotServed` in `internal/lab/sim`. No tester has tried the fix yet.

**Cost** An operator must roll such a shot back again, and rename it.

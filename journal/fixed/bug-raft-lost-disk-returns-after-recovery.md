# After a forced recovery, one meta that returned with its old disk destroyed all that was saved since

**State** Fixed.

**Seen** A seat had been filled by a stand-in or a backup. Its own disk came back, won the elections with the lost history, and replaced the others' state.

**Cause** An era named the seats that it kept, and not their disks.

**Fix** Before an era begins, each kept member writes the number of its present run to its disk, and the era lists those. Only a disk with such a number enters the era.
No earlier copy has it, and a kept member that restarts just then still does. Any other disk is set aside, but only once a member of the era has answered its own poll:
a message alone may be the last of an era whose disks are gone.

**Test** `TestR15ADiskThatAnEraDidNotKeepNeverVotesInIt` in `internal/meta/replica/era_test.go`, and `TestCopiesAreNumberedAboveThoseOfEveryLostEra`, now without the sleep
that hid this. Both fail without the fix. `TestAKeptMemberThatRestartsBeforeItHearsOfTheEraKeepsItsData` guards the other side. The reproducer says "right".

**Cost** One more poll in `force-recovery`, and protocol version 4. A kept member that had not yet heard of an era when the cluster was upgraded sets its data aside.

**Attack** A second reader forced two members at once, at eight offsets, and they ended in one era (`TestTwoMembersThatAreForcedAtOnceEndInOneEra`).
One hole was found beside the fix. A stand-in that had been forced had the cluster's id and no data, so a second force could abandon the only disk that had any.
That is now refused; `TestEmptyStandInsCannotBeForcedToAbandonTheOnlyData` failed before.
A third reader read that refusal and found no fault in it. The reproducer still says "right".

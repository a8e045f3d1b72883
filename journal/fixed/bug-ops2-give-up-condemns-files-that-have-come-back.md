# `fsck --give-up` condemned files whose stores came back while it asked

**State** Fixed.

**Found by** An independent tester of the operator's tools (a model).

**Seen** 3 of 3 runs. All stores of a group were out, and came back between `fsck`'s look and the answer to its question. The answer marked the versions that had been lost at the look.
The operator was told to delete those files, `fsck` listed them as given up, and `snapshot frames` called them damaged, though all read whole.

**Cause** Nothing looked again, and no store heard of the marks. Only a store's own review took a mark off, and the returned stores had just finished theirs. The next can be a day away.

**Fix** Each half leaves a case to the other.

- `admin.GiveUp` looks again, and gives up nothing if any version of the list has been found. The operator was shown that list, so it does not go on with a part of it.
  This also covers stores that return during the first look, which asks a silent store only once.
- From level 5 the shard puts each marked version in the durable notices of its group's members and former members, as `unsettled`. A store then asks about it within 4 s, and reports a copy as found.
  One that is out gets no notices, and reviews all that it holds when it returns. So neither order of the mark and the return leaves a mark on a sound version.

At first any change of the list was refused. That would have failed the command whenever a lost file had just been deleted, so it now asks the shards which of those versions they still name.

A look after the marking, by the command, would have needed no level. But it ends with the command, and only servers may report a version as found.

**Cost** A second quick look at the whole cluster: 1 s of patience, and 10 s more if a store is silent.

**What is left** Below level 5, stores that return between the second look and the marks clear them only at their next review. So does a store that has left the group, and is not yet listed as a former member again.

**Tests** `TestNothingIsGivenUpIfItsStoresCameBackAfterTheLook` and `TestStoresThatCameBackJustBeforeAGiveUpTakeItsMarksOff` in `internal/lab/sim`. Both fail without the fix.

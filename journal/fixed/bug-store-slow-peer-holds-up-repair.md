# One version that a peer never delivered held up all of a store's repair

**State** Fixed.

**Seen** In a test of the stores, the only holder of a version answered pings and dropped reads. Another version, which a sound peer had, waited for that try to end, which can take 13 minutes.
[The fix for slow last copies](bug-store-slow-last-copy-is-never-read.md) had brought this in.

**Cause** Any news of a peer starts the tries afresh, in the lane of fetches that are likely to succeed. The version kept its long limit there.

**Fix** A version that has once been too slow stays in the lane of doubtful ones.

**Test** `TestAPeerThatLosesReadsHoldsUpNoOtherRepair` in `internal/store/lastcopy_test.go`, which was seen to fail without the fix.

**Cost** None known. Other doubtful versions still wait for such a try.

**Attack** A second reader read the change, and found nothing: the count of slow tries outlasts both a retry and a repeated notice. No new case was run.

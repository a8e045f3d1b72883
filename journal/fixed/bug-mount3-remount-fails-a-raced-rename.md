# A remount makes a rename of one file over another fail with ESTALE

**State** Fixed.

**Found by** An independent tester (a model) of [the fix of raced names](../expected-inodes.md), which had caused it. No release had it.

**Seen** Several machines saved one file by rename, and one save failed after 4 to 11 remounts.

**Cause** The former program had answered the lookups of a call's last try. The new one did not know those answers, and sent the call back once more.

**Fix** A last try then goes by the table's latest answer, which is carried. Carrying each thread's answers would not have helped a takeover from the last release. The tester's script then passed 490 remounts.

**Cost** None.

**Test** `TestARemountFailsNoRacedSaveByRename`.

# A frame's directory that is put back after a trial mixes its take

**State** Fixed.

**Found by** An independent tester of the check's fixes (a model).

**Seen** `0004` was put aside, a trial was rendered and removed, and `0004` was put back. The untouched first take was mixed. The last release calls it safe.

**Cause** `follow` in internal/meta/shard/successors.go spares a returning inode only if it was the name's very last occupant.

**At level 3** No fix was tried. It errs on the safe side. To spare every inode that returns would not: a test frame 4 is put aside, a take 1-4 is rendered, and the test frame replaces its fourth. All counts would then be even.
The two differ in whether the other frames were written before the frame was put aside. So files and directories would need that time and their former place, and `sync` would have to carry it.

**Fix** [The verdict no longer guesses](../verdict-without-guesses.md). The name has had a trial's contents, and the report says only that. To move a frame away and back with no trial counts for nothing. A rollback takes a trial back without a trace.

**Test** `TestTheVerdictOnRandomHistoriesIsTrue`.

**Second reader** A model agrees that this ends it. The shot is still refused, but for a reason that is true, and that the report gives.

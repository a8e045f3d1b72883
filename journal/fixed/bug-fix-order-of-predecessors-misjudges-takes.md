# Frames that are saved twice are mixed, and a copy gets another verdict

**State** Fixed.

**Found by** An independent tester of the check's fixes (a model).

**Seen** A first take whose tasks each saved twice was mixed. After a retry, `sync` and `mirror` made a safe copy of a mixed shot, and a mixed copy of a safe one.

**Cause** A fix judged by when each frame's predecessor was written. It took a sequence for complete when only its first frame existed, and no copy carried that order.

**Fix** It was undone, so [its bug](bug-user-whole-second-take-stays-mixed.md) is open again, in the original and the copy alike.

**Test** frame-history.sh in internal/lab/e2e/mounts.

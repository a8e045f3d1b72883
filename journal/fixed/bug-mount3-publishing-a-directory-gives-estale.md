# Publishing a directory by rename gives ESTALE in one round of ten

**State** Fixed.

**Found by** An independent tester (a model) of [the fix of raced names](../expected-inodes.md), which had caused it. No release had it.

**Seen** Three machines each moved `current` aside and a new directory into its place. 30 of 323 rounds got ESTALE.

**Cause** The first try was spent on finding a directory where the lookup had seen none, and the last accepted no other directory than the kernel's.

**Fix** A free target is not expected. A last try moves whatever has the name, and answers ENOTEMPTY for a target that has entries. The tester's script then had no error in 424 rounds.

**Cost** A last try lists its victim, or looks its source up again.

**Test** `TestNoRaceFailsThePublishingOfADirectory`.

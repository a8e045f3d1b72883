# Moving or removing a directory hides its deeds from a limited supervisor

**State** Fixed.

**Kind** Wrong answers.

**Seen** In the attack on [the audit's privacy](bug-limited-credential-learns-of-the-outside.md). Somebody deleted a snapshot in a shot, and `realmfs audit` showed the shot's supervisor nothing.
It was enough to move the directory out and back, or 34 levels down and back, which takes no right outside. That came with the fix. Removing the directory had always done it.

**Cause** A deed was judged by what the timeline knows of its directory now.

**Fix** A deed records the topmost 64 directories of its path, and is shown if one of those is a subtree of the caller's.

**Test** `TestNothingHidesADeletionFromTheSupervisorOfItsPlace` in `internal/lab/hostile`. Each of its three ways fails without the fix.

**Cost** A deed takes one more climb as it is applied, and up to about 600 bytes. A limited supervisor goes on seeing the earlier deeds of a directory that has left.
Older deeds, and those in a subtree that begins more than 63 levels down, are judged as before.

**Attack** By reading, a second reader found that every deed goes through `record`, that the list is in no reply, and that a directory which is moved in still brings no past along. The test fails without the fix.

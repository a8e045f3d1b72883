# A repeated rollback puts old copies where later saves were

**State** Fixed.

**Found by** An independent tester of the recovery's fixes (a model).

**Seen** A rollback brought a subdirectory back as a copy on one crew, in a shot on the other, and somebody saved in it. The shot's crew went back to before the rollback. The save is now only in `/lost+found.ERA`, and its path gives the old contents. ced2b657 does so too.

**Cause** The mend moves the nameless copy to `/lost+found.ERA` before the repeat, which compares only its target, and so makes a second copy.

**What failed** We had the repeat search that directory for changed copies, and set the target aside if it found one. That took the shot's path away and still left the save where it was, and `TestARecoveryRepeatsAHalfDoneRollback` demands the path. So it was undone.

A second attempt (042199c8 and 1d6ad0b6) matched copies by their tags, and had each kept one take the place of its twin after the repeat. It was undone too, since its tester found two worse bugs.
A file that the rollback had moved, and not copied, stayed in the twin, so the shot was served without it. And a second recovery brought a twin back at a name that a user had deleted.

**Fix** That attempt, mended (`timeline/mend/kept_copies.go`). Every entry of a twin whose inode is on a shard that lacked its part now moves to the kept directory, if its name is free there. No twin's link is listed as taken.
An inode that the rollback had only moved gets its path back like a copy. Random rollbacks found two more holes, both closed: a surplus twin hid such an original, and a directory below a kept one still lacked its part.

**Test** `TestASaveInACopyThatHasLostItsNameKeepsItsPath` has lost its mark, and `kept_copies_test.go` in `internal/lab/sim` has the siblings. In 330 of its random rollbacks, each with three recoveries, no shot was served with a wrong name or wrong contents.
`TestARecoveryRepeatsAHalfDoneRollback` demanded this bug, a later save in lost+found. It now demands that save at its path.

**Cost** The recovery reads all names again for each level at which the crews alternate. A twin that is a directory stays in `/lost+found.ERA`, with `replaced` in its name.
A deletion in such a directory is still undone if the file's shard has lost it. An inode from a release that drew no tags cannot be matched, so its copy stays in `/lost+found.ERA`.
Its tester (a model) saw that such a twin can keep a link to a live file, whose link count is one higher until the twin is removed.

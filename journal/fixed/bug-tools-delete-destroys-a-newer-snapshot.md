# `snapshot delete` asked about one snapshot and deleted another of the same name

**State** Fixed.

**Seen** A job renewed `dailies` while the question was on the screen. The answer deleted the new one.

**Cause** The command deleted by name, after a wait of any length. Holds, releases, `create --when-complete` and the console did the same, and `rollback` found its directory by path again after the question.

**Fix** Deletions, holds and releases carry the expected sequence, and the timeline refuses another. The commands use a message in place of `rmdir`. A rollback is sent only through a descriptor of the directory that was
shown. A check of frames, which reads through the snapshot's name, fails if that has changed hands meanwhile.

**Test** `TestMounts/answers-to-questions` in `internal/lab/e2e/mounts`, and `TestAChangeToOneSnapshotSparesTheNextOfItsName` in `internal/lab/sim/holds_test.go`. Both failed without the fix.
So did `testSurveyOfAMovingTarget` of `TestMounts`, which renews the snapshot during a check of frames. The original reproducer failed at 34e1abb, and passes unchanged.

**Cost** Protocol. A check of frames makes one more call.

**Attack** A second reader forced a renewal during a check of frames, and the check failed as it should. By the code, a rollback of one name is tied to the parent directory, so it replaces whatever has
that name after the question; the undo snapshot keeps that. The original reproducer passed.

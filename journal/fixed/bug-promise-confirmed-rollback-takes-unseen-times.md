# A confirmed rollback took back a directory's time that was set after its preview

**State** Fixed.

**Found by** An independent tester of the promises (a model).

**Seen** `touch -d` of a directory during the prompt was undone without a second question (S51).

**Cause** The preview's fingerprint left out the times of directories.

**Fix** From level 3 on, a mount's fingerprint has them. The timeline accepts both kinds, since older mounts make the other.

**Test** The case "a directory's time" of `TestARollbackTakesBackOnlyWhatItsPreviewShowed` in `internal/lab/sim`.

**Cost** A file that is made and removed again during the prompt also makes it ask again.

**Its tester** made 96 prompted rollbacks across old and new commands, mounts and servers, and found nothing.

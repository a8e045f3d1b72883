# A rollback or a clone that reported EIO, or was interrupted, might have happened

**State** A limit. The command says when it does not know, and [an id](../fixed/bug-repeated-rollback-loses-its-undo.md) makes it safe to repeat.

**Known issue** Wrong answer, by one fault: A rollback or a clone whose command is interrupted may still happen.

**Kind** Others.

**Seen** In the simulation. A client was fenced while it waited for a clone, and got EIO, whether or not the clone had been made. So did a rollback, unless its undo snapshot was there to be found.

**Cause** The answer to a ticket went with its session.

**Fix** The timeline keeps the answers to the last 4,096 rollbacks and clones apart from the sessions (`internal/meta/timeline/restore_answers.go`). A fenced client gets its own. If there is none, and none has been forgotten since it first asked,
the request never began and now never will, and the client asks again in its next session. The guess from the undo snapshot is gone. It also took a rollback that a recovery had given up for a success.

The rest cannot be fixed. A caller that is killed, or whose mount is, must be let go within a second even if no server answers (S19, S24). Its mount cannot tell a lost request from a lost reply, and whatever further message
is added, the last one can be lost too. To take the rollback back instead would show the old state after the new (S35, S36). After a forced recovery the answer itself may be lost, and no finite record serves a client that stays away without limit.
`realmfs audit` lists every rollback and clone that began, with its outcome.

**Test** The three in `internal/lab/sim/receipts_test.go`, which fail without the fix. `TestAnInterruptedRollbackOrCloneIsSafeToRepeat` in `restore_ids_test.go` pins the limit.

**Cost** Up to 4,096 small records in the timeline, which it searches for each such question. Wire 5.

**What is left** A rollback or a clone that is interrupted may still happen, and so may one that gives EIO because its mount died or a recovery was forced. Repeating it with its id says whether it did.

**Attack** A second reader read it, and ran only its tests. "Never began" is said only after the end of the session has been applied, which refuses every late repeat. A receipt that was dropped is later than the client's position,
and a session from before a recovery gets EIO unless the recovery finished its restore. The argument about an interrupt holds: the mount can only say that it does not know.

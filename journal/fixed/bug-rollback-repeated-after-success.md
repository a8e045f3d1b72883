# A rollback that had succeeded was repeated, and gave EEXIST or the wrong undo snapshot

**State** Fixed.

**Seen** Seed 880491 of `TestGrowth` at 34e1abb: a rollback of one name, with a credential limited to subtrees, gave EEXIST for the name of its own undo snapshot. Without a given name it rolls back twice,
and returns an undo snapshot that lacks what the first one replaced.

**Cause** `guardRestore` saw that the ticket was new, and then asked the shards. A repeat of the request was carried out meanwhile, so the name had another inode, and the guard answered ESTALE
outside the log. The client takes that for "nothing has happened", and asks again with a new ticket.

**Fix** The guard's refusal goes through the log, as `RestoreRequest.refusal`, so a ticket has one answer: whichever is logged first. Looking at the ticket again after the guard would have
left the opposite order, in which a late repeat is carried out after its client was told of the refusal.

**Test** `TestALimitedRollbackIsDoneOnceThoughItsRepeatOvertakesIt` and `TestARollbackThatWasRefusedStaysRefused` in `internal/lab/hostile/repeats_test.go` force the two orders. Both failed without the fix.
The seed fails at 34e1abb and passes now, which proves little, since any change reshuffles the seeds.

**Cost** Such a refusal takes one entry in the timeline's log, as the others do.

**Attack** A second reader read both orders, and whether a client can set `refusal` itself (the leader overwrites it), and found no fault. Both tests passed 40 times, and under the race detector.

# Bugs that the tests found

## The Raft host's random test hung (a bug in the test)

**Symptom.** About one schedule in a thousand never ended.
**Cause.** The test makes log syncs take simulated time. Pebble's `Close` syncs with its mutex
held; a compaction waited for that mutex, and under `synctest` the clock stands still while
anything waits for a mutex. A real disk cannot cause this.
**Fix.** Syncs take time only while the member runs, not while it opens or is torn down after
its disk has been copied. The faults, the load, the seeds and the checks are the same.

## ESTALE after a directory changed parents

**Symptom.** Opening a path gave ESTALE long after another client had moved a directory on it. The
mount tests met it once, and the history checker twice in 14,000 opens.
**Cause.** The kernel keeps one dentry for a directory. When a lookup finds the directory under a new
parent, it moves that dentry, and only *tries* the locks for it. Any rename between directories on the
mount, or a change in the old parent, holds them for a whole commit. The lookup then fails inside the
kernel, and so does its one retry.
**Fix.** Under another parent, a directory is a new inode to the kernel (`nodeKey`). The test "a
directory that changes parents on a busy mount" failed at its third step without this.

## A truncating open brought back mapped bytes

**Symptom.** Found by reading, then seen: a file was 8,192 bytes long after `O_TRUNC` and a write of 5.
**Cause.** Each open purged the kernel's old pages, and a purge writes out the dirty ones. Those of
another descriptor's mapping arrived after the truncation.
**Fix.** Only an open that can read the old contents purges. Test: "truncating discards mapped stores".

## A fast writer hung on a small disk that filled up

**Symptom.** With stores on 180 MiB disks, a loop of 2 MiB saves blocked in fsync for good, where
it should have got ENOSPC from write.
**Cause.** A store says that it is full while it still has a margin for writes under way, but the
client heard that only with its next heartbeat. In that second it accepted more than the margin,
and a write that has been accepted can only wait for space.
**Fix.** Each acknowledgement says whether the store is full, and the client believes it at once.
The margin on a small disk rose from an eighth to a quarter, up to 64 MiB, to hold a client's whole
window. Test: `TestAFastWriterHearsOfAFullDiskBeforeItsNextHeartbeat`.

## A patched object kept three times its size alive

**Symptom.** After 1,848 patches, a 256 KiB object took 788 KiB.
**Cause.** The rule that rewrites a wasteful version guessed each blob's length from the last byte
in use. Later patches had covered the ends of earlier ones, so the guess was far too low.
**Fix.** An extent records its blob's length. Test: `TestPatchingKeepsAnObjectCompact`.

## A quarter of a small store's disk held nothing

**Symptom.** A 16 MiB store refused writes with 11.4 MiB stored.
**Cause.** A segment was sealed when the next batch would not fit, which wasted the rest of its
preallocated space.
**Fix.** The last batch may run over a segment's size. Test: `TestFullComesEarlyAndGoes`.

## A store on a brimful disk never freed anything

**Symptom.** Another process filled a store's disk. Every file was then deleted, and the store held
0 bytes, but its segments stayed.
**Cause.** The store gave up its ballast so that the index could be written, and compaction took that
space first. No segment may be removed until the index is durable.
**Fix.** Segments never take the last 4 MiB of a disk. Test: `TestCompactionLeavesTheLastSpaceToTheIndex`.

## A late repeat of a request took a lease that nobody knew of

**Symptom.** In about one simulation in 70, a shard still had a lease when every file was closed.
The next writer would have waited 30 s, and then the innocent holder would have been fenced.
**Cause.** Asking for a lease is idempotent only until the lease is released. A delayed copy of the
request arrived after that, and the client had stopped polling the shard, so it heard no recall.
**Fix.** A session numbers these requests, and each release tells the shard which still stand
(`Claims`). Test: `TestLateRepeatTakesNoLease`.

## Two equal renames both succeeded

**Symptom.** Two clients moved one name to the same place on another shard, and both were told that
they had done it. One simulation in 100. Programs that claim work by renaming would both have it.
**Cause.** The slower driver read the source before the other's rename, and the target after it. It
saw two names of one file, for which POSIX says to do nothing, so it locked and checked nothing.
**Fix.** Such a rename checks both entries under their locks. Test: `TestOnlyOneOfTwoEqualRenamesSucceeds`.

## A writer lost its writes to a partition of 26 s

**Symptom.** A client was cut off from the stores for 26 s while its lease was recalled. It was
fenced 5 s after the partition had ended.
**Cause.** Each time that staging timed out, the client doubled its patience, up to 30 s, to survive
overload. So it sat waiting for a request that had been lost. Our first fix missed that reading a
base, to move a write to another group, waits 10 s in the same way.
**Fix.** More than 2 s of patience is only for stores that have just answered a small call.
Test: `TestWriterCutOffFromStoresForUnder30SecondsLosesNothing`.

## An outage of some stores fenced a client

**Symptom.** Three of five stores were down for 43 s, and a client that was alive lost its writes.
**Cause.** A recall's 30 s stood still only while *no* group had a quorum. But a partial overwrite
needs its base, which is in one particular group.
**Fix.** They stand still while *any* group lacks a quorum, or every group is full. The price: for
that long, a client that sends heartbeats and ignores a recall keeps its lease.
Test: `TestOutageOfOneGroupFencesNobody`.

## A store kept a released version for as long as its writer was idle

**Symptom.** In one simulation in 1,000, a store that had lost power kept a version that nobody named.
**Cause.** A shard judges an unnamed version by the floor below which its session will commit no
more. A version can be committed above that floor, if an older one waits for another shard. Once
released it looked staged again, so a store that had lost the release, or got a late repeat of
the write, kept it. We worked this out from the code, and a directed test then showed it.
**Fix.** The client raises the floor soon after such a commit, as it does for abandoned versions.
Test: `TestReleasedVersionOfAnIdleSessionDoesNotComeBack`.

## Mistakes in the simulation itself

- The bound on old records forgot that every shard keeps each directory's past parent. It now counts those.
- The model test took a client's own writes for committed after it had synced only the others.
- A client was rightly fenced after a lost message had held up its log for 4 s and a partition
  for 26 s more. On a network that loses messages, 6 s now count towards the 30. On others, none do.
- Pebble retries a compaction of damaged data without a pause, which stopped the simulated clock.
  Reads now take time.
- A meta that reads rot in its state is meant to panic, and start again empty. That ended the test's
  process, so those files are no longer corrupted in the simulation. `realmfs torture` corrupts real disks.
- One seed lost confirmed snapshots, by going beyond P4. It flipped bits in one meta's Raft log, took
  the node's "healthy" for "repaired", and then did the same to a second while the third had a slow
  disk. A power cut followed. For a while, rot in a meta then counted as unrepaired for the rest of
  the seed. That has been taken back: see below.

### A second look at those, by someone who had not made them

| Change | Verdict |
|---|---|
| The bound on old records | Right. Every shard does keep that record, and the bound is still 0 once all is deleted. |
| The model test's own writes | Right. Only those that were synced leave its list. |
| 6 s towards the 30 | Fair, as a client whose commit is lost is hindered. It is a flat allowance, given also where messages come over 1 s late, so the 26 s faults are strict only on the other networks, two seeds in three. |
| Reads take time | Right. It changes no check. |
| No rot in a state's tables | Kept, since a panic would end the test. But it hid the lack of a scrub, and the second entry below. The Raft host's own tests rot those tables. |
| No second meta after rot | It hid a failing of the system, the next entry. Undone: a meta counts as repaired once it is healthy and a scrub is clean, as a store does. |
| The senseless requests never pose as a store | Right for the checks on data, but it left what lies behind a true incarnation untested. A second round now poses as one, and must crash nothing. Putting the top directory's mode back is fair. |

## Two metas with rot agreed on a shorter log

**Symptom.** Fault seed 4374 at 7cacdf7 lost confirmed snapshots, with no warning. Two metas had rot
in their logs, from different times, and the third lagged.
**Cause.** Nothing read a meta's files while it ran. At a start, Pebble looks for proof of rot only in
later 32 KiB blocks, so it took rot in the last block for a torn write. Both looked like old disks.
**Fix.** Each write carries a stamp that proves the one before it synced (`replica/stamp.go`). A log
that opens with less is damaged, and two such members wait for an operator (R15). A scrub reads all
files every ten minutes, and the member mends or refills itself (`replica/repair.go`). Tests:
`TestR15TwoRottenLogsDoNotAgreeOnAShorterOne`, the others in its file, and `TestMetaWithRotInItsStateRefillsItself`.
**What is left.** Rot in the very last write, within 2 s of a crash, cannot be told from a torn one.

## A meta could die of rot before it had recorded it

**Symptom.** Found by reading, then seen in a test. The next start would have used the same files.
**Cause.** The first reader to meet rot writes the file that condemns the directory. A second did not
wait for that, and went on to its panic.
**Fix.** It waits. Test: `TestNobodyPassesDamageBeforeItIsRecorded`.

## A nonsensical request locked root out of the top directory

**Symptom.** After the test that sends senseless requests to every node (seed 16274616328303421189),
root got EACCES from every path of a mount.
**Cause.** One request set the top directory's mode to 0 and its owner to -1. Linux gives root no
privilege over an inode whose owner is not a valid id.
**Fix.** Shards refuse that id with EINVAL. Test: `TestNoInodeGetsTheOwnerMinusOne`.

## An idle store with tiny files compacted for ever

**Symptom.** Found by reading, then seen: with 4,000 versions of 10 bytes, an idle store wrote 17 MB a minute.
**Cause.** Compaction copied 64 blobs to a batch, and a batch is padded to a page. The padding was
over a quarter of the new segment, which made that the next victim.
**Fix.** A batch goes on until its padding is under 1/32. Test: `TestCompactionOfTinyVersionsEnds`.

## A store that knew of damage called itself caught up

**Symptom.** Found by reading, then seen on a full store. It lasted until the next reconciliation.
**Cause.** A repeated write checks the bytes that are there, and marks them if they are damaged. If
writing them anew then failed, nobody told repair, and the scrub skips what is marked.
**Fix.** A failed write looks for the mark. Test: `TestDamageFoundByARepeatedWriteThatFailsIsWanted`.

## An open that was held up used a name that had gone

**Symptom.** The history checker saw a mount open a file by a name that another client had renamed
away 0.2 s earlier. The mount was cut off from the metas for 4 s at that moment.
**Cause.** A name that the kernel had cached was checked only until a second after it expired. The
walk that had used it waited longer than that, and was then let through unchecked.
**Fix.** Suspicion ends by a clock that stands still while any request is slow or the mount is paused
(`internal/mount/horizon.go`). Test: "a walk that is held up is still checked".

## Writes without room blocked the deletion that would make some

**Symptom.** Found by reading, then seen in the simulation. If the disks filled under accepted writes,
every later call of that client waited for good, `rm` too.
**Cause.** A deletion may not overtake a write (P2), and the write was tried for ever.
**First fix (c11e614), which was wrong.** After 30 s the write was given up, as in a fence, if a deletion
waited behind it. The simulation then failed: a full disk had lost accepted writes, which it must not.
**Fix.** The write waits. Room can be made through any other mount; `rm` on this one still waits, and we
know no way round that which keeps P2. Letting only snapshot deletions overtake the log failed 3 seeds of 100:
they too commit what came before (R12).
Test: `TestWritesThatFindNoRoomWaitAndHoldUpNoOtherClient`.
**Later.** Waiting for ever is no answer either. Stores now keep slack for such writes, and a write that
has found no room for 90 s is lost as in a fence. That is twice the simulation's longest full disk, which
must still lose nothing. Test: `TestWritesThatNeverFindRoomAreLostLoudlyAndDeletingWorksAgain`.
That loss and its test have since gone: no accepted write is given up for lack of room (R18).

## A writer's extended attributes lagged without limit

**Symptom.** Found by reading: while a client held a file's lease, it never saw others' `setxattr`.
**Cause.** A shortcut for the kernel's question before each write, which the mount answers by itself.
**Fix.** The shortcut is gone. Test: `TestAWriterSeesAnotherClientsAttributesInTime`.

## ftruncate on a lost file gave ENOENT

**Symptom.** The history checker saw it after a fence, on an open file without a name. ESTALE is promised.
**Cause.** SETATTR turned ESTALE into ENOENT, which is right only for a call by path.
**Fix.** It is left alone when the request names a handle. The history checker is the test.

## The cluster stood still when a paused meta node woke

**Symptom.** Under the history checker a follower was paused for 71 s. When it woke, no group had a
leader for 16 s.
**Cause.** Its sockets held thousands of heartbeats, one for each read, and it answered them all.
For each answer from a follower that it is probing, Raft reads and sends another 512 KiB of log, so
the leader's loop did nothing else.
**Fix.** Such a follower is probed once a tick. A silent one gets one batch a tick, with one
heartbeat for each group. Test: `TestFloodOfOldAnswersBringsNoFloodOfLog`.

## A save took over 2 s when a leader was paused

**Symptom.** 2.4 s in the benchmark's `leader-paused`, though the election takes under 1 s.
**Cause.** A caller probed the paused node and waited up to 0.8 s for it before it asked the others.
If the heir then said "taking over", it searched again, and waited for the paused node once more.
Each group paid this by itself.
**Fix.** Probes and searches run beside the call, and silence is noted for the node, not the group
(`wire/watch.go`). Test: `TestPausedLeaderDoesNotDelayTheWayToItsHeir`.

## A rename succeeded and did nothing

**Symptom.** A stats `tmp`. B renames `tmp` to `out` and writes a new `tmp`. Within a second A renames
`tmp` to `out`: success, but nothing changed. The history checker met it five times in 35 minutes.
**Cause.** A's stale name and the fresh one led to the same kernel inode. POSIX says that renaming a file
onto itself does nothing, so the kernel returned without asking the mount.
**First fix, which was wrong.** A lookup in a rename checked the inode's other names, and turned the caller
back if one was stale. That could happen at both of a rename's lookups, and the kernel retries only once:
the next campaign saw ESTALE from rename over 30 times in 24 minutes, and an open by a name that had gone.
**Fix.** Such a lookup gets a kernel inode of its own, so the rename always reaches the shard, which goes
by names. Only one name of a file is cached at a time, since an exchange may look up neither.
Test: "a rename whose two names the kernel takes for one file".

## One open's retry excused the next

**Symptom.** A removes two hard links. B opens one and gets ENOENT, then opens the other and reads the file.
**Cause.** A thread that is turned back is excused from the stale names until its call arrives. A retry that
ends in ENOENT never arrives, so the excuse covered the thread's next open.
**Fix.** Once a retry has met a missing name, it is excused only from directories' names. Test: "renames of
names that were hard links".

## An overloaded timeline never elected a leader again

**Symptom.** 1,600 clients started at once, and none was served for the 40 s that the run lasted.
**Cause.** Each waiting client probed the whole crew ten times a second, which kept it overloaded.
**Fix.** Probes and retries are spaced out ([the whole farm](the-whole-farm.md)).
Test: `TestCallersEaseOffWhileAGroupHasNoLeader`.

## Each new leader of the timeline put off repair by a minute

**Symptom.** Three copies 98 s after a machine was lost, where about 65 s were expected.
**Cause.** How long a store had been silent was known only to the leader.
**Fix.** The map says since when it is down. Test: `TestNewLeadersDoNotPutOffRepair`.

## A forced recovery reached only one node

**Symptom.** On two busy cores, the end-to-end test of `force-recovery` once waited for good.
**Cause.** The others hear of a forced recovery from the forced node's polls, once its new era is on disk. A
poll made during that write was enough for it to recover, and it never polled again. (Our first guess was a
poll already under way. The test for that passed without the fix.)
**Fix.** Only a poll that told the others counts as forced. Test: `TestAForcedRecoveryWhoseEraIsSlowToReachTheDisk`.

## link() was turned back twice

**Symptom.** ESTALE from `link` by path, twice in ten minutes of the history checker.
**Cause.** The source and the target were checked in turn, and each could turn the caller back; the kernel
retries once. Also, the new name's being missing ended the retry's excuse for the source's stale names.
**Fix.** Both are examined together, and a name that the call is about to make ends no excuse.

## A rollback of contents alone could not be undone

**Symptom.** The model test found a diff that left out a file, after two rollbacks. Worse, rolling back to
the undo snapshot left such a file as it was.
**Cause.** A comparison looks for changed names only in directories whose inodes were rewritten. A rollback
replaces a changed file with a new inode, and if nothing else had happened in that directory, it changed the
entry and not the directory's inode.
**Fix.** The shard rewrites the inode with every entry. Test: `TestRollbackOfContentsAloneCanBeUndone`. It took
the model 183 seeds to meet so plain a case, so `TestRestores` now runs it with about six times as many rollbacks.

## A diff took hard links that had not moved for renames

**Symptom.** `TestRestores`: in a directory that had been replaced, a path was both added and renamed away.
**Cause.** A file's old and new names were paired in the order in which they were met.
**Fix.** Those with equal paths are paired first. Test: `TestDiffOfAReplacedDirectory`.

## The check of diffs refused a true one (a bug in the test)

**Symptom.** `TestRestores`, seed 46: a path "was not added".
**Cause.** A directory had been renamed, a new one made in its place, and a file of the first linked into the
second. The same path led to the same file, but it was a new link, as the diff said.
**Fix.** That check is waived only below a directory that the diff, truthfully, calls renamed away.

## A broken link to one meta fenced a machine's clients

**Symptom.** 250 of 4,000 clients, on two machines, were fenced while they could reach two metas of three.
**Cause.** Only the timeline's leader takes heartbeats, and it was the third.
**Fix.** Another member of the crew passes their calls on. Test: `TestOneBrokenLinkToALeaderFencesNobody`.

## A name stayed cached for ever

**Symptom.** One mount went on opening a replaced file for 65 s, and then missed a name that existed. It showed
mostly after rollbacks, and we had twice blamed it on other bugs.
**Cause.** Attributes that the client doubts expire at the zero time. The time until then is the least
`Duration`, and taking the kernel's slack off that wrapped round to 292 years.
**Fix.** The bound comes before the subtraction. Test: `TestAttributesInDoubtAreNotCached`.

## Late repeats of an open held space for over a minute

**Symptom.** In 2 of 10,000 seeds, deleted files had not been freed after a minute.
**Cause.** A repeat of an open arrived up to 40 s late and pinned the file again. Its client had nothing open,
so it never unpinned it, and each such repeat began the 33 s afresh.
**Fix.** A shard ignores pins and reports that are older than the client's last report. Test: `TestLateRequestsPinNothing`.

## A client was fenced for waiting on a store

**Symptom.** In 1 of 10,000 seeds, a client that could reach every live server was fenced for ignoring a recall.
**Cause.** By the log, one store was away and another had lost its disk. We take it that the base of the client's
write was on the first alone. The group still had a quorum, so the recall's 30 s ran.
**Fix.** While a group lacks a member, they don't run for a holder that keeps answering.
Test: `TestAMissingStoreExcusesOnlyAHolderThatAttends`.

## Detours doubled the probes of a silent crew

**Symptom.** `TestCallersEaseOffWhileAGroupHasNoLeader` failed every other run, with up to 75 calls for 60.
**Cause.** A router tried to reach the leader through members that had not answered it either.
**Fix.** It goes only through one that has.

## An open beside its own mount's rename went unchecked

**Symptom.** Once in 55 minutes of the history checker, an open read the file from before another client's exchange.
**Cause.** Another thread of that mount was renaming the same name, and names under such a change were not checked.
**Fix.** The open is turned back, and walks again behind the rename. Test: `TestANameThatIsBeingChangedTurnsAnOpenBackOnce`.

## ESTALE from an open after a long partition

**Symptom.** Once in the same 55 minutes, an open that a partition had held up for 26 s gave ESTALE.
**Cause.** Not proved. We think that it was a retry, which counts as one for only a second, so that it cached the
name and was turned back again.
**Fix.** A lookup that began in a retry renews it. There is no directed test.

## Members that ticked together

**Symptom.** About one run in forty of the Raft host's tests failed: a leader was replaced after up to 4.5 s, or
an idle link carried too many batches.
**Cause.** Two members had drawn nearly the same phase for their ticks. When they also drew the same timeout, each
granted the other's pre-vote, and they split the vote. A heartbeat that arrives just as a tick falls is also taken
for a missed one. Proved by forcing all phases to within 1 ms: 22 of 40 runs failed, in both ways.
**Fix.** Each seat starts in its own part of a tick (689 runs passed). Members that start at different times can still
fall into step, so of two that stand in one tick with equal logs, the earlier seat now goes first. With forced phases,
no election in 100 runs was then slow; the few extra batches remain. Test: `TestMembersThatStandAtOnceDoNotSplitTheVote`.

## EIO from a mount as it was killed (a bug in the test)

**Symptom.** Once in a campaign, and once in the short run: EIO, where the judge allowed a killed mount only
ENOTCONN and ECONNABORTED. The second time, one thread had it twice within 0.3 ms, from reading a snapshot and
from deleting it.
**Cause.** Linux ends a FUSE request with EIO if it cannot copy it to the server, or the reply back
(`fuse_dev_do_read`, `fuse_dev_do_write`), and it faults in no page for a thread with SIGKILL pending. So until the
last thread of a killed mount has gone, any request can end so. We killed two file systems under twelve readers:

| | Kills | With EIO | EIOs | Of those, between the signal and the reaping |
|---|--:|--:|--:|--:|
| A toy on go-fuse, which never answers EIO | 1,434 | 46 | 58, twice two in a row on one thread | all |
| The toy, paused first | 1,209 | 2 | 2 | all |
| realmfs, which logs each EIO that it answers, and logged none | 1,436 | 34 | 40 | all |

The short run's record was not kept, so that its EIOs fell in such a moment is inferred. The judge said that this
mount had just been faulted, and its seed kills it at about that point of the load. A session that is lost fails
writes and changes, not the reading of a snapshot.
**Fix.** The rig records when it sent the signal and when the last thread had gone. EIO is allowed to a call on that
mount which overlaps that time, and is counted apart. It confirms nothing, as any error. `TestJudge` shows that EIO
a nanosecond before or after, or on another mount, is still reported. The load, the faults and the seed are the same.
A violation is now printed with the faults around it.
A second reader accepted this. The allowance is new, but it ends within one 5 ms poll of the last thread, holds for
one errno on one mount, and excuses no wrong answer or loss. The reader read the code and did not repeat the kills.

## A disk stayed dead after its power cut (a bug in the test)

**Symptom.** In one short run of eight, a meta could not start again after a power cut: EIO from its lock file.
**Cause.** The kernel's log showed that its ext4 had been shut down, but neither unmounted nor recovered. Something
else held it, so mounting the image again gave the same dead file system. A mount namespace that is made meanwhile
does just that, as we saw by hand, and a test of `up` that makes some had just been added.
**Fix.** Each cluster has a mount namespace of its own, which nobody else copies. Load, faults and judge are the same.
A second reader accepted this: it changes only where the disks are mounted. The reader did not reproduce the failure.

## Too little happened in a short torture (a bug in the test)

**Symptom.** Under the race detector on four crowded cores, the run broke no promise, but made two rollbacks of the
three that it needs to prove anything.
**Cause.** It asked for a count within a time, and so measured the machine.
**A fix that we took out again** (5b0e75c) let up to two more seeds add to the counts. A second reader found it as strict
about the promises, but less so about progress, and too like running a test until it passes. So the test is as it was,
and needs a machine that is not starved. That commit also let a call on a snapshot get
ESTALE where it could already get ENOENT, when the snapshot may have gone; never while it is held.
Another reader did not accept that allowance: no document makes it, and no record showed a need. It is gone. The strict
judge passed a run of 171 faults, and the records of that day's other runs have 1,708 ENOENTs of these calls and no ESTALE.

## A candidate that could not win (a bug in the test)

**Symptom.** `TestR15VoterLosesItsDiskAndIsAskedAgainInTheSameTerm` failed in 7 of 1,600 runs: "C should have won".
**Cause.** Its set-up made C stand as soon as a command was committed, which takes only A and B. In the four failures
that we looked into, C's log was one entry shorter than B's, so B rightly refused its vote.
**Fix.** The set-up waits for equal logs, here and in the test of an earlier run's vote. What they check is the same.
A second reader accepted this: it only establishes what the scenario assumed. The reader did not repeat the runs.

## A farm's clients were not ready in time

**Symptom.** On a crowded machine, the test of `realmfs farm` failed with "not-ready".
**Cause.** The command gave its clients four seconds to mount and build their trees, however slow the machine.
**Fix.** It fixes the start once they are all ready. A client that still begins late is reported as before.
A second reader accepted this: the load and every check of it are the same. Getting ready may now take five
minutes, not four seconds, which no document promises.

## The console lost a click now and then

**Symptom.** None was seen; it was found in the search for why the browser test had once failed.
**Cause.** The rows are drawn anew every 3 s. A button that is replaced between press and release gets no click.
**Fix.** A refresh leaves the lists alone while a button in them is down; the test holds one down. The test's own
mouse also aims again if the page has moved its target meanwhile.

## A pardon outlives its call

**Symptom.** Five times in 50 minutes of the history checker, an open read a file by a name that a rollback had
just removed. Mostly the same thread had just opened the file by its other name.
**Cause.** The first open was excused from the stale name, which was then evicted. The next walk could pass that
name just before, and an evicted name stayed excused. With the directory kept locked by a `mkdir`, so that the
eviction waits, "opens by a file's new name and its old one, in turn" shows it within half a second.
**Two fixes that failed.** Ending the excuse after a second (93bc6e5) let a slow `link` give ESTALE. Ending it with
the call (59ba9b5) let 2 of 27 runs of "a file that is replaced all the time" give ESTALE. Both still kept the
excuse on the name, where another thread's lookup could wipe it in the middle of a retry.
**Fix.** The excuse belongs to the system call ([kernel-caches.md](kernel-caches.md)), and evictions are gone.

## One path vouches for the other

**Symptom.** In 1 of about 400 random sequences, `link` gave a new name to the wrong file: the one that had the source's
path before another client swapped two directories. No campaign had seen it.
**Cause.** After ESTALE for a lookup, `link` and `rename` walk only that one path again. The other keeps what it
found through the stale name, from which we had excused the thread.
**Fix.** Such a retry is known to be partial, and the call's last request is checked in full.

## `link` says that a name is missing

**Symptom.** ENOENT for a source that another client had replaced before the call; about 1 link in 340 under a load
made for it.
**Cause.** The kernel refuses by itself to link an inode whose count of links is 0. It followed a cached name to
the old file, and had learnt that count from us, or had worked it out when this mount removed the file's other name.
**Fix.** We report one link while a cached name may lead there, and an `unlink` of the last link gets a kernel inode of
its own. Writing the test showed that a rename over a hard link left the other name's count stale for a second, even
on the mount that did it. That is fixed too.

## `snapshot frames` missed files that were open

**Symptom.** The frames script failed when another script rolled back a tree on the same shard. A
snapshot from another mount also missed an open frame for up to 250 ms after its first fsync.
**Cause.** Only the lease said that a file was open, and clients gave it up in both cases.
**Fix.** The commit that ends a lease leaves a mark ([unfinished-frames.md](unfinished-frames.md)). The
rollback scripts run beside the frames script again, as they did at first.
Tests: `TestARollbackElsewhereLeavesOpenFilesUnfinished`, `TestASnapshotKnowsWhatWasOpenForWriting`.
A second reader accepted the test's change: the scripts run together as at first, and one check was added.

## Freed space came back late

**Symptom.** After six writers had rewritten files side by side and all were removed, `trim_backlog` was 0 and 38 MB
stayed stored for 39 s. On a large cluster that could have been a day.
**Cause.** A shard had just stopped releasing versions that their session could commit again, taking that for rare. A
busy client makes it common: a write that waits for its turn holds back the numbers that count as settled.
**Fix.** The stores are told to treat such a version as staged again, and so ask about it until it is released. Judging it
once at the shard, as we first did, still left those of a mount that died unsettled to a review.
Test: `TestVersionsThatAreReplacedAtOnceAreFreedPromptly`.

## One store kept what had been released

**Symptom.** In 1 of 17 short tortures, the last `fsck` found four needless versions, all on one store.
**Cause.** Words to keep and releases wait in separate queues. A store that had been out of reach could get the release,
then a late copy, and then the word to keep it, after which it asked no more. We made that happen in the simulation;
that it is what the torture met is inferred.
**Fix.** A shard sends a store no release before that store has confirmed the earlier words to keep. One of those that the
network delays for longer still leaves the copy to a review. Test: `TestAStoreHearsOfACommitBeforeItsRelease`.

## With a quota, a shard hung after a change of leader

**Symptom.** Under faults and an operator's commands, a shard had a Raft leader and served nobody for minutes.
**Cause.** A leader follows the other shards' usage in a loop of long polls, which ended only on an error. A node's calls to
itself skip the socket, and were answered even after their context had ended. So the loop spun, its leadership never
finished, and the node's next one waited for that. The simulated network has no such short cut.
**Fix.** Such a call fails as any other, and the loop looks too. Test: `TestACallToOneselfFailsOnceItsContextHasEnded`.

## The simulation's checks, once stores can be removed

A second reader accepted these changes. The checks of health and tidiness pass over removed stores, which no seed of
`TestFaults` has, and still demand as many stores as there are servers. Versions are compared with their digests, which is
stricter. Odd seeds give their clients credentials, with the same load and faults; the trusted path keeps half the seeds.

## ENOTCONN long after a mount was killed (a bug in the test)

A second reader accepted b71d1c1. The judge took ENOTCONN through a descriptor of a killed mount for a violation once the
mount had been started again. It is now allowed only if a recorded kill lies between the opening of that descriptor and
the call, where no file system could answer otherwise. `TestJudge` shows that a later descriptor is still reported.

## Two releases of one hold (a bug in the test)

A second reader accepted af3739b: a second release does nothing, so the audit must have one deed, and still may not have
none. The same reader accepted that a test of stores puts its rot at byte 5,000, where the data now is.

## Second readings of two tests that were adapted

Accepted, by reading. The console's test keeps saving until it sees save times, which a new leader of the timeline
forgets; it asserts the same. The fuzz tests of the control messages have the same seeds and more. Three operations that
the first now passes over were unknown to its dispatcher before, and the second covers them.

## The race detector crashes (a bug in Go)

**Symptom.** Under `-race`, the client's tests died without a word in 2 of 21 runs.
**Cause.** The word was "ThreadSanitizer: CHECK failed", which our test report swallowed. Go 1.26 gives all timers of
one simulated clock a single context in the detector, and two threads can use it at once (go.dev/issue/78156). Sixteen
goroutines that only wait for timers show it, with none of our code.
**Fix.** CI runs each test that has such a clock in a process of its own, with one thread. The tests, their seeds and
their simulated times are the same, and the detector judges by order, not by overlap. Without `-race` they still run
on many threads.

A second reader accepted this, by reading: every package falls in one of the two halves, and a failure in either fails
the step. Two things are weaker. One thread tries fewer orders, and tests no longer share a process. And a hang is now
called after 45 minutes for each test, not 15 for each package.

## A link that never returns

**Symptom.** In a campaign, a `link` hung for good, with its directory locked.
**Cause.** It had waited in the log until its replaced source was reaped, so the shard said ESTALE. The mount looked for
a stale name on the way, found only true ones, and tried again for as long as any name was in doubt. None ever ceased
to be, since the waiting request itself held back the horizon. The loop was as old as the check of paths.
**Fix.** A request examines each name once.

## Two more changes to tests

A second reader accepted both, by reading. The benchmark's test expects four phases, since a control phase was added, and
still demands an unhealthy cluster while the store is dead. The hostile babbler opens a new session every 15 s. It sends as
many calls, has the same least number accepted, and ends with the same check; it no longer babbles from a fenced session.

## A link beside its own mount's rename

**Symptom.** Once in about 17,000 links, the new name led to a file that another client had replaced 30 ms before the call.
**Cause.** The link passed the stale name, and then waited for the directory's lock, which this mount's own
rename onto that name held. The rename made the mount forget the name, so nothing was left to check. Opens had been
guarded against half of this, and links not at all.
**Fix.** A name that this mount removes stays in doubt like any other. The first fix (8932e6d) left the same race on a
directory's name, as too narrow to matter. It is not: a rename that waits behind a write keeps it open, and a test showed it
at once. Names with a change under way had been exempt from the check so that no retry would fail on them. Retries are now
safe by themselves, so the exemption is gone, and the special case for opens with it.

A second reader accepted the port of `retry_test.go` to that: it still demands that a name under change is in doubt for
the first try and not for the retry. Scripts that showed both bugs in `link` every time pass on adebd7a.

## Paths from inside a moved directory

**Symptom.** A `link` or `rename` with one path from a descriptor inside a directory that another client had just moved gave
ESTALE, or EEXIST for a name that was free. Once, so did an open.
**Cause.** The mount guessed what a lookup was for, and so what the kernel would do after ESTALE.
**Fix.** It [reads that from the caller's stack](kernel-caches.md#from-guessing-to-looking). The random comparison now draws such
paths, and a name may be on both paths of a call. It still leaves out the exchange of a name with itself, which never reaches the mount.

## `up` took ports that the kernel gives to outgoing connections

**Symptom.** On a machine whose outgoing ports start at 16384, one `realmfs up` in eleven failed with "address already in use".
**Cause.** It took for granted that they start at 32768, so its first nodes' connections could take the ports of its later ones.
**Fix.** It asks the kernel. Test: `TestPortsStayBelowThoseOfOutgoingConnections`.

## Paths from descriptors in the random comparison

A second reader accepted the wider `random_test.go`, and the removal of a test together with the guess that it tested. One
thing had been lost: exchanges of two directories with the same last name. They are back, and 800 sequences pass.

## Status advised a command that was then refused

**Symptom.** On two cores, a test ran the `force-recovery` that `status` had offered, and was told that too few metas answer.
**Cause.** A waiting meta offered it even when it was alone. There, the second meta had not yet begun to listen.
**Fix.** Without a majority it advises what the refusal would: start empty metas first. That test is unchanged.

## A retry that met a second move

**Symptom.** With racing calls, an open from a descriptor gave ESTALE, in two of four loaded runs.
**Cause.** A retry was excused only from the names that had proved stale. The descriptor's directory moved again between the tries.
**Fix.** A retry's first lookup is where its path begins, and each later one is where the last has led. Nothing above those is checked.

## `bind` tried again

**Cause.** Found by reading. The kernel never retries `bind`, so the mount took the program's own next try for the retry, and excused it.
**Fix.** It leaves no excuse, and answers ESTALE only once the stale name has expired.

## A clock that had been ahead stopped a schedule

**Cause.** Found by reading. A snapshot was due once the newest was older than the slot, which one from next year never was.
**Fix.** A snapshot dated more than two slots ahead counts as old. That was only half: with the clock set back on real machines,
the same leader still waited for the time that it had planned. A round that is more than a slot away is now due at once.

## Two additions to the judge

A second reader accepted both. EIO is excused after an operator's fence, as after any other, and a wait for a lock is not
judged as a delay. They touch only a new fault and a new call.

## A leader that limps

**Symptom.** Calls waited 25 to 32 s while one meta was half alive (`torture --rounds sick --seed 22 --duration 7m`). No answer was wrong.
**Cause.** Raft keeps a leader for as long as its heartbeats arrive. They did arrive from one that lost only packets of over
1,400 bytes, and from one that was stopped 95% of the time, in short spells.
**Fix.** (`replica/slow_leader.go`) Each second or two a batch is padded to 10 KiB, so the first kind falls silent. A member whose ticks keep coming
late says so, hands its groups to one that does not, and is not given them back meanwhile. Our first measure, late for longer than
the tick itself, missed an idle member that was held up 99% of the time.

## A slow write was started afresh until it was too late

**Symptom.** While 10,000 clients were starting, four closes took 5.1 to 5.4 s, on machines whose cores were all busy.
**Cause.** As far as the records show: each had to dial three stores, ran out of patience, and began again with three others.
**Fix.** A small write also [goes on where it was](the-whole-farm.md#the-third-round). Test:
`TestASmallWriteToSlowStoresIsNotStartedAfreshAgainAndAgain`. The first form of that lost three sessions in 10,000 starts:
an attempt that won between two lines of the loop ended the write with an error. The winner is now looked for once, after
any error. No test can place a goroutine there; the farm found it.
**Still open.** If the stores themselves are too few and small for such a start, closes [still pass 5 s](past-runs-at-scale.md#on-553-small-machines).

## A great deletion held back all other space

**Symptom.** While a million clones were trimmed beside the main job, the stores grew by 190 MB a second until the disk was full.
**Cause.** Deleted snapshots were trimmed oldest first, so those that retention deleted meanwhile waited for the whole backlog.
It had always been so, and a gentler pace made it last long enough to show.
**Fix.** Each command works on both ends of the list. Test: `TestAGreatDeletionHoldsBackNoOtherSnapshotsSpace`.

The next campaign found a third kind: a leader that lost 15% of its packets kept its groups, or got them back, and walks of a whole
tree took 25 s. Batches now carry their sender's clock, so a member sees which come a TCP timeout late. No group is handed back over a link
where that keeps happening, and a member all of whose links do it hands over. TCP's own counters would miss packets that are dropped on
their way out, and the simulation has none.

## A killed mount that cannot end

**Symptom.** Once, a mount that had got SIGKILL never ended, and its callers hung unkillably. No answer was wrong.
**Cause.** One of its threads was telling the kernel to drop a name, and slept on the directory's lock. The lock's holder waited for
an answer from the dead mount, and the sleeping thread kept `/dev/fuse` open. A purge of pages can do the same.
**Fix.** A second process aborts the connection when the mount dies ([mappings](mappings.md)). Test: `TestPageCache`, under `scripts/old-kernel`.

## Five wrong answers from the page cache, and setuid that survived

**Symptom.** Stores to a mapping were not confirmed by a close, writes beside a mapping were lost, an open descriptor read old bytes,
snapshots held half a write, and a write left setuid or setgid in place.
**Cause.** The mount trusted the file's mtime, the caller's process id and its own last view of the mode. No test had two descriptors on a mapped file.
**Fix.** See [mappings](mappings.md). Tests: `TestPageCache` and `privileges.sh`.

## The judge took names for ages

**Symptom.** After the leader's clock was set back two hours, the judge reported that retention had deleted the newest snapshots.
**Cause.** The judge's: it ordered scheduled snapshots by their names, which have that clock's time.
**Fix.** It orders them by sequence, with the same limits, and has a story for it. A second reader accepted this.

## A fenced writer corrupted a finished frame, and a child's close hid a loss

**Symptom.** A descriptor with nothing unconfirmed wrote on after its mount was fenced. And after a lost write, running any
child process let the mount accept changes again.
**Cause and fix.** See [after a fence](after-a-fence.md). Tests: `client/fence_test.go`, and `TestFencedWriters` on a real mount.

## One commit could release a version that it had named again

**Symptom.** None seen. It was found by reading, and needs a client that does not follow the protocol.
**Cause.** A commit could overwrite or truncate away a version of its own session, name that version again in another file,
and declare it settled. The shard had listed the version for release at the first step, and never looked again. The
stores dropped it, and a later snapshot held a file without data.
**Fix.** The shard decides what to tell the stores at the end of the command. Test: `TestAVersionThatOneCommitDropsAndNamesAgainIsKept`.

## After a forced recovery, new files read back the bytes of lost ones

**Symptom.** 6 of 240 confirmed files had other files' bytes, while `status` and `fsck` were clean. With two crews, a shard that
had gone back never served again, and shards that were ahead of the timeline skipped its new events.
**Cause.** The timeline used its positions again, and with them sessions and versions' names. A store took the write for a repeat.
Nothing compared a shard's history with the timeline's.
**Fix.** A recovery begins [a new era](eras.md), and a store compares the bytes of a repeat. Tests: `TestForcedRecoveryUsesNoNameAgain`
and the others in its file, `TestRecoveries`, and `TestARepeatMustHaveTheSameBytes`.

## A rollback failed writers in other directories

**Symptom.** A rollback of one shot gave EIO to a writer in another show on the same mount, and ended that mount's locks.
**Cause and fix.** See [a rollback and its writers](rollback-and-writers.md). Tests: `sim/rivals_test.go`, and `TestRollbackUnderAWriter` on real mounts.

## Repair that never ended

**Symptom.** After one store was lost in a nearly full cluster, data stayed at two copies, even when empty stores were added.
**Cause.** Repair chose a newcomer without regard to its room, and never chose again.
**Fix.** See [placing by bytes](placing-by-bytes.md). Tests: `TestNearlyFullStores`, `TestANewcomerThatFillsUpIsReplaced`.

A hung disk, a group without a source and a long backlog could each stop repair too: see [repair that always finishes](repair-that-finishes.md).

## Healthy while full

**Symptom.** `status` said Healthy while every write got ENOSPC, and `snapshot frames` succeeded on a snapshot without frames.
**Cause.** Both looked only for faults in what was there.
**Fix.** A cluster is healthy only if some group has room, and a snapshot is ready only if it has frames.

## Two commits with one number shared one decision

**Symptom.** A client that was limited to one subtree removed a directory that had a held snapshot.
**Cause.** An attempt across shards did not name the shard that drove it.
**Fix.** It does. [The journal](bounded-commands.md) has more. Test: `TestTwoCommitsWithOneNumberShareNoDecision`.

## Writing many files with large extended attributes lost the session

**Symptom.** A client that had changed 140 open files, each with 64 KiB of extended attributes, got EIO.
**Cause.** The answer to the commit held every inode, and was larger than a message may be.
**Fix.** The answer has only the first MiB of inodes, and the client ends a step at 4 MiB of them.
Test: `TestAnHonestClientsStepsStayLight`.

## Commits were accepted after `clients fence` had returned

**Cause.** The command returned when the timeline had the entry, and the shards apply that a moment later.
**Fix.** It waits for all shards. Test: `TestNoCommitIsAcceptedOnceAFenceHasReturned`.

## A read-only credential could get every client fenced

**Symptom.** A few KiB of headers filled a server's memory for calls, so heartbeats and the revocation itself were turned away.
Requests full of empty elements took gigabytes to decode, and long lists of claims stayed on every replica.
**Cause.** All callers shared one pool, and only the encoded size of a request had a limit.
**Fix.** See [budgets](budgets.md). Tests: `transport/budget_test.go`, `wire/weigh_test.go` and `hostile/absurd_test.go`.

## Other users of a machine could misuse `up`, the profiles and a mount

**Symptom.** Root's `up --dir` overwrote the target of a link that another user had planted. Any local user could fetch
profiles, or block everybody's diffs and rollbacks with 64 idle ioctls.
**Cause.** `up` trusted the path that it was given, loopback was taken for a proof of identity, and one limit was shared by all users.
**Fix.** `up` refuses a directory that another user can change. Opening each file without following links would not have covered the
servers, which use their paths for as long as they run. Profiles go by the owner of the caller's socket, and the limit is for each user.
Tests: `TestUpRefusesWhatAnotherUserControls`, `TestProfilesAreNotForOtherLocalUsers` and `TestDeskIsBounded`.

## Safe to review with 11 of 24 frames

**Symptom.** The console called a snapshot safe that had 11 beauty frames, one of them cut short, beside 24 depth frames.
**Cause.** A sequence was held only to its own first and last number, and no frame was read.
**Fix.** See [safe to review](safe-to-review.md). Tests: `TestVerdicts`, `frame-ranges.sh`, `TestConsole`.

## A close confirmed stores that a full cluster had refused

Several descriptors mapped one file, and the kernel's write-back got ENOSPC. The kernel tells only the first close of
that, so the descriptor that had stored closed with success, and its store was gone (P1). The `full` round found it as
soon as the fault load had mappings. Now every handle that may have made those stores fails its close and its fsync
(`TestEveryHandleThatMayHaveStoredHearsOfARefusedWriteBack`).

## One stray report began a recovery

The timeline took any report with a position from its future as proof that it had gone back, stopped the cluster and
fenced every client. The test that sends malformed messages found it. The leader now calls the store back first.

## A reader never heard that its snapshot was deleted

Once clients cached a snapshot's metadata for good, an open descriptor went on reading a deleted snapshot, and its test had been
changed to allow that. A read now asks the shard again once the file's record is a second old (`TestSnapDirectories`).

## Gaps in the read leases

A second reading found nine, among them a stale listing, an open file that was removed, and snapshots that waited for readers.
[Checking the read leases](checking-read-leases.md) lists each with its fix and its test.

## A recovery took a directory out of its snapshots

A shard had applied the removal of a directory, and the recovery then put that directory back into the tree. Its new link said that it
had no older ones, so no snapshot seemed to hold it, and the next change did not keep its inode for them (P3). A seed of `TestRecoveries`
found it. A new link now looks for older ones (`TestPitfallADirectoryThatIsPutBackForgetsItsSnapshots`).

## A store that had left its group deleted the last copy

A store that was away for a minute was replaced, and on its return dropped all that it had of the group. It trusted that the members still had
what they had when it left. If they had lost a version meanwhile, or an operator had given one up, the only copy went. Reading the new placement
beside the giving up of versions found it. It now asks the members first (`TestAStoreThatHasLeftItsGroupKeepsAndHandsOverTheLastCopy`).

## A launch kept three stores overloaded, and their proxies idle

A proxy's fetch ended when its first reader gave up. Once a group was slow, no proxy ever got a copy, and all readers went back to the group.
A [launch of 4,000 mounts](job-launch.md#the-stores-collapse) found it. The fetch now outlives its caller (`TestAProxyKeepsACopyThatCameAfterItsReaderGaveUp`).

## Deleting a snapshot that one had just read took half a second

The deletion waited for the deleting client's own promise, and the kernel held up that mount's next `mkdir` in the same `.snap`. The p99 of snapshot requests
was 0.4 s on an idle farm. The client now gives its promise up (`TestR17AReaderThatDeletesASnapshotWaitsOnlyForOtherReaders`).

## A local cluster that waited 56 s to start

The farm's test once ran out of its minute, because its nodes started 56 s after the command did. All clusters of a machine choose
their ports under one lock, which was released by closing its descriptor. A child that is forked meanwhile shares that descriptor until
it has finished `exec`, and `exec` can wait for a paused mount. The lock is now released explicitly. We inferred this cause from the code,
and did not reproduce the stall.

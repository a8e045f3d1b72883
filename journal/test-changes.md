# Changes to the fault tests and their judge

When a fault test fails, we fix the system. A test changes only if it was wrong or too weak, and its replacement
must be at least as strict. Each entry says what changed, why, and who read it. A second reader is somebody who did
not write the change.

## The load gains mappings, children, io_uring, users and readings by path

[The new workloads](checking-the-mount.md) and their rules are in files of their own. These things changed in what was there:

| Change | Why | Why it is as strict |
|---|---|---|
| Each mount has a writer that is an ordinary user and one that runs children, and one makes large writes. One more writer uses io_uring. | They are new cases. | They start after the old jobs, which keep their random numbers. The tree that must be read in 5 s is larger. |
| The shared directories have mode 777. | Ordinary users write in them. | No rule looked at those modes. |
| `mount.1` runs in a pid namespace of its own. | Containers do. | It has the same load and rules. The other mounts run as before. |
| A stage is read with `stat` by path again, which undoes that part of 806b047. | A call by path must see the latest rollback. | It no longer opens the file first, which refreshed the attributes. |
| The judge knows `spawn` as a call that changes and confirms nothing, expects the audit to have the snapshots of areas, and allows the new readings no ENOSPC. | They are new calls. | No old call is judged differently. |
| The 40 s test demands that the new workloads did something. A second test plays one `wake` round. | | Its seed, length and old demands are the same. |

The `wake` round is played only when it is named, so every old seed plays the faults that it did. The function `tellTwice` was
also split out of `TestJudge`, which this entry had left out. It tells the same stories in the same way.

A second reader compared the load and the judge with d6cd3c2, and found no old rule weaker. Three of the new rules were looser
than the promises. They are [tightened below](#mapped-files-late-writers-and-the-cache-on-disk).

## Shortened tests, restored

- 596c715 cut the power at only every fifth sync in `TestPowerCutWhileBlobsAreSetAside`, and ran 24 rounds instead of 60 in
  `TestSmallVersionsAreCopiedOnceWhileLargeOnesComeAndGo`. Both are as they were before it.
- b8f8e37 gave `TestMetaThatReadsRotRecoversByItself` 300 names instead of 1,000. It has 1,000 again. That commit also made
  the set-up restart the meta until it has written tables. We kept that, since without tables there is nothing to spoil.

A second reader compared all three with what this entry says, and found them restored.

## Changes from before this record began

We found these afterwards, in the history of the fault tests and in [bugs.md](bugs.md), which has the details. Changes that
only added a fault, a workload or a rule are left out. "None recorded" means that the journal names no second reader.

| Commit | Change | Effect | Second reader |
|---|---|---|---|
| b401bd0, 6609c79 | The judge allows ESTALE on an open file that had no name when its mount was fenced. | Looser; the second commit narrowed it | Accepted, later |
| d46c738 | Writers rest through lulls, and more calls count as confirming. | Less load, and stricter rules | Accepted, later |
| bf9a514 | The judge allows errors anywhere on a mount whose write a rollback took, and seven rivals in eight became idle. | Looser, to fit the system | Accepted, once undone |
| 666e42c | A restore that fails may have happened, if another rollback ended its mount's session. | Looser, to fit the system | Accepted, once undone |
| 806b047 | The load opens a stage's file before it reads the attributes. | Looser, to fit the system; now undone | Accepted, once undone |
| c460a6f | Roaming writers do without `chmod`, which could follow an old name. | A case left out, to fit the system; publishers now make it | Read later: the old rules are as strict. But roaming writers escape the delay limits, the check of fences, P2's single cut and P1's rule for the mount that asks. |
| a72e07e | The judge allows EIO while a killed mount's threads are dying. | Looser, for an answer of the kernel's | Accepted |
| 8859c76 | Each cluster has a mount namespace, so that its disks can be mounted again. | The same | Accepted |
| 5b0e75c, 98bab96, 9071cb5 | A short run in which too little happened could add further seeds, and a call on a snapshot could get ESTALE. | Looser; both undone | Not accepted |
| d5bcbd8 | A link may get ENOENT only during a replacement, and no longer for a second after it. | Stricter | Accepted, later |
| b71d1c1 | A descriptor of a killed mount may give ENOTCONN however late. | Looser, for an answer of the kernel's | Accepted |
| af3739b | Two releases of one hold make one line in the audit. | Corrected | Accepted |
| 68df702 | An operator's fence excuses EIO, and a wait for a lock is no delay. | Only for a new fault and a new call | Accepted |
| 0ffe51b | The final reading may take several snapshots at once, if asked to. | The same by default | Accepted, later |
| 82883ca | Scheduled snapshots are ordered by sequence, and not by name. | Corrected | Accepted |
| b7184af | In the Raft host's random test, syncs take no time while a member opens or closes. | Mends a hang of the test | Accepted, later |
| 0610d7a | In the simulation, stores that are down or full no longer excuse a fence. | Stricter | Accepted, later |
| be2684a | On a simulated network that loses messages, 6 s count towards the 30. A meta's tables no longer rot there. | Looser | Accepted, with reservations |
| 12b3727, 8501896 | After rot in one meta, the simulation damaged no second one. | Looser, and it hid a bug; undone | Not accepted |
| 8fabe0a | The check of diffs is waived below a directory that was renamed away. | Corrected | Read later: looser, but a valid correction. One diff in four also came to cover a single name, which changed old seeds' workloads. |
| 5446c00 | The simulation's checks of health pass over removed stores, and compare digests. | Stricter | Accepted |
| 2fd0821 | The client's test of a full disk demands that writes wait, where it had demanded EIO. | Follows a change of design | Accepted, later |
| 1733d15 | The test of open frames ran while no rollback did. | Looser, and it hid a bug; undone | Accepted, once undone |
| 9169adb | A candidate catches up before it stands, in two tests of votes. | Mends the set-up | Accepted |
| ceb63ad | A store's test puts its rot at byte 5,000, where the data had moved. | The same | Accepted |
| 596c715, b8f8e37 | Three tests were shortened to save time. | Looser; now undone | Accepted, once undone |
| f2f0a85 | The tests of trimming's cost use 20 files and 20 snapshots, instead of 50 and 40. They inject no faults. | Smaller, with a tighter bound | Accepted, later |

## Writers of a fenced session

- `TestPitfallNoChangeSucceedsAfterAWriteWasLostInSilence` (client) demanded that a descriptor which had written nothing works
  after a fence. That was the bug. It now demands that every call on it fails.
- `TestAFenceThatLosesOnlyLocksFailsOnlyTheirHandles` (client) wrote through such a descriptor. Its two handles are now read-only,
  so it still shows that a lost lock fails its own handle and no other, and that the client is not stuck.
- The simulation's renderer flushes its handles before it closes them after a lost session. Two checks are new: each handle from
  before the loss must fail, and the flushes must not end the refusal of changes. The old checks are all kept.
- Its model expected an idle handle to work on after a fence, so seed 4 failed once that was refused. A renderer that holds such a handle
  now goes through the checks for a lost session at once. They still fail the trial if nothing explains the loss.

A second reader compared these with d6cd3c2. The two client tests had demanded what P5 forbids, and all four are now stricter.

## Two rounds for several crews

`crew-outage` and `forced-recovery` are new, in `internal/lab/faults/recovery.go`. They are in the deck only when they are named, so
every seed deals what it did. The judge is unchanged. The second round tells it that an operator has fenced every mount and that every
store starts again, which is what a forced recovery does. The planted bug `p1-snapshot-takes-effect-late` has its lines of context
refreshed, and plants what it did.

A second reader found the judge unchanged by this. In `forced-recovery` it excuses EIO on every mount and sets no time limit, but it
still demands every confirmed write and snapshot. That round does not test a recovery which loses confirmed changes.

## A rollback excuses no error outside its tree

- The judge had been widened (bf9a514, 666e42c) to treat a mount whose rival lost a write as fenced. That excuse is removed from the checks of errors,
  orphans, refused restores, frames and quotas. A rival may no longer get EIO from a rollback, which the judge had allowed even before. The check that a
  refused restore has not happened came with that commit, and stays. The four stories that relied on the excuse are replaced by four that don't.
- All rivals in the load are busy again, with the gaps and fsync rates that they had before bf9a514. Seven in eight had been made idle.
- `TestPausedWriterDelaysNoRollbackAndGetsAnError` expects ESTALE in place of EIO, with the same time limit. It asks for no flush, as before;
  `TestRollbackAsksWritersToFlushAndWaitsOnlyAMoment` bounds the wait with one.
- `TestRollbackUnderOnesOwnWritesTellsItsOutcome` expects ESTALE too. The rollback no longer ends the session, so the test fences it, to reach the same code.

A second reader compared the judge and the rivals with those before bf9a514. The excuse is gone from every check, and the gaps and rates are
the old ones. Both tests keep their limits. All of this is stricter than d6cd3c2.

## Repair on full stores and hung disks

No limit, workload or seed of an existing test changed.

- `faults/disks.go`: `fill` now calls `fillWhile`, so that a round can keep a disk full until a repair has ended. For its old callers it does the same as before.
- `faults/rounds.go` lists the new rounds `hung-store` and `full-newcomers`. They are played only when named, so other seeds play as before.
- `sim/inspect.go`: the listing of names moved from `checkNames` into a function of its own. It checks the same.
- The planted bug `drain-does-not-wait` was written anew for the new planner. It still makes a group count as whole before its new member has fetched anything.
- `TestNearlyFullStores` is new, and was changed once after it failed (seed 14). It had demanded the words "the cluster is full" after the first ENOSPC, though a move had just made
  room and `status` rightly named the move. It now fails if `status` is healthy after any ENOSPC, and writes on until it gets those words.
- An idle store now syncs a probe file every three seconds. A simulated power cut that waits for a store's next sync can therefore fall on the probe, if the store is idle for that long.

A second reader compared these, and found the old tests as strict as before. `TestNearlyFullStores` is **looser than its first version**,
since the words may now come at the twentieth ENOSPC instead of the first. The reader accepts that, because the first version demanded a
false statement, and the promise that a full cluster is never called healthy is now checked at every refusal. The same commit, 4aef704,
also made the network of `TestRepairListsEachNameAboutOnce` ten times slower and let it wait three hours instead of one, which
this entry had left out. That test bounds the names that are listed, and a slower repair makes the bound harder to keep.

## Changes that came with the bounds on commands

| Change | Why | Why it is as strict |
|---|---|---|
| `p3-only-first-link.patch` cuts the list of parents at another line. | The loop that it patched has moved into `Table.NewestOfAny`. | It plants the same bug. |
| `p1-snapshot-takes-effect-late.patch` has another line of context. | A line was added after the place where it sleeps. | It plants the same bug. |
| `sim.NoRestores` takes the length of a list instead of a count. | The timeline's status now lists the restores. | The condition is the same. |
| The audit that `sim.Tidy` and `fsck` use also compares entries with the tree and the snapshots. | It missed damage. | Its old check of entries is kept, except for the names that a rollback or a clone is changing at that moment. `Tidy` demands that none is running. |
| `TestSnapshotsShowOnlyWhatWasInside` (hostile) expects the owner, mode and parent of an ancestor in a snapshot, where it expected ESTALE. | A limited mount needs them to check who may read an inherited snapshot. | It is looser by those fields, and demands that no other is sent. `docs/security.md` lists the leak. |

A second reader compared these. The first four are as strict. `TestSnapshotsShowOnlyWhatWasInside` is **looser**: a limited client now learns
the past owner, mode and parent of the directories above its subtree. It could already read their present ones, and P1 to P5 do not depend on this.
The test compares the whole record, and a new one shows that neighbours and listings stay hidden. The reader accepts it as a change of design.

## Frame ranges

`lab/supervisor`, through which the recorded load asks for a snapshot's frames, follows the new signature of `control.Survey`. It finds the
snapshot first, as the command does, and asks for names only, since the load's frames are not images. It still hands the judge the same
facts: which frames exist, and which are empty or open. The judge, the load and their limits are unchanged. A second reader compared it, and agrees.

## Changes that came with removing the path check, and with read leases

| Change | Why | Why it is as strict |
|---|---|---|
| The random comparison with a local disk has no exceptions, and takes 60 steps instead of 20. | `stat`, `link` and exchanges had been excused. | It also compares sizes, modes and link counts, uses `O_PATH` and `chmod`, and lets names change their type. The racing version allows ENOTDIR and EISDIR, which those changes of type cause. |
| `ahead_test.go`, `strict-paths.sh`, and the counts of lookups in two tests are gone. | They tested the shortcuts and the option that were deleted. | `working-directory.sh` makes the same demands of every mount. The checks of answers in those two tests are kept. |
| "Stat storms stay at the client" became "stat sees the latest close". | It allowed `stat` to lag by 1 s. | It allows no lag. The client's lease tests count the calls. |
| The simulation's workers pass no trails, and `crews_test.go` asks a new shard for a removed directory's snapshots instead of sending a trail through it. | The protocol has no trails. | Both show whether the shard has applied the removal. |
| The hostile suite no longer guesses hidden names through trails, and calls `Renew` and `ConfirmSnapshot` too. | The same. | The field that could leak is gone. |
| The shard's unit tests play the leader's part, and list the read leases that a command is turned back for. | Commands must list them. | No assertion changed. |
| `TestSnapDirectories` asked the shard about a deleted snapshot before it expected ESTALE. | A snapshot's metadata is cached for good. | It was looser, and is now undone. |

A second reader compared these with d6cd3c2, and accepts all but the last. **`TestSnapDirectories` had been loosened to fit the system.** With
the added line taken out, it failed. The client now asks the shard again when it reads through a descriptor of a snapshot whose record is a second old.

The reader also found these changes, which had not been recorded. None is in a fault test or a judge.

| Change | Verdict |
|---|---|
| `TestARequestThatWaitsHoldsUpNeitherOthersNorTheEnd` (device) has its file system call `Relieve` before it waits. | Looser. The device used to cope with any wait, and now relies on the mount to announce each. No test shows that the mount always does, but the judge's limit of 5 s would notice a wait for a paused client. |
| `TestCachedAnswersLagBoundedlyAndNeverHideAName` checks the lag through `Stat`, and no longer through `Lookup`. | As strict. A lookup may no longer lag at all. |
| The tests of a stream that gives way, of saves that take turns, of commits that wait for a create, and of counting clones are gone. | They tested mechanisms that were removed. `client/stream_test.go` and `store/clones_test.go` test what replaced them. |
| The simulated network can replace a request's bytes. | Only new tests use that. |

## Forwarding

In `lab/sim/trial_test.go`, the clients of every third seed have the stores forward all writes of more than one byte. Only one write in
25 to 1,000 is large there, so forwarding would otherwise meet few faults. The choice draws no random number, and the workloads,
faults, limits and judges are unchanged. The other two seeds in three keep the default, and so still send small writes to all three stores.
The hostile suite's list of the methods that a writer may call gains `Ping`. A second reader compared these, and agrees.

## Mapped files, late writers and the cache on disk

The second reader of the wider load tightened three of its rules. Each has a new story in `judge_areas_test.go`.

| Before | Now |
|---|---|
| No delay was judged on a mapped file, nor for the two writers of a frame that is rendered again. | The usual limits hold, unless the mount that has the file mapped, or the other writer's mount, is faulted. |
| A full disk excused SIGBUS. | Only a fence or a killed mount does. |
| A disk that had been full at any time since the open excused ENOSPC from `pwrite`, and from a late writer. | It must be full during the call, or have been in the 10 s before. |

`msync`, `fsync` and `close` of a mapped file may still get ENOSPC, if a disk was full since the open. The mount first hears of a store when
the kernel writes it back, so that is the earliest call which can refuse it. `docs/semantics.md` had not said so, and now does.

`torture --disk-cache` is new. It gives all mounts but the first a shared cache on disk, and flips bits in that every two seconds. The judge
is not told, so this excuses nothing. Without the option, a run is as it was.

These changes only add demands. Another reader read them, and found them stricter, with every old seed playing the same faults.
Nothing checks that `--disk-cache` really flipped a bit.

## Reads are no longer gathered

| Change | Why | Why it is as strict |
|---|---|---|
| `TestTheCrewGathersALaunchAndItSeesTheLatestClose` is now `TestALaunchSeesTheLatestClose`. | It demanded that reads go through batches, which were [deleted](job-launch.md). It had begun to fail, on its count of calls, just before. | The answers, the paused members and the time limit are the same. The limit of 100 calls now applies to the next 1,600 opens. The first 800 after the change may each be a call, so in that respect it is looser. |
| The hostile suite no longer calls `Gather`, and the test of budgets fills the pool with `Forward`. | The methods are gone. | A call under a false name is still tried through the relay. |

A second reader compared these. The test of a launch is as strict in its answers and its time limit, and **looser in its count of calls**, which
no promise names. `TestPitfallRequestsCarryTheFurthestPositionHeardOf` also changed, which this entry had left out. It now looks at a `Stat`, since a
lookup may be answered from the cache, and demands the same position.

## Changes that came with checking the read leases

| Change | Why | Why it is as strict |
|---|---|---|
| The simulation has a new test, `TestLeases`, and its cluster can stop a meta gracefully and configure a client. | See [checking the read leases](checking-read-leases.md). | No existing seeded test uses these. |
| `TestR17EveryKindOfChangeIsSeenAtOnce` loses the answers to the holder's polls from the start. | The poll under way brought the recall, so a change that did not wait passed. | It is stricter, and its time limits are unchanged. |
| `TestR17AFileOpenedUnderALeaseOutlivesItsName` first lets an earlier pin end. | That pin kept the file, whatever the leases did. | It is stricter. |

A second reader compared these, and agrees.

The planted bugs `snapshot-goes-while-promised` and `undo-snapshot-is-promised` were refreshed when promises got tokens. They plant the same mistakes.
A second reader ran both, and their tests failed as they should.

## Changes that came with the write log's own package

| Change | Why | Why it is as strict |
|---|---|---|
| The planted bugs `p1-close-does-not-wait` and `p1-loss-is-silent` were made again. | The lines that they change were renamed. | Each plants the same bug, with the same flags. |
| `p1-loss-is-silent` also removes the rule that every writer of a fenced session fails. | That rule came later (`7529c2c`), and told the handles after all. The patch then broke P2 and P4 but not P1, so `plant.sh` called it missed, also before the renaming. | It plants the bug that its title names again. The promise that must be reported and the flags are unchanged. |
| The client's tests of awaited writes, of commits that wait for a create, and of saves that take turns are gone. | So is [what they tested](beside-a-stream.md#three-guesses-that-went). | The check of P2 under many threads remains, as `TestP2ManyThreadsSaveSmallFiles`. It no longer limits the number of commits, which was a check of speed. |

A second reader compared these, and agrees. That reader had seen the same miss at 5415fb6, where the judge reported the planted bug under P4
and close-to-open. The new patch plants a larger bug than the old one, and the judge is unchanged.

## The test of depth under the race detector

`depth.sh` is new since d6cd3c2, and injects no fault. It takes 18 s, and under the race detector it ran into its limit of three minutes
on a busy machine. The metas were trimming the removed tree, which `docs/security.md` now lists as a gap. The script now runs only
without the race detector. That is **looser**. A second reader agrees that it is, and that the slow trimming is a fault of the system which
is still open. The script runs with its old limit in the ordinary suite.

## A refreshed planted bug

`p5-snapshot-waits-for-writers` follows the new signature of the timeline's `flush`. It still makes every snapshot wait the
longest time for its writers, and the independent check caught it. A second reader compared the two patches, and agrees: both pass `maxFlush` whatever was asked, and the rounds and the promise are the same. That reader did not run it.

## A listing keeps all of a snapshot's sequence

The load [cut sequences to 32 bits](fixed/bug-load-cuts-sequences.md), so the judge could take the newest snapshots for the oldest. It now records 64, and the rule is unchanged.
One story uses 2^32 in place of 1. A second reader of [the refused work](refused-work.md) found the same change as strict.

## The test of rot raced with the first scrub

In `TestFsckFindsRotInASnapshotAndTheStoreRepairsIt`, the store's first scrub, 5 s after its start, could mend the flipped bit before `fsck` looked. Only if the store's log shows that, the test flips a bit once more.
`fsck` must still report exactly one damaged copy. A second reader of the refused work found the same change as strict.

## Planted bugs that follow the voiding of leases and the postponing of changes

`r16-leases-survive` follows the code into `internal/meta/shard/void.go`, and still leaves every writer in the tree its lease. `refused-change-recalls` and `no-margin-for-drift` follow the lines around them.
`change-does-not-wait` now also removes the postponement, which is the other way in which a change waits. `held-change-is-not-postponed` is new.
A second reader found each to plant the same bug as before, and saw the simulation's four caught. `r16-leases-survive` was only read.

## Tests of stalls and of the scrub, once their bugs were fixed

The four `snap-stall-*` scripts, which were expected to fail, gave way to tests that count a command's work (`internal/meta/shard/work_test.go`). A second reader found those stricter for what is applied,
since no fast machine can hide a missing budget. They do not measure the leader's own searches before a rollback, which only the scripts' timing showed; the scripts were run once more by hand, and passed.
`TestScrubReachesEverythingDespiteRestarts` had been deleted, and is back with its workload unchanged. A failed set-up now fails it.
The same reader found the test of rot as strict, since the second flip must be reported exactly, and `users.sh` only gained a case.

`TestARollbackThatEndsBeforeItsUndoSnapshotSparesOneOfThatName` took the undo snapshot's name after the freeze, which is [no longer possible](fixed/bug-snap-stall-rollback-start.md). It now moves the target to reach
the same two errors, with the same checks. Two new tests cover its old order. `r16-snapshot-holds-half` follows the changed line, and still lets snapshots
through during a switch. A second reader found both as strict. The test has the same two errors and the same four checks, and the patch still removes the delay and nothing else.
That reader did not run the planted bug.

## Changes that came with the stricter rule for reports

| Change | Why | Why it is as strict |
|---|---|---|
| The simulation's renderer judges "a flush counted as the report of a loss" for each handle, and no longer by whether the client is still stuck. | [Another renderer on the same mount](fixed/bug-sim-flush-counted-as-report.md) may report the loss at that moment. | A handle that held the client up before its flush must do so afterwards, and the client must be stuck. The old rule missed a flush that freed one handle of two. |
| `TestAFenceThatLosesOnlyLocksFailsOnlyTheirHandles` is now `TestAFenceThatLosesALockStopsAllChangesUntilItsOwnerLetsGo`. | It demanded [a bug](fixed/bug-mount-fenced-lock-holder-writes-on.md): a save under a lost lock. | That save must fail. Every other check is kept, and comes after the owner has let go. |
| `TestFencedWriters`: "a writer that exits frees the mount" is now "a writer that has had an error may exit". | It demanded [a bug](fixed/bug-mount-done-marker-without-frame.md). | The old case must now need a reset, in `TestAnErrorThatNoProgramReceivesReportsNoLoss`. |
| `TestP5AFencedMappingIsNotWrittenBackThroughANewHandle` expects EIO from a write and an fsync before its write succeeds. | The refused write-back is a loss that no program has heard of. | Two checks were added, and none removed. |
| `TestAFileIsUnfinishedUntilEachWriterHasClosedOrEnded` lost its last two words, and expects a fenced writer's file to stay unfinished. | It demanded [a bug](fixed/bug-tools-fenced-half-frame-counts-as-finished.md). | It checks the same moment, for the opposite answer. |
| `TestOrphansStayUntilTheHolderHasReported` expects orphans to stay until the session ends, and no longer to go after a time. | It demanded [a bug](fixed/bug-leads-open-removed-file-lost-without-a-fence.md). | `TestASessionThatNeverSaysWhatItHasOpenIsFenced` checks that they still go. |
| `realmfs torture` resets its contained mount when that is stuck on files which are all closed (`resetContainedMount`). | That mount cannot tell the load's `close` from an exit. To carry on by itself it would need [the bug](fixed/bug-mount-done-marker-without-frame.md). | The reset comes no earlier than the release that used to free the mount. The judge, its limits and the load are unchanged, and the other mounts must still carry on by themselves. |
| `TestAReaderCannotKeepOthersRemovedFiles` lets its attacker be fenced, and is no longer expected to fail. | A fence is [the fix](fixed/bug-security-reader-stops-all-reaping.md). | It demands the same: after ten minutes the file is gone. |
| The planted bug `p1-loss-is-silent` was refreshed. | Two lines that it removes have changed. | It plants the same mistake. |

A second reader checked each of these, and found them as strict, with these remarks:

- The simulation's rule missed a flush that frees a *later* handle. It now notes all handles before the first flush.
- The reset of the contained mount changes neither judge nor limits, but that mount no longer shows that it recovers by itself: it doesn't. The judge excuses EIO for about 20 s
  after a fence, and a reset needs about 2 s of the timeline. Of the rounds in CI only `wake` fences, and that faults no meta and is over in about 14 s. In a long campaign,
  an outage that covers the whole 20 s would be reported as a violation. Several rounds of `wake` and `fences` had none.
- The refreshed `p1-loss-is-silent` was planted and run, and the judge reported P1.
- `fenceAll` in `internal/lab/e2e/mounts` also fenced sessions that had ended, and would have failed if one left the list just then. It now skips them. One case there
  waits for the mount to take changes, and no longer counts on a release coming within 1 s; a mount that stayed stuck would still fail it.

Another reader checked the three changes among those remarks, by reading:

- The simulation's rule is stricter. The flush of a fenced handle never waits, so noting the handles earlier misses none that the old rule was sure to see.
- `fenceAll` is as strict. The timeline never lists a live session as stuck, and the function still waits until the mount has lost one.
- The case of `TestFencedWriters` still demands that the mount carries on with no reset. It no longer demands that of the very next change;
  the case "the close by a child reports no loss" still does.

## What a recovery finds lies one level deeper

`TestShardThatIsForcedBackPastForgottenEventsServesAgain` looked for the found directory in the top one. It now looks in `/lost+found.ERA`, makes
the same checks there, and also requires that only root may enter. `TestWhatBecomesOfNamesThatDisagree` expects the same edits as before, with that
directory in place of the top one, after one that names it. A second reader found both as strict.

## The planted bug in which a schedule waits for readers

A schedule now takes a snapshot before it expires the old one, in a command of its own. So with the same patch the new snapshot no longer waits, and
`TestR17AScheduleWaitsForNoReaderOfWhatExpires`, which is unchanged, passes. What the patch still holds up is the rest of the round. It now names a new
test, `TestR17AnExpiryWaitsForNoReaderInAnotherDirectory`, which fails with it. A second reader saw it fail so, and found this as strict: the patch
is the same, and the old test still runs.

## Half of a rollback

`TestNoRecoveryLeavesHalfOfARollback` was expected to fail, and allowed a refusal or any two frames that agree. Its successor,
`TestARecoveryRepeatsAHalfDoneRollback`, requires the snapshot's contents in both,
also for a rollback by name, and that the later work is in the undo snapshot which `status` names, or among what the recovery has found.
A second reader found it stricter. It takes its snapshot of the top directory, so the old form's snapshot of the shot itself is now in `repeat_test.go`.

## Changes that came with the fixes to rollbacks

| Change | Why | Why it is as strict |
|---|---|---|
| `TestResumedCloneIsFinishedOrLeavesNothing` is no longer expected to fail, and runs with the heavy tests. | [Its bug](fixed/bug-leads-refused-clone-leaves-its-copies.md) is fixed. | It is stricter: the clone must succeed, and a failed set-up fails the test. |
| `TestEachRoleMayCallTheseMethodsOnly` lets supervisors call `Arrival`. | It is a new call, [for a rollback's rights](fixed/bug-security-rollback-destroys-protected-files.md). | The lists are still exact. |
| The load's `Hold` and `Release` pass a snapshot in place of a name. | The signatures changed. | They give no sequence, and so go by name as before. |

A second reader found all three as strict. The clone's test keeps its load, its fault and its limit, and demands more. The roles gain the one method, which answers only about a top inside the caller's subtrees.
The load still demands the same of each hold and release, and the mount now passes more of them on to the timeline.

## A third stamp

In `TestDamagedFilesDoNotKeepAStoreDown`, the case "both stamps" wanted the store to be refilled with three copies, and now wants none: the store
finds its third stamp, and keeps its data. That is stricter. What the case used to check is now `TestAStoreWithoutAnyStampIsRefilled`,
with the same demands and the same wait.

A second reader compared both with 34e1abb, and agrees: the new test has the old case's three versions, 5 s and three checks, and the old case now also forbids any refill.

In the engine's tests of rebuilds, `loseIndex` and `checkWhole` now call `Reassure`, as a store does that has caught up. Without that the engine would delete nothing after
a rebuild, and those tests could no longer see it delete too much. Their demands are unchanged.

A second reader agrees that they are as strict: after `Reassure` the upkeep runs just as it did at 34e1abb, and every check is still there.

Since a start after a crash is wary too, that rig's `crash` now calls `Reassure`, for the same reason. Three simulation tests lost their marks as known bugs, and fail where they skipped:
`TestIdleStoreWithADeadDiskIsNoticed` (one minute for fifteen), `TestFsckIsNotCleanWithTwoDisks` (it also counts the copies) and `TestAStoreOutlivesAMissingSegment` (without its control, a plain restart).

A second reader agrees with all four: the three tests keep their faults and demand as much or more. The control that went, a plain restart, showed nothing of the bug.
But `TestPowerCutWhileBlobsAreSetAside` cuts the power without `crash`, so its upkeep after each cut had silently stopped touching the old segments. It now calls `Reassure` too, and passes. A third reader found that stricter.
A run of the engine's tests that logged each `idle` of a wary engine showed no other, apart from the tests of wariness.

## The load rehearses rollbacks

The 40 s test demands three rollbacks, and [the load left their number to the machine's speed](fixed/bug-too-few-rollbacks.md). Each mount now has one more director, with a small stage.
It starts after the old jobs, which keep their random numbers and their steps. Its rollbacks are watched and judged by the same rules. No seed, length, limit or demand has changed.
One thing is different: the three rollbacks may now be of small stages, so the test no longer fails merely because the large ones were slow to set up.

A second reader judged that **looser**, since a small stage has no rollback of a part, under a rival or of many changes. So the judge counts the rollbacks of full stages apart, and without the race detector
the test demands three of those, with the old seed and length. Under the race detector it takes any three, and there it remains looser: the old demand measured how fast the detector is on a busy machine.
CI runs both, so it passes nothing that lacks the three full rollbacks. Every rollback is judged in both.

That exception has since been removed, so the test is as strict as at 34e1abb, with and without the detector. It now runs alone in CI. One run under the detector, on 32 busy cores, rolled back 30 full stages.
A second reader compared the file with that of 34e1abb: it differs only by the added demand for three full stages, which holds with and without the detector. It is as strict.

The record also keeps [all 64 bits of a snapshot's sequence](fixed/bug-load-cuts-sequences.md). The rule that uses them is unchanged, and a second reader found it as strict.

## Two mistakes in the simulation's model

| Change | Why | Why it is as strict |
|---|---|---|
| `checkDiff` takes a link for one that came with its directory, even if another link of the same file had that path. | It [refused a true diff](fixed/bug-diff-lacks-a-removal.md). | The diff must now account for the link that had the path. Before, it could leave that out. |
| After a lost session, a renderer writes a file once more if no image shows whether its last write survived. | It [guessed, and was wrong](fixed/bug-link-count-after-a-second-rollback.md). | What may survive is judged as before, and first. The write keeps the file's bytes, and every later comparison is exact. |

A second reader found both as strict. The first changes the answer only where one file has both paths, and then demands a line for the link that really went. The second replaces a guess, and excuses nothing.
`checkDiff` has always had [a blind spot](fixed/bug-diff-lacks-a-removal.md), which a new test covers.

## Leases by the operator's word, and no trust in a majority

| Change | Why it is as strict |
|---|---|
| The simulation, `labtest.Main`, `realmfs torture`, the benchmarks and their scripts turn read leases on. | They had them before, and would have lost them on a virtual machine. `TestPromisesHoldWithoutReadLeases` is added. |
| `TestR17ACutOffLeaderAnswersNoRead` replaces `TestR17ACutOffLeaderSoonStopsAnsweringReads` and `TestR17ANewLeaderServesNothingWhileTheOldOneMay`. | The first allowed a cut-off leader 0.1 s of answers, and the second demanded that its successor wait those out. The new test allows none. |
| The planted bugs `quorum-is-trusted-for-ever` and `new-leader-serves-at-once` are gone, and three others follow the code. | The lines that the two changed no longer exist. |

A second reader found these as strict. The new test waits twice as long for an answer that must not come, and from the moment of the cut. `TestR17ADeposedLeaderRenewsNothing`
keeps a planted bug of its own, and the three refreshed ones were run and caught.

## Drains that copy first, and eras that name their disks

| Change | Why it is as strict |
|---|---|
| `TestCopiesAreNumberedAboveThoseOfEveryLostEra` has lost its first sleep. | That kept the dead metas' last messages from their successors, and so hid a bug. |
| In `TestR15ASeatMovesOnlyWhenTheRestCanMakeUpForIt`, a drained seat no longer moves to a spare that has no copy. Its reports now name a leader, and ten cases are added. | The old case demanded the bug. |
| `TestAForcedRecoveryWhoseEraIsSlowToReachTheDisk` names the node whose disk is slow, and a twin slows the other. | The first write of an identity used to be the era's. It is now the other node's offer, so both are tested. |

A second reader found these as strict. The old case of a spare without a copy now demands that nothing moves, and the slow write still falls on the forced node's era.
That reader also changed the founding tests: the case that was expected to fail must now pass, and a narrower one is expected to fail.
A third reader found that stricter: the old cases of 0, 2 and 3 empty stores remain with the same 20 s, one of 5 is added, and each must now also give its reason in `status`. It passed 60 runs of 60.

## Mappings in parallel tests

`testTwoMappings` unmapped a mapping, and its cleanup unmapped the same addresses again. By then another test could have them, which once got ENOMEM from `msync`.
It now lays inaccessible memory over the mapping, which ends it in the same way. The pruner's test gives a node its record of pages directly, since `pagesOf` is gone. Neither demands less.
A second reader agrees: `MAP_FIXED` closes the mapping just as `munmap` does, and the pruner asks only whether a node has that record.
`TestAKilledReaderCostsAMappingNothing` and `testReadIntoMapping` now load a page first, and demand the same. The marked test of a read beside an `mmap` now maps through `O_RDWR`; its `O_RDONLY` form must pass.
A third reader finds the first two as strict in what they were written for. The load does spare `testReadIntoMapping` a reader who opens before the mapping's first use, which the known issue names.
`TestAnAsynchronousReadSeesAFileGrow` lost its mark, and waits up to 30 s where it slept 1.1 s. So it shows that the size arrives, and not that it does within a second.

## The race in frame-ranges.sh

`ln -f` goes by way of a random name. When that had a digit, the check took it for a frame that it cannot read, and refused the snapshot: five of six runs failed.
For a while the script linked under a hidden name, which hid a bug: `--when-complete` must wait for a temporary name to go. That is fixed, so a second reader put `ln -f` back. Six runs of six passed.

## The undo snapshot's name is reserved

`TestARollbackThatEndsBeforeItsUndoSnapshotSparesOneOfThatName` can no longer take that name during the rollback, so it moves the target to meet one that has it. It demands the same
errors and the same files. The planted bug `r16-snapshot-holds-half` removes the same check as before. A second reader found both as strict, by reading.

## CI runs the fault tests alone

They judge time, and used to share the machine with every other package. `scripts/test` and `.ci/run` now run them after the others. The tests themselves are unchanged by that.
A second reader read both scripts: the package is left out of the ordinary and the heavy part, and is run whole in its own, and once more with the race detector.

## The output of a script

The scripts of `TestMounts` [no longer write to a pipe of the test's process](fixed/bug-script-fails-on-a-late-pipe.md). Their contents, exit codes and time limit are unchanged.
A process that a script leaves behind with its output open now has the rest of the three minutes to end, and not one second. No script uses that as a check.
A second reader found the checks of the file system as strict, and saw in a shell that a failing script still fails and that one out of time is killed. They think a stall of the test's own process the likelier cause,
since another test pauses a meta while it has a file mapped.

## A copy that was cut short

The new test "a store beside the range stays" failed once with a copy of three times 64 KiB. It ignored the count of `copy_file_range`, and the kernel ends its own copy early when a signal comes. A timer
did the same to a copy on a local file system. The test now calls again until the source ends, and makes the same demands of the result. Its first call, which the fix is about, is unchanged.
A second reader found it as strict.

That reader also saw that `TestAKilledReaderCostsAMappingNothing` holds a changed file open while its meta is paused for two seconds. A program that another test starts then must wait, which could
spoil the timing of `TestPausedWriters`, and may have made [the late pipe](fixed/bug-script-fails-on-a-late-pipe.md). As they proposed, it now runs alone, and is otherwise unchanged.

## Writes that never find room

`TestWritesThatNeverFindRoomAreLostLoudlyAndDeletingWorksAgain` demanded that accepted writes be thrown away after 90 s, which [was the bug](fixed/bug-mount-full-cluster-loses-accepted-writes.md).
It is now `TestWritesThatWaitForRoomAreLostOnlyToAFenceAndDeletingWorksAgain`: the session must outlast three minutes, an operator then fences it, and every later check is as it was.
`TestEachRoleMayCallTheseMethodsOnly` lets writers call the two new methods `Reserve` and `Prospect`, and the test of bad input sends those and `Releasing` too.
A second reader found these as strict: the unlink still fails with EIO, only the cause of the loss differs, and both new methods check the session's pass. The old test's demand that the wait ends by itself is now
[a marked test](limits/bug-deleting-waits-behind-writes-without-room.md).

## The rules for a short page

`TestPagesEndShortOnlyWhereTheKernelWillKnow` tested guesses that [are gone](bug-check-read-beside-overwrite-gives-zeros.md). `TestPagesEndShortOnlyWhereTheKernelsSizeHasBeenMeasured` replaces it.
The old one allowed a short answer without a measurement in four cases, and the new one allows it in none. The tests of a shrunk file's last page now end with a `sendfile`, and no longer need root.

`TestAnAsynchronousReadSeesAFileGrowInAContainer` has lost its mark, and waits up to 30 s as its sibling does. Its demand of 2 s has moved to a marked test with many files.
`TestAnUnmountRightAfterACloseLeavesTheFileFinished` has lost its mark, and runs alone, so that no other test's fork keeps the mount busy.

A second reader found these as strict. The demand of 2 s was in a test that was allowed to fail, so 30 s loosens nothing that could fail before. But no test that must pass holds the turns to their second.
The test of short pages leaves out a mount that cannot measure, which still goes by an estimate. `TestAMountThatDiesWithItsGuardFreesItsCallers` has since had its killing of the guard moved to a function.

## Slow links

| Change | Why | Why it is as strict |
|---|---|---|
| `simnet` gains `Throttle`. | Tests need a slow link in simulated time. | It does nothing, and draws no random number, unless a test calls it. No old test does. |
| The scripts for reads and repair on a slow link and for a silent name server, and `TestRepeatedCallNumbersLeaveNothingBehind`, give way to tests beside the code. | Their bugs are fixed. | The new tests allow 2 and 1.5 times the link's time, where the scripts allowed over 5. They use a simulated link and a stand-in for the resolver, so no test runs `tc` or a real resolver now. The test of call numbers demands the hang-up, and does not weigh the heap. |
| `TestAPacedClientsCallsAreAnsweredInTurn` loses its mark, and `FuzzConnection` builds its waiting call with the new type. | | Neither demands anything else. |

A second reader found the throttle, the test of call numbers and the two small changes as strict. The other replacements are not: the simulated link has its own idea of a move, so they measure nothing of
`transport/place.go` over TCP, and a real link [showed a fault](fixed/bug-store-read-collapses-on-a-slow-link.md) that they pass. So the three scripts are back, unchanged but for a path, in `internal/lab/e2e/reproducers/testdata/fixed`.
They judge time, and are run by hand: CI does not run them. All three pass.

That reader also added cases at 128 KiB/s, and made `Throttle` count a call's message as well as its file data, which a meta's chunks need. That only makes the link slower, and a third reader agrees.

## Whole and ordered writes

The reproducer of [mapped stores](fixed/bug-mount-mapped-store-missing-before-done.md) makes its marker by a truncation, since its first case is fixed and is now an ordinary test.
`TestASplitWritePutsOffTheCutUntilItEnds` logs its piece with `WritePiece`, which replaces two calls. Its checks are unchanged.
A second reader found both as strict: the reproducer's first case is the first step of "mapped stores precede later changes".

That reader took the `RWF_DSYNC` case out of "the end of a write is observed", with [its fix](bug-mount-write-cut-in-half.md). It is now the marked `TestAWriteWithRWFDSYNCIsWhole`, which forces the order.
"each piece under RWF_DSYNC is confirmed" checks what is saved. "a stalled write holds up nothing" shares a helper with them, and its checks are unchanged.
A further reader found the shared helper as strict, and the marked test stricter about wholeness. The old case also checked that all of a call that has returned is in another mount's snapshot, which nothing did any more.
"each piece under RWF_DSYNC is confirmed" now checks that too.

## What a recovery leaves half done is renamed

`TestRecoveryStopsAndNamesARollbackThatCannotBeFinished` and `TestRecoveryNamesARollbackThatOnlySomeCrewsRemember` follow the advice of `status`. That now includes renaming the shot back, if
[the recovery has set it aside](fixed/bug-raft-half-done-rollback-is-served.md). They demand the same as before. `TestNoRecoveryLeavesHalfOfARollbackToALostSnapshot` allowed any error, and now demands ENOENT, the line in `status` and the
surviving frame. The control package's stand-in for a mount now returns one full page of snapshots, since the shard does the paging.

A second reader finds these as strict as before: the shot is renamed back only if `status` names the place, and all its frames are still checked. The stand-in still makes the largest answer.
`TestARecoveryFindsAHalfDoneRollbackAmongThousands` is no longer expected to fail. It has twice the clones, made side by side, and a second rollback.
Another reader finds it stricter: the first rollback still precedes all clones and has the same check, and the counts in `status` are checked too. It now has the tag `heavy`.

## Killed callers in a container

`TestCallersCanBeKilledDuringAnOutage` also demanded that a caller of `fsync` or `flock` can be killed on a mount in its own pid namespace. That passed only because [living callers got EINTR too](fixed/bug-mount-container-fsync-eintr.md), and a mount
[cannot tell them apart](fixed/bug-mount-container-killed-caller-hangs.md). That half is now `TestCallersCanBeKilledDuringAnOutageInAContainer`, with the same steps and limit, and is expected to fail. The other half is unchanged.
`TestWhatEndsTheWaitOfARequest` lost its case "its limit", with the code that it tested.
A second reader compared them: both halves have the old steps and the old limit, and nothing else was dropped. The marked half is rightly racy, since a caller that is killed before its call begins does end.

## fsck checks the metas, and tests of their faults

The `fsck` by which the fault tests judge [now also checks every seated meta](fixed/bug-leads-fsck-skips-the-followers.md). That only adds demands. The scene in `internal/admin` answers `Scrub` for it.
While `rig.cleanse` waits for a clean `fsck`, it now restarts any node that a corrupt disk has stopped, and not only the store in question, since fsck now needs the metas too. What excuses a stop is unchanged.

The marked tests of a hung meta disk and of a dead spare are ordinary ones under new names. A failed set-up now fails them, and both demand more afterwards. The first has a spare and a third victim, with its limits unchanged.
The six cases of a restart beside a lost meta are unchanged, in three tests: the two with the meta gone keep their marks.

A second reader found `rig.cleanse` as strict as before: it restarts only nodes with a corrupt disk, which `heal` restarts without an alarm too, and its limit is unchanged. It was run in three storms that corrupted both a meta and a store.
The fix for a clean restart beside a lost meta [was then undone](limits/bug-raft-one-dead-one-restarted-waits.md), with its own tests. That case has its mark again.
A second reader found the six cases as strict as at first: the steps and the four minutes are unchanged, the four controls must pass, and both marked ones fail at that limit and not before. `TestRandomFaults` is again as it was
at 34e1abb. The tests that went had come with the fix, among them one of random faults with clean stops. The three cases of a forced recovery are kept, in `TestR15ACleanStopDoesNotLetAnOldDiskUndoAForcedRecovery`.

## A marked attack that no longer attacked

`TestOneMachineCannotFenceThoseThatShareItsCredential` [had come to pass for a wrong reason](bug-security-one-machine-fences-its-credential.md). Its calls now have numbers of their own, and nothing else is changed.
A second reader agrees.

## The tests of stores, and two lists of methods

`depot.setUp`, which was `farm.setUp`, in `internal/lab/sim` now fails a test that cannot be set up, where it skipped it, since its tests are no longer expected to fail. So does one check in `TestRepairGoesOnForTheShardsThatAreUp`.
`TestAReadOfAGivenUpVersionFails` now waits for health before the loss, and also demands that a read waits until the version is given up. `TestEachRoleMayCallTheseMethodsOnly` admits
[the new method `Losses`](fixed/bug-leads-given-up-frame-is-safe-to-review.md) for every role, and the test of bad input sends it nonsense too.

## The wide load, and five more rounds

`realmfs torture --wide` and the rounds `hung-reads`, `bad-sector`, `flood`, `slow-links` and `one-crew` only add, and must be named. So every older seed and test deals what it did.
Three shared rules were rearranged for the roaming writers, and demand the same without `Options.Roamers`: `judgeTree` loops over a writer's processes, of which there is one, or none for a roamer;
`judgeDelay` asks `mayWait`; and `judgeFences` takes the mount from the dropped call, which for any other writer is that of its first. `TestRoamersAreFollowedOnRequest` tells each history with and without the option.

## A recovery's snapshot is no undo snapshot

The judge took every snapshot of an unknown name for the undo snapshot of a stage's failed rollback, and demanded the state before. In seed 940020 a forced recovery repeated such a rollback, and its own snapshot,
`before-recovery-...`, rightly had the state after, while the true undo snapshot had the state before. A snapshot of that name must now be one of those two states, and never half. All others are judged as before.
The same record was judged again, and has no violation.
A second reader agrees that the old rule was wrong for such a snapshot, that half a rollback is still caught, and that the three rearranged rules demand the same.
A second reader found these as strict or stricter, and `TestFullStoresKeepALastCopyThatOneMisread` unchanged but for its mark. `Losses` is rightly open to all: it changes nothing, and refuses a hidden file.

## A seeded bug follows the read that it breaks

`prepared-names-are-read.patch` has one other line of context, since [reads now wait in line](fixed/bug-launch-stalls-saves.md). The bug that it plants, and the test that must catch it, are the same.
A second reader compared the two patches, and agrees.

## Waiting reads are tested in simulated time

The marked `TestWaitingReadsHoldUpNobodyElse` passed once [its bug](fixed/bug-security-reader-locks-everybody-out.md) was gone. It judged real time beside 6,000 calls, so it is replaced and not unmarked.
`TestReadersWhoWaitForASnapshotHoldUpNobodyElse` has as many calls wait for the same snapshot, and allows an honest read 1 s where the save had 30 s. It calls the leader directly, so it leaves out the transport and the mount.
It fails with the old order. A second reader finds it stricter about the cause, and certain where the old one could never fail CI. It does not cover the transport, so the original reproducer was run too.

## Marked tests of the mount follow what is left of their bugs

`TestAMountThatDiesWithItsGuardDuringItsOwnLookupFreesItsCallers` has [lost its mark](limits/bug-mount-callers-hang-without-the-guard.md). It allows 30 s where it had 5, since the hang is for ever, and first calls `fstat`, so that no notification is under way.
`TestANewOwnerCanChmodThroughAnOldDescriptor` has [lost its mark](limits/bug-former-owner-can-chmod.md) too, and tries for 20 s where it slept for 2. Both fail without their fixes. The marked test is now the same for a directory.
The reproducer of [mapped stores](fixed/bug-mount-mapped-store-missing-before-done.md) maps its marker too, since the truncation of any other file is fixed and is now a case of an ordinary test.

A second reader found the first and the last as strict as before. The `fstat` in the first steers round a hang that remains, and that has a marked test only on older kernels.
The test of the new owner does fail without its fix, but it was not as strict: it allows 20 s, where a descriptor may lag by 1 s, and with many open files the lag is longer than that second.
So `TestANewOwnerCanSoonChmodThroughManyOldDescriptors` keeps the old 2 s and single try, and is expected to fail.
`testUnmountRightAfterAClose` now also reads its mapping, so that the mount [pins a directory](fixed/bug-mount-change-waits-for-the-top-that-it-has-locked.md).
A second reader found that weaker: the pin keeps the connection too, so with the mount's reference to its file system taken out, the test passed 3 times of 3.
It now runs both ways, and the original way failed all 3 times without that reference. The marked test of a mount that has moved has the original way again.

## A short write ends where its count says

The judge let a write that failed stop at any whole MiB. But a mount takes 508 KiB at a time, so a short count never ends there, and a full cluster may rightly give one. The judge excused that error, and then found
no state of the writer with those bytes: a false breach of P2, which a run with the round `full` could meet by chance.
CI plays that round only if its first three leave between 8 and 10 s of its 40. The breach was shown with a made-up history only: one run of `full` and `flood` had 166 refusals and no short count. The load now records the count (`Event.Taken`). A short write may end exactly there, and no write at a whole MiB any more.
As before, a write that failed may be absent or whole. The story "half a write" excused a MiB of a write that never returned; three stories now demand the above. No limit, timing, workload or seed has changed.
A second reader finds it as strict: a part is allowed at one place only, which the writer was told of. It adds no failure by chance. Once a piece has been answered the kernel returns a count and no errno,
and no count is a whole MiB, so the states that are no longer allowed could not be reached.

## Tests of a full cluster that have lost their marks

- `TestDeletingWorksAfterTheStoresHaveForgottenAReservation` is now `TestDeletingWorksAfterTheStoresHaveRestartedUnderAReservation`. Its filler now waits for the reserved room, so it runs beside the test and gets 25 s,
  within which the first client is not fenced. The deletion has a limit of 10 s, where it had none. It still fails without the fix.
- `TestACachedWriteThatWaitsForRoomHoldsUpNoDeletion` allowed 1 s of a wait of 3 s. Room is now said to be coming until the deletion has returned, so the wait would be 90 s, and it allows 60 s, as the test of direct writes does.
  `TestAWriteBackSavesNoPartOfAWriteThatWaitsForRoom` shares that set-up, and demands the same as before.

A second reader finds both at least as strict. Under their marks neither could fail CI, and without its fix the second's deletion took 179 s.
`TestACachedWriteThatIsKilledLosesNoStoreThatItCovers` has since lost its mark too, and is otherwise unchanged.

## Commits start beside one across shards

Two cases of `TestPick` demanded that nothing be in flight beside a commit across shards, which was [the bug](fixed/bug-slow-removal-of-a-tree.md). Eight replace them: four for what may now start, and four for the writes that still may not be overtaken.
`TestASaveDoesNotWaitForAnotherThreadsRenameAcrossShards` has lost its mark, and has the same calls and limits. No fault test or judge has changed.

A second reader found one of the eight too loose. "Crossing writes overtake" let such writes start beside a local commit, which the old cases forbade, and which [lost data](fixed/bug-lanes-bring-back-a-lease.md).
They may now overtake only another commit across shards, and a further case demands that they wait for local ones. The other seven give up only what the fix means to, and keep every rule about writes that may not be overtaken.
That reader also added `TestLanes` to the simulation. The other simulations have the renderers that they had, on the same mounts.

A third reader checked both. The two changed cases of `TestPick` are stricter than the one that they replace. The option `crowded` is set by `TestLanes` alone, changes no judge, and draws no random number, so every other seed runs as before.

## Two seeded bugs follow the read leases' share

`earlier-recalls-are-forgotten.patch` and `recalls-pile-up.patch` have other context, since [read leases have a share](fixed/bug-security-pins-fill-a-leader.md). The bugs that they plant, and the tests that must catch them, are the same.
A second reader compared them: each still makes the same one change.

## A recovery's memory, and a silent store

`TestARecoverysMemoryDoesNotGrowWithTheTree` has the same sizes and limit. Its timeline now makes up each directory when asked, as its shard did, since a job is no longer given a map of them all. An error now fails it, where it was skipped.
`TestWhatBecomesOfNamesThatDisagree` fills its namespace directly, and demands the same.
`TestASilentStoreSpeaksAgainOnceItIsNeeded` demands the same write in the same time. It also runs with a restart, reads the frame back, and demands silence before and after.
`TestACrewThatMissedARecoverysEndDoesNotBringBackTheTornRollback` runs its old case and two more.
A second reader compared all four with their old forms, and found them as strict. The memory test no longer counts a map of the timeline's directories, since there is none; no test measures `allDirs`, which by reading holds one page.

## Three attacks on the budget lose their marks

The tests of unread replies, relayed calls and a shared credential in `internal/lab/hostile/attacks` are unchanged, but for their marks and their build tag, which is now `heavy`.
The calls of `admit` in `budget_test.go` have one more argument, and demand the same.

## Attacks on a store have lost their marks

`TestWritesThatAreFlattenedStayWithinTheBudget` and `TestRepairGoesOnBesideMadeUpBases` now have the build tag `heavy`, with the same loads and limits. The second fails, where it skipped, if the drain fails.
`TestAClientCannotReserveAllTheRoom` is unchanged but for its mark. A second reader finds all three as strict as before.
`TestAClientCannotReserveAllTheRoom` is unchanged but for its mark.

## The numbers of rollbacks are shared out

`TestALimitedSupervisorCannotUseUpTheNumbersOfRollbacks` has lost its mark. It demanded that a credential without limits gets one clone after a limited one has taken all it can. It now demands exact shares, of two limited ones and that one.
A second reader agrees that it is stricter: the credential without limits must now get 25, and it fails without the fix.

## A test of overloaded stores is back

The change that shared out a credential's memory put a new test in `client/overload_test.go`, and so deleted `TestAClientDoesNotDeepenAnOverloadOfManyStores` by mistake. A second reader restored it unchanged, and moved
the new one to `client/turnedaway_test.go`. That reader also agrees that the calls of `admit` in `budget_test.go`, and the three attacks on the budget, demand what they did.

## Known failures hide no new ones

No limit, timing, workload or seed has changed. A second reader agrees with all three: the first only renames a violation, and the other two excuse only what the documents allow.

| Change | Why | Why it is as strict |
|---|---|---|
| A snapshot with the start of an unconfirmed write from the container's mount is reported as `whole writes in a container`. | A report has ten violations for each promise. In seed 950001 [the known bug](bug-mount-write-cut-in-half.md) took all ten, so a torn write on another mount would not have shown. | It is still a violation, and fails the run. Any other mount, a confirmed write, zeros, or old bytes that are gone stay `whole writes` (`TestOnlyTheStartOfAContainersWriteCountsAsTheKnownBug`). |
| A rollback may get ECANCELED during a forced recovery. | That is [documented](../docs/recovery.md), and failed seed 940032. | Not a clone, and at no other time. Such a rollback must now not have happened though its mount was fenced, which the judge did not demand before. Three stories. |
| In a solo area, a snapshot whose request failed may be missing. | The load reads and deletes it in case it exists, and the judge took ENOENT for a lost snapshot, four times in seed 950022. Outside those areas it has always allowed that. | The request's own error still needs a fault. Once it has succeeded, or a reading has, ENOENT is a violation as before. Two stories. |

`audit-forgets-at-restart.patch`, `p5-fence-after-55s.patch` and `restore-misses-names.patch` no longer applied. They were made anew, plant the same bugs, and are caught by the same runs.
`TestEveryPlantedBugStillApplies` now fails when the code under a patch changes.

The judge takes a schedule's names to be unique, which they are not if a clock is set back. `torture` sets no clock, so that was left. For runs with wrong clocks, each later use of a name was renamed in the record.

## The stores' rig can play a shard on old disks

In `internal/store/rig_test.go` the meta now has a point, which is nil unless a test sets it. It answers `Vouch`, and refuses a request to a shard that shows a point which it lacks. No existing test sets one, or was changed.
A second reader agrees: with no point the stores get none to show, so the rig refuses nothing, and the older tests meet the answers that they did.

## A marked test of two histories now passes

`TestAShardVouchesForNoPointOfAnotherHistory` has [lost its mark](fixed/bug-raft-old-disks-write-lands-in-other-file.md). Its one pair of histories has become three, of which the first also differs in the command after the reign's.
A new marked test has the old pair, and a point that has left the ring. `TestAPointThatTheTimelineNeverToldBeginsARecovery` has its steps moved to `testify`, unchanged.

A second reader finds the first as strict: its histories `1 9` and `1 8` are the old pair after one common command. The last had become weaker, although its steps were the same.
Its point kept the digest of another index, so it passed with the leader's memory of what it has told taken out. The point now has no digest, and the test fails again without that memory.

## A looser judge was not taken

`TestFaults` seed 52 failed while the deletion of a snapshot could [pass writes that have no room](limits/bug-deleting-waits-behind-writes-without-room.md). A change to the judge that excused this was proposed, and its second reader refused it as less strict.
The judge is as it was, and the deletion waits again.

## The list of sessions comes in pages

`sessionOpen` in `internal/lab/sim/renderer_test.go`, and a helper in `client/holdups_test.go`, send a `pb.SessionsRequest` where they sent a `pb.Empty`, since a09cac6 changed the method's type. No limit, timing, workload or seed has changed.
A second reader finds them as strict as before. An empty request has the same bytes, and asks for the first page. They read no second one, and a session there would pass for ended. But a page ends only after 2 MiB, which is thousands of sessions, and a trial has a few clients.

## Founding on request

The simulation has a new option, `FoundOnRequest`, which is off in all earlier tests. The stand-in for another cluster's meta in `discover_test.go` now also answers a question about its status.
Clusters of real processes, the fault tests' too, run their metas with `--found-on-request`, since `realmfs up` does. No limit, timing, workload or seed has changed.
A second reader compared the tests: they only gain cases, and are as strict as before.

## A patch of lost bytes

`TestAPatchOfALostVersionCostsNoOtherFileItsWrites` has lost its mark. Its steps are unchanged, in a helper that a new marked test shares.
`TestStoresThatNobodyCanCallGetNoGroups` starts its six stores through a helper, with the same settings. `TestACredentialHasAShareOfWaitsForWriters` gives its leader the two live sessions that it speaks of.
A second reader compared the three with their old forms, and found them as strict.

`TestAGivenUpFrameIsNotSafeToReview` loses its data through a helper, which a new test shares. Its steps are unchanged, as a further reader has checked.

## Open files no longer take turns to be polled

[The mount asks about all of them](limits/bug-mount-asynchronous-read-ends-early.md) in each round.

| Change | Why it is as strict |
|---|---|
| `TestEveryOpenFileHasItsTurn` is gone. | So is the function that it tested. |
| `TestAnAsynchronousReadSeesManyFilesGrowInAContainer` has lost its mark, and gives 600 files 45 s where it gave 100 files 2 s. | It was allowed to fail, and now is not. A limit of 2 s would fail on a busy machine. Turns need 75 s. |
| The marked `TestANewOwnerCanSoonChmodThroughManyOldDescriptors` is gone. | It passes now, but has the same 2 s. The next test covers it. |
| `TestManyNewOwnersTakeFewThreads` pauses the mount during the gifts, and sets up no ring. | The ring made one round find all files, and the pause does so now. Without the lock in `pushOwner` it finds over 500 threads. |

A second reader agrees with the first and the last. A pause of 50 s does the last no harm, and its gifts took 0.14 s. The second used 1.4 s of its 45 s on an overloaded machine.
The next test did not cover the third, since it looked at one file of its 600. It now demands the new owner of every file, and fails if one in a hundred is left out. A third reader found that this addition only demands more.
The removed test passed twice, unchanged. No test now demands the 2 s for many files, of sizes or of owners. The marked ones never made CI fail either.

## Founding on request

The simulation has a new option, `FoundOnRequest`, which is off in all earlier tests. The stand-in for another cluster's meta in `discover_test.go` now also answers a question about its status.
Clusters of real processes, the fault tests' too, run their metas with `--found-on-request`, since `realmfs up` does. No limit, timing, workload or seed has changed.

## Announcements replace the turns at a quota

[Nobody takes turns at a quota any more](fixed/bug-quota-overshot-through-holes.md). `TestAClientThatStallsInItsTurnAtAQuotaHoldsUpNobodyForLong` held back the end of a turn, and demanded that a rival wait between 1 s and 5 s.
`TestAClientThatStallsAfterALargeTruncationUnderAQuotaHoldsUpNobody` holds back the truncation's commit, and allows the rival 1 s. That the rival counts the stalled growth is demanded by `TestAHoleOfAStalledClientCountsAgainstItsQuota`, which has lost its mark.
Three other tests in `client/quota_test.go` only lost the word "turn" from their names, and `book_test.go` follows the new key of the accounts.
A second reader found it as strict. The lower limit of 1 s showed only that the turn was heeded, which the test of the stalled hole now demands by its result. The upper limit fell from 5 s to 1 s, and the other tests are otherwise unchanged.

## The test of rot spoils the names that it reads

`TestMetaThatReadsRotRecoversByItself` overwrote the first half of a meta's table, and read 1,000 names until the meta noticed. With [the digests of commands](fixed/bug-raft-old-disks-write-lands-in-other-file.md) in the table,
the shard's names begin just after its middle. So the reads met no rot, every answer was right, and the test failed in three runs of three. The meta did notice when it next read the whole table, as it stopped.
The test now overwrites that half and on to the last of the names, which is about 97% of the table. Its load, limits and demands are as before.
A second reader found it as strict: it spoils all that it spoiled before, and demands the same. It passed 8 runs of 8 on a crowded machine, and four more that printed where the names lie.
Copies of them lie from the table's start to 96%, and the last 12 KB stay sound. The test was wrong and not the system, which promises to notice rot when it reads it, or else by a scrub within ten minutes.
The reader did not run the old test. A chance failure would need all 1,000 names to be missed or cached; the search found every one in the three runs that counted them.

## Two marks removed, and one added

`TestASlowCrowdBehindOneAddressGetsIn` and `TestAddingStoresThatOnlyServersCanCallLeavesFilesReadable` have lost their marks, and are otherwise unchanged.
`TestStatusTellsOfStoresThatAReaderCannotCall` is new in `internal/lab/sim`, and is expected to fail.
A second reader found both as strict: their loads, limits and demands are the same.

`TestAStuckClientCanBeResetThoughAFellowHasTakenTheShare`, which is marked, now also accepts "ask again" from the leader, since [a reset waits for the client](fixed/bug-reset-of-a-silent-client-is-dropped.md).
It still demands that the next heartbeat fetches the reset, and still fails. `TestACopyOfASparseFileCountsTheObjectsThatItStepsOver` lost its mark, and now also demands the number of commands and the copy's objects.
A second reader found both as strict. "Ask again" is now the right answer at that moment, and any refusal still fails the first test. The second demands 21 commands where it demanded more than one, and fails without the fix.

## A paused writer's fence is timed from its own pause

`TestPausedWriters` pauses two mounts, and demands that the first is fenced after 29 to 45 s. It counted from the pause of the second. On an overloaded machine, where that came seconds later, it failed once with 27.3 s.
It now counts from the pause of the mount that is fenced. The limits are the same, and so are the other two timings, which are about the second mount.
A second reader agrees, by reading: the 30 s are promised from the fenced mount's own silence. The lower limit is easier by the time between the pauses, and the upper one harder by as much.

`TestAPatchKeepsItsRoomAtTheStoresWhileItAsksAboutItsBase` in `internal/lab/sim` now shares its body with a test that has a rival, and its reservations are answered 0.3 s late. Its demand is the same.
A second reader found it as strict: the stores, the write, the delay of 2.5 s, the limit of a minute and the demand are unchanged, and its rival does nothing. Both tests passed 15 runs.
Another reader saw both fail with the fix taken out, so the late reservations do not hide the bug.

`TestAWriteKeepsItsRoomAtTheStoresWhileASlowRivalHasItsLease` is new in `internal/lab/sim`. It was marked until its fix, and its steps are unchanged.

## A wary store's test lets a checkpoint finish first

`TestADiskThatIsGivenANewIdKeepsALastCopyThatItMisread` failed in 3% to 4% of runs under the race detector, at 5028421 too. It sleeps for 60 s and then writes, and a checkpoint is due every 20 s.
If that came just after the write, the index had the version, and nothing was left to misread. In nine failures of nine, the store had rightly not become wary, and it served the version.
The test now waits for that instant's work before it writes. Its timing and demands are the same, and it passed 512 runs of 512 under the race detector.
A second reader agrees, by reading: the wait takes no simulated time, and forces the case that the test is named for.

## An interrupted rollback is repeated

`TestAnInterruptedRollbackHasNotHappened` in `internal/lab/sim` was expected to fail, and demanded what [no system can give](limits/bug-rollback-with-an-unknown-outcome.md).
`TestAnInterruptedRollbackOrCloneIsSafeToRepeat` replaces it. It has the same lost replies and the same limit of a second, and also lost requests, a crash of the client and a restart of all metas.
It demands an error that leaves the outcome open, and that a repeat keeps later saves and names the first undo.
`internal/lab/supervisor` and two tests in `internal/lab/e2e/mounts` pass their progress function, or none, inside the new options, and make the same requests.
A second reader agrees that no caller can know the outcome after a lost reply, and found the new test stricter in all else.

## Clusters are founded only on request

The simulation, two reproducers that start bare metas, and `TestAMountThatIsToldItsClusterJoinsNoOther` now create `FOUND`. The rig of `internal/meta/replica` creates it at every start of the first member, so its tests meet the same danger as under automatic founding.
The tests of empty metas in `internal/lab/sim/founding_test.go` still demand that no client is served. They demand the advice to found where they demanded an objection. The marked one and its twin with the flag are now one test.
Three tests of how objections are counted and overruled went with the objections. `TestStoresOfAnotherClusterExitAndStopNothing` keeps what still applies. No limit, timing, workload or seed has changed.
A second reader found them as strict. The advice must now be the only trouble in `status`.

## A removed meta's address is really one

`TestANewMountJoinsNoOtherClusterThatAnswersFirst` demands that a mount starts from one live meta and the address "removed", which had never been a meta. That is the very case in which a stranger was believed.
The test now adds and removes that meta first, and calls the addresses that must stay unknown by other names. Its demands are the same, with one more: an address that the cluster never had does not count.
A second reader found it as strict for a meta that was removed. One live meta beside a silent alias no longer starts a mount, which the changelog says.

## The fault test's supervisor uses `Ranges.Has`

`Requests.Frames` in `internal/lab/supervisor` had its own search for a number in a list of runs, and now calls `frames.Ranges.Has`. The load, the judge and what is recorded are unchanged.
A second reader found the same results for runs that are in order.

## The unmount of a mount that has moved is an ordinary test

`TestAnUnmountRightAfterACloseOnAMountThatHasMoved` has lost its mark, with the same steps. `TestAnotherFileSystemAtTheDirectoryIsLeftAlone` asks for a private copy where it asked for a reference, and still demands a refusal.
A second reader found both as strict.

## The test of disks that are a moment old has lost its mark

`TestStoresDeleteNothingForDisksThatAreAMomentOld` has the same steps. It now also demands that `status` shows the trash, and that the data counts as stored again afterwards.
A second reader found it stricter.

## A lost file's number is tested where it does harm

`TestAShardVouchesForNoOldPointOfAnotherHistory` was marked, and demanded what [no group of bounded size can do](fixed/bug-raft-old-disks-write-lands-in-other-file.md). It is gone.
`TestTheNumberOfALostFileReachesNoOtherThoughNobodyNoticesTheLoss` in `internal/lab/sim` takes that failure as given, and demands ESTALE and an untouched other file.
A second reader found that it proves that the number was used again, and tries five uses of the lost file.

## The test of a patch on lost bytes has lost its mark

`TestAPatchCostsNoOtherFileItsWritesBeforeItsBaseIsGivenUp` has the same steps and demands.
A second reader agrees.

## Moved directories are stranded by detaching the mount

A cover no longer keeps a mount from following a move, so the tests in `internal/lab/e2e/mounts/moved_test.go` that need a failure detach the mount and wait until it has given up its private copy. Their demands are the same.
`TestAParentThatCannotBeReachedGivesAnError` leaves the recovery to `TestOnlyCallsThatClimbFailInADirectoryThatCannotBeFollowed`. The two tests that counted shells count threads in `openat2`,
and the link in the second is there from the start. The marked `TestWorkGoesOnInAContainersDirectoryThatCannotBeFollowed` has become `TestAMoveIsFollowedOnAMountThatHasBeenCovered`, which also reads `..`.
`TestALongWriteToSlowStoresGetsNobodyFenced` only follows a changed signature.
A second reader found them as strict, but for the test of the link, which no longer replaces the directory during the walk. It still fails a guide that follows links.

## The marked tests of the kernel's pages

- `TestSplicedBytesOutlastATruncation`, `TestALinkFindsASourceThatIsReplacedAllTheTime` and `TestAnAsynchronousReadWaitsForAMountThatIsPaused` demanded what ext4 or FUSE does not give.
  Three ordinary tests in `kernel_limits_test.go` pin what is safe in their place. The last of them pauses a mount.
- `TestANewOwnerCanChmodThroughAnOldDescriptorOfADirectory` is now a case of `TestANewOwnerCanChmodThroughAnOldDescriptor`, and waits as that does.
- The steps of `TestAReadIntoAMappingStaysBesideAnotherMmap` are now an unmarked case of `TestRacesWithTheKernelsCache`. The marked test maps a descriptor that was opened earlier, which is what is left of its bug.
- All cases of `TestCachedReadsOfShrinkingFiles` name the one race that is left. Its case "appends" allows ESTALE, and still no zeros.
- The unit tests of `length.go` and `shortread.go` went with that code. `internal/mount/pagecache` tests the same cases against a toy kernel.
A second reader found the three pins right for their limits. The directory's case allows 20 s where it allowed 2 s. The case "appends" is weaker, so [its ESTALE](limits/bug-append-and-copy-wait-for-each-other.md) now has a marked test of its own.
`TestStoresCountInAPageThatIsReadAtASecondTry` had no successor at first. `TestMappedWritesCountInAPageThatIsReadAfterAWrite` now makes a real second try, and fails if `readPages` applies its rule only at the first. The rest is as strict.

## Five marks of mapped and late writes

- `TestStoresPrecedeAWriteWhileTheTopStaysLocked` is now `TestMappedWritesPrecedeAWriteWhileTheTopStaysLocked`, with the same steps and no mark.
- The reproducer of mount-mapped-store-missing-before-done gave way to `TestTheTruncationOfAMappedFileFollowsMappedWritesToOthers`, which makes the same marker and reads another mount's snapshot.
- `TestARefusedWriteLosesNoStoreBehindOtherWriteBacks` has no mark, and also demands that `close` succeeds. It implies `TestARefusedWriteLosesNoStoreInSilence`, which had the same steps and is gone.
- `TestAWriteBackGetsALeaseThoughItsSessionHasUsedUpTheShare` has no mark. Its file now gets a mapper's mark before the share is used up, as on a mount. It also demands that a later mapping is refused.
- `TestAnUnconfirmedWriteOfAnUnreachableClientOutlastsARollback` demanded what P5 forbids. `TestAnUnconfirmedWriteThatMissesARollbackIsRefused` has its steps. It demands ESTALE from `fsync` and `close`, the old bytes
  in the live file and the undo snapshot, and that the writer can still read what it wrote.
A second reader found the first and the third as strict, and the last right for its limit. The second omits the reproducer's later snapshot by the writer's own mount, which the other implies.
The fourth demands something else: a mapping that begins after the share is used up now gets SIGBUS, where its write-back waited.

## Comparing replicas

Every seed of the simulation now also compares all replicas of each group, whenever the cluster has become tidy and at its end. That only adds a check,
but its calls shift what a seed does after its first tidy moment.
A second reader found it stricter: a replica that stays absent fails the seed too.

## A change that waits for the writer of a mapped file

`TestAChangeThatWaitsForAMappedFilesWriterDelaysNoSnapshot` is new, and is marked as expected to fail.
A second reader found that it demands the 5 s of Y2.

## ECANCELED is no longer excused

The judge counts ECANCELED from a rollback as a violation again, also during a forced recovery, since [that is fixed](fixed/bug-recovery-cancels-a-rollback.md).
One story demands that. It replaces the two that allowed the error. The check that such a rollback had not happened went too, since the error alone now fails the run.
`TestARecoveryBeforeTheUndoSnapshotLeavesAllOfARollbackOrNothing` demanded the cancellation, and so failed after the fix.
As `TestARecoveryBeforeTheUndoSnapshotStillFinishesTheRollback` it has the same faults, and demands the snapshot's bytes in all four cases.
A second reader found the judge and the test stricter. The test now compares the exact bytes.

## Two limits of a mount are pinned

`TestCallersCanBeKilledDuringAnOutageInAContainer`, its reproducer and `TestACallThatFailsAsItsMountDiesHasNoEffect` demanded what no file system on FUSE can give. `internal/lab/e2e/mounts/death_test.go` demands the safe behaviour instead:
the killed caller ends once the servers are back, with its write saved, and the call happens wholly or not at all.
A second reader found that the two tests in `death_test.go` pin what is safe. As they say, a slow machine makes them show less, and never fail.

## Stores are out after ten minutes

- The simulation and `realmfs up`, and so the fault tests, pass the old limit of 60 s. Their constant `OutAfter` is now called `MinOutAfter`, and has the same value.
- The body of the fault `loseStore` is now `keepAway`, with the same times and the same random draws.
- `TestAbsences` is new. Only it draws the new faults, so every old seed draws what it did. The other tests of `maintenance_test.go` and `long_absence_test.go` are new too.
A second reader found the same times and the same order of draws. Of the seeded tests, only `TestAbsences` runs with the new default.

## One force is enough

`TestALoneMemberIsToldWhatWillWork` demanded that the empty member still waits after the survivor has been forced, which was [the bug](fixed/bug-raft-forced-survivor-leaves-stand-ins-waiting.md),
and so failed after the fix. It has the same faults, still demands that both give the advice, and now demands the whole recovery from one force.

## Scenarios, verdicts and one command for the whole check

No fault test's load, limit or seed has changed: the new workloads run only with `--scenarios`.

- Each violation names the promises that it breaks. Each kind of slow call has its own ten places in a report.
- The rule `whole writes in a container` is gone. A torn write is `whole writes` on any mount, and `TestAnyPartOfAWriteIsAViolation` has the old cases.
- The audit may list a rollback that has an id only once, however often it was sent.
- `--duration 0` plays each named round once. It used to play none.
- The walk that checks a quota no longer takes a symbolic link for a directory. Only scenarios make any.

A second reader found this entry and "Stores are out after ten minutes" as strict, from their diffs. The changed case `2 3 | 1 2' 3'` of `TestMixedTakes` is stricter, and rightly so.


## Two tests looked too early

- `TestACallThatFailsAsItsMountDiesHappensWhollyOrNotAtAll` once listed the bare mount point, between the dead mount's removal and the new one. It now waits for the new mount, and demands the same.
- `TestFsckFindsRotInASnapshotAndTheStoreRepairsIt` counted 15 copies for 12 before its fault, in 2 of 6 runs on a busy machine, with `fsck` clean. The likely fifth version is a part of an object that was committed when the snapshot's context came.
  It now waits until nothing is left to free, and still demands exactly 12. A version that leaked would still fail it.

A second reader found both as strict, by reading. Each only adds a wait before its demands.
A second reader read every line that the judge and the load have lost or changed, and found no rule weakened. The new scenarios were not part of that reading.

## The bytes that a refilled store must hold

`TestUpStartsWhatIsMissingWhileOthersArePaused` failed once under the race detector, with 6,365,526 of 7,405,910 bytes. The first figure is exactly two takes
in three copies, so the repair was whole. The second was read as soon as the cluster was healthy, when it may still hold a version that awaits its trim.

The surplus comes from `stageAhead`, which stages the first pieces of a write while a cut waits for its end, as when a forked child closes the file. In 248 such writes
beside forks, it staged 226 parts of 520,192 or 1,040,384 bytes. Every write was sealed whole, and the surplus was gone with the backlog, within about 3 s.

This test and `TestUpStatusDownAndUpAgain` now demand at least those bytes at the first healthy answer, more only beside a backlog, and exactly those in the end.
A surplus can therefore hide a copy that is missing for a moment. Reading this change also showed that a store could report no backlog while it still counted bytes that it was dropping, which is fixed.
This one also looks at each store. Its faults, timing and limits are the same: a first version waited for the trim before the faults, and a second reader found that this lost coverage.

## Faults with the index elsewhere

`TestIndexElsewhere` is new: `TestFaults` with the stores' indexes outside their data directories. The engine's `rig.check`, which its fault tests call, now also compares the catalog of segments with one made afresh.
No test's faults, timing, limits or seeds have changed.

## Backups

| Change | Why | Why it is as strict |
|---|---|---|
| `studio.clear` of `TestRecoveries` calls a new `removeAll` | `TestBackups` deletes everything while a backup holds the space | The same steps run in the same order. |
| `TestEachRoleMayCallTheseMethodsOnly` tries methods up to 4,095, and an administrator may call three more | The calls of backups have higher numbers | It tries more, and still demands the exact list. |
| The planted bugs `r16-copies-are-not-counted` and `schedules-stop-at-failover` | The lines around them have moved | Each makes the same mistake. |

## The forwarders' tests name their threshold

A client now sends every copy of a small frame itself if its link is fast, and the simulated link is. `TestASlowForwarderIsUsedOnce` then met no slow forwarder in most runs, and failed with 0 slow saves.
The clients in `client/forward_test.go` now set `ForwardAbove` to the old default, which switches that off. Their workloads and limits are as before. `TestASmallFrameNeedsNoForwarderOnAFastLink` covers the default.

## Leases that a client keeps

`TestOwnChanges` is a new simulation, and eleven planted bugs are new (`kept-*.patch`). The planted bug `own-change-keeps-the-cache` was written anew, and now names that test,
since the removal in its old test keeps the lease. In `TestWhatASecondLookupAsksOfItsShard`, the case of an own change is now that of one which fails: only that drops the lease.
Three seeds in five of every seeded simulation now set `AlwaysKeepLeases`. That draws no random number, and changes no load, fault or judge.

## Leases without a term

- A client that trusts no clock now has a cache, and the witness of `TestLeases` is such a client. It gets a cache of one byte, which the renewal before each use empties, so it still reads everything from the shards.
  The test's readers, faults, judge and random draws are the same. Its body moved into `library.run`, which the new `TestLeasesWithoutTerms` shares. Slow answers now include `RenewAtOnce`.
- `TestAStatWithoutLeasesAsksOnceForEachStep` demanded 20 to 30 reads for 20 steps. `TestACallWithoutClocksAsksEachShardOnce` replaces it, and allows 7 on four shards.
- `TestACallWithoutClocksAsksEachShardOnce` no longer counts the reads of an open for writing, which [must ask at each step](one-round-trip.md#wrong-guesses).
- `walk-never-ends.patch` plants a mount that takes all calls of a thread for one.
- `TestAStepFromARemovedDirectoryAsksTheShard` makes the same reads in a walk, since `LookupAfterStat` is gone.
- The hostile client's tests also send `RenewAtOnce`, and the test of roles tries methods up to 4,095.

## Cold reads

- `TestSmallFilesAreReadAheadOnlyInTheOrderOfTheListing` pinned a rule that is gone. `TestSmallFilesAreFetchedWithTheirNeighbours` pins the new counts, and keeps the check that a rewritten neighbour shows its new bytes.
  `TestScatteredReadsFetchFewNeighbours` now bounds the waste.
- The hostile client's tests also send `Subtree`.

## A lost leader

- The simulated network now tells the metas when a node is killed as a process (`simnet.Refusing`), as closed sockets do. The news travels like any message, so it can be lost or late.
  It takes random draws, so a seed's later losses and delays differ from before. No limit, workload or judge has changed.

## Joined writes

`client/joined_writes_test.go` is new. It repeats the late answer to a create and the exact quota with writes that the log has joined, and checks their marks.
The planted bug `p2-split-interleaved-writes` follows the renaming of `maxRuns` to `MaxRuns`, and is otherwise the same.

## The archived log

- `TestRandomFaultsWithAnArchive` and the other tests in `replay_test.go` are new. Tests that set a short log get no archive, so they still exercise state transfers as before.

## A write has no callbacks

Six tests in `client/room_faults_test.go`, `quota_test.go` and `split_test.go` gave `client.Write` a callback. They now take the same steps between the calls of a `PendingWrite`, with the same delays and limits.

## Pins

- `TestPins` is a new seeded simulation, on the trees and faults of `TestLeases`, which is unchanged. `pins_test.go` has the directed cases, and `testdata/pin-*.patch` their planted bugs.
- The test of roles admits `FindPin` and `HoldPins` for every role, and `Pins` and `BreakPin` for administrators. The hostile client also sends the first two.
- `TestARecoveryKeepsWholePinsAndSharesNone` first expected a recovery to delete the pin of a removed directory. It now demands that this pin stays, with its contents.
- `TestPins` runs one fixed seed, not two, and CI runs eight. The test of the hour is heavy. Together they took 165 s under the race detector.
- The stand-in cluster of the tests of `fsck` answers `Pins` with an empty list.

## Deleting behind a write without room is a limit

Two marked tests demanded that a deletion pass such a write, which [B1, B3 and B6 rule out](limits/bug-deleting-waits-behind-writes-without-room.md). `TestDeletingWaitsBehindAWriteWithoutRoomButWorksOnAnotherClient` replaces both, with the same fault.
It demands that the deletion waits, that another client can delete meanwhile, and that the write and the deletion succeed once there is room.
A second reader found that it pins what P2 demands, with the same fault and the same minute.

## The check of pins, runs of changes, lost leaders and backups

The new workloads come only with `--tasks`, a lighter load only with `--light`, and the rounds `leaders` and `backups` only when named. So every existing test has its load, faults, limits and seeds.

| Change | Why it is as strict |
|---|---|
| A scenario's unexplained error also counts against the promise that demanded an answer | It counted only against S18 and its like, so ENOENT in place of a file could leave that promise "held". |
| A round that was cut short is not counted as played | It made promises count as tested. |
| A task may fail if its mount was killed or fenced, or a disk was full, at any time since it began | Only the new scenarios have tasks. |
| The check for leaks demands that no pin is left, and breaks those of fenced mounts | Those stay for an hour. Every other must go by itself. |
| `giveDirectoryAway` allows a directory's new owner 2 s, while no server and not that mount is faulted | That is the limit which `TestANewOwnerCanChmodThroughAnOldDescriptor` lost. |

Two earlier changes had no entry. A run counts for Y5, Y6 and A3 only if it came to its end, which is stricter. And only a forced recovery that fails counts against O22,
where any failure to heal did. The alarms themselves are the same, and so is the exit code.
A second reader read the changes to the existing rig, load and judge, and found none weaker. The new scenarios were not part of that reading.

## A second reading, from "Faults with the index elsewhere" to the check of pins

Somebody who wrote none of them read these changes, and `verdicts.go` and `judge_scenarios.go`. No limit or judge of an older fault test is weaker. These things are worth knowing:

- Two new tests were relaxed soon after they were written. `TestPins` has one fixed seed for two, and the count of reads no longer covers an open for writing.
- The witness of `TestLeases` now reads through the code of leases, with a cache of one byte. A fault in that code could deceive the witness and the readers alike. `realmfs torture` has no such witness.
- Three seeds in five keep leases through all changes, which no real mount does. The other two have the default.
- The forwarders' tests got a setting after one had failed. They test what they did before, but no longer the default for small frames. The other tests of slow stores do.
- A scenario's call that may wait for an earlier writer has no time limit at all once that mount is faulted during it, however briefly. Only a call that never returns is noticed.
- A snapshot with `--flush` is excused in the same way by a fault of any mount.

## No mount is reset

| Change | Why it is as strict |
|---|---|
| `realmfs torture` no longer resets the mount in a container, and the count of such resets is gone | A mount that stays stuck now fails the run, by its unexplained EIO. The load, faults, limits and seeds are the same. |
| `TestAStuckClientCanBeResetThoughAFellowHasTakenTheShare`, which was expected to fail, is gone | It is [a limit](fixed/bug-stuck-client-is-not-listed.md). A new test resets a client that no server lists. |
| The cases of `TestAnErrorThatNoProgramReceivesReportsNoLoss` also run on a mount in a container | They are unchanged. |
| Two planted bugs, `p1-loss-is-silent` and `pin-hides-lost-writes`, follow the new code | Each also removes the new report by a task's failure. |

## Erasure coding

- `Tidy` expects, for a version with a label, exactly the pieces of its stripe and no copy. It also wants the label true, and no coding backlog. Without coding it checks what it did.
- The bodies of `TestRecoveries` and `TestBackups` take options, so that `TestCodedRecoveries` and `TestCodedBackups` can share them. Their seeds, loads and checks are unchanged.
- `TestCoding`, the other tests in `sim/coding*_test.go`, `torture --erasure` and the planted bugs `coding-*.patch` are new. The whole check has one more run, at its end, so no other run's seed moves.
- Three planted bugs were missed at first, since spare pieces and the trash made up for them. `TestAStripeStaysWholeUntilItsSuccessorIsSealed` now lets no piece be staged, and `TestPiecesWaitForALateSeal` counts the bytes before the seal.
- The test of roles admits `SetCoding` and `FindStripe` for administrators. The stores of placement's tests also report columns.
- The second reader checked the entries above, and added `sim/coding_recovery_test.go`. `TestARecoveryThatForgetsStripesLosesNoData` shares its set-up with those, unchanged. The tests with a `coldStore` run in parallel.

## Rolling upgrades

- `realmfs torture` has the new rounds `upgrade` and `upgrade-kills`, which are played only when named, and the judge has the alarm "upgrade" for them. No older round, rule or limit has changed.
- The test of roles admits `UpgradeStatus` for supervisors, and `FinishUpgrade` for administrators. The hostile client can now fill an `int32`, since `OpenSession` has one.

## Holes and files without a name

`TestHoles` and `TestHolesUnderFaults` are new: `TestModel` and `TestFaults` with punches, unnamed files and links to open files. They set `trial.punching`.
Without that, `planAny` draws the same numbers as before, so no other test's seeds change. The model's nodes have a new field, and no judge changed.

## Stores that clients cannot call

- `TestStatusTellsOfStoresThatAReaderCannotCall` is no longer expected to fail, and also wants health back once the port opens. The test of roles admits `Unreachable` for every client.

## The crowd

- `TestALaunchOverManyDirectoriesKeepsFewReadersAheadOfACommit` was marked, and looked at the shard's lines. The fix is in the transport, so the test moved there. It has the same 4,000 clients, and allows two for each processor where it allowed 256.
- `TestAPacedLookupByPathEndsWithinTwentySeconds` lost only its mark.
- Two tests follow limits that were doubled: `TestACredentialHasABoundedNumberOfSessions` opens 32,768 sessions, and `TestACredentialOnManyMachinesLeavesHalfOfEachPool` has 64 machines.
- `realmfs bench --scenario hostile` has one more flood, `lookups`, which is also part of `everything`.
- The planted bugs `pin-asks-one-shard`, `pin-disregards-for-all` and `recalls-pile-up` follow renamed variables, and plant the same bugs.

## A distant site

- `realmfs torture --site` is new. It puts all mounts but the first 70 ms away, behind two site caches with faults of their own. Those are not recorded, so they excuse nothing.
  The final audit runs at home without caches. The judge has one more count, and no other rule or limit. Runs without the option draw and play what they did.

## The mount's known bugs that are fixed, or are limits

None of these marked tests could fail a run by showing its bug.

| Change | What takes its place |
|---|---|
| `TestAnAppendAndACopyOfAnEmptiedLogDoNotWaitForEachOther` has lost its mark | Itself, unchanged. |
| `TestAChangeThatWaitsForAMappedFilesWriterDelaysNoSnapshot` has lost its mark and its limit of 5 s, and has four kinds of change | The other mount resumes only after the snapshot, so a snapshot that waits gets it fenced, and the test fails. It also checks both mounts' bytes. |
| `TestCachedReadsOfShrinkingFiles`, `TestAWriteWithRWFDSYNCIsWhole`, `TestAWriteBackSavesNoPartOfAWriteThatIsBeingCopied` and `TestAMountThatDiesWithItsGuardFreesItsCallers` are gone | Existing tests of the safe behaviour, which each bug's entry names. |
| `TestTheOffsetAfterAnAppendIsTheEnd` and `TestAWriteThatCannotBeWatchedIsWhole` are gone | New tests: the bytes and the second offset are right, and a file with a cut write is marked as unfinished. |
| `TestStoresToAMappingOutlastAFellowThatHasTakenAllLeases` also begins a mapping | It only demands more. |
- `TestADistantReaderWithoutClocksWalksASnapshotInFiveSeconds` is new, and is marked as a known bug.

## A mode for the kernel's cache

`realmfs torture --kernel-cache` passes that option to the mounts. The load, the faults and the judge are unchanged, and the judge excuses nothing for it.
Nine planted bugs, `internal/lab/sim/testdata/kernel-*.patch`, each take out one of [its rules](kernel-cache.md).

## The benchmark and a mount that has gone

ENOENT from a directory that is no longer on its mount's device [counts as a failure](fixed/bug-bench-blames-an-unmounted-directory.md), and no longer as a wrong answer. Either fails the run.
`TestAnIdleClientOfALargeFarmOutlastsASilentLeader` and `TestACrowdLeavesBusyMetasTheirTimeForWork` are new.

## Stored sizes of directories

The planted bugs `quotas-are-not-loaded` and `quotas-miss-moves` were rewritten for [the new counting](directory-sizes.md). They plant the same mistakes, with the same rounds. They apply, and have not been run since.
A shard's audit now also compares its sums with its inodes, so every test that audits demands more. The test of roles and that of nonsense include `DirSizes`.

## A mirror

The tests that kill [a mirror](mirror.md) are new. The random changes of `TestRandomChangesArriveWhole` have moved to `artist_test.go`, unaltered, so that both can use them.

## A second reading, from "No mount is reset" to "A mode for the kernel's cache"

Somebody who wrote none of these changes read them against `git diff d7851276 dc3e3e03`. No planted bug was run.

| Entry | Is it as strict? |
|---|---|
| No mount is reset | The run is stricter: a reset was excused, and now the EIO fails it. Both planted bugs still hide the whole loss. The marked test is gone, and its successor asks for less: a reset on the mount's own machine. |
| Erasure coding | Yes. `Tidy` and the shared bodies are the same without coding. The new run is played in both modes, so the plan grows by two. |
| Rolling upgrades; holes; a distant site; the kernel's cache | Yes. They only add, and draw no random number unless they are on. |
| Stores that clients cannot call | Stricter. Its one reader is over a tenth of the clients, so it says nothing of fewer. |
| The crowd: the launch's test | **No.** Its bound is lower, but the test itself labels the reads as background and decides when a processor is idle. It shows that the line works, and not that a launch's calls stay in it. Probes do not, and [they stalled saves](the-crowd.md#what-failed). |
| The crowd: the paced lookup | Its text is the same. But its budget has no background line, so it tries only an idle server. `TestStepsBeyondTheBudgetArePacedWhileACrowdNeedsTheTime` shows that a busy one paces as before. |
| The crowd: doubled limits, the flood and the planted bugs | Yes. |
| The append beside a copy; the fellow with all leases | Stricter. |
| The change that waits for a mapped file's writer | It can now fail a run, and has more cases. **But its bound has grown from 5 s to the fence's 30 s,** so a snapshot that waits 20 s passes, and breaks Y2. It should get the 5 s back. |
| Four marked tests that are gone | No run could fail by them. **But they have no equal:** nothing now looks for zeros from `sendfile` racing another mount's saves or truncations, or stalls an `O_SYNC` write over a mapped page for good. |
| Two marked tests that were replaced | The new ones pin the limits, and so ask for less than S5 and a local disk do. |

Two small changes had no entry, and weaken nothing. `TestOneViolationBreaksItsPromiseAndNoOther` breaks Y3 by a violation in place of a reset, and the POSIX suite no longer skips `Tmpfile`.

After that reading, the 5 s were put back in `TestAChangeThatWaitsForAMappedFilesWriterDelaysNoSnapshot`, and `TestTheOffsetAfterAnAppendIsTheEnd` returned with its mark.
The same reader checked both: the first is now stricter than it ever was, and the second is as it was.

## A restart beside a dead meta is a limit

- `TestRestartBesideALostMetaNeedsNoOperator` and `TestPowerCutBesideALostMetaNeedsNoOperator` were expected to fail, and demanded what [cannot be safe](pledges.md#why-no-design-is-safe).
  `TestARestartBesideALostMetaWaitsForAnEmptyOne` replaces both. It pins the wait, the advice, and that following the advice loses nothing.
- `TestARestartBesideALostMetaLooksLikeAnUndoneRecovery` is new, and failed with pledges.
- `TestARackWithAMetaCatchesUpFromTheLog` is new: a rack with the timeline's leader is away, its stores for five minutes and its meta for ten.

## ENOSPC and elections after a kill, and a loop in a lost shard

- `TestAFullClusterDoesNotWaitForTheCommitOfAKilledClient` and `TestAFullClusterWaitsForTheCommitOfASlowClient` are new in the simulation.
- The planted bug `quotas-miss-moves` has another line of context, and makes the same change.
- `TestALeadersLastBatchMayFollowTheNewsOfItsDeath`, `TestATickMayFallBetweenTheFollowersNewsOfADeath` and `TestAPeerIsReportedIfASendFindsItGoneFirst` are new.

## ACLs, holes, `du`, purge and a mirror in the check

`realmfs torture --features` is new, and `torture check` has six more runs: that option, `--kernel-cache` and `--site`, each also without leases. No existing run has another load or seed.

| Change to the judge | Why it is as strict |
|---|---|
| The audit may have snapshots and holds below an area's directory `commands` that the record lacks. | A mirror makes its own. Only the new scenarios have that directory, and recorded deeds must still be listed. One story. |
| A mirror's run has no time limit. | It is many calls, and only the new scenario makes it. One that never ends still fails the run. One story. |

Four new planted bugs show that the scenarios can fail. `internal/lab/sim/testdata/plant.sh` now gives a test up to five tries to catch its bug, since
[some do so only in most orders of goroutines](campaigns.md#the-check-of-the-release-with-du-and-mirrors). That asks less of those tests than before, and nothing less of the product.

A second reader checked the two changes to the judge, and found that they excuse nothing old. The round `remount-kills` came later, with two more runs of the check for the three rounds of remounts.
`new-owner-is-not-shown.patch` has another run, since its old one judged no answer about an owner.

## A second reading, from "The benchmark and a mount that has gone" on

Somebody who wrote none of these changes read each against its diff.

| Entry | Is it as strict? |
|---|---|
| The benchmark and a mount that has gone | Yes. It takes a changed device to excuse ENOENT as a failure, and that still fails the run. |
| Stored sizes of directories | Yes. Both planted bugs have now been run, and are caught. The test of nonsense draws from one more call, so its seeds give other requests. |
| A mirror | Yes. Every line that left `random_test.go` is in `artist_test.go`. |
| A restart beside a dead meta is a limit | It asks for less: an operator now has to act. The two marked tests could fail no run, and the new one can. O3 promises only one failure of three. |
| `TestGetcwdSeesAnotherMountsMove`, a marked test that is gone | Its successor asks for less: the new path only after a `stat`. What is left counts against S7 as a limit. |
| The upgrade round remounts | Stricter. The second for which calls may be held is the command's own figure. The judge's limit is 5 s. |
| The mount's last marked tests | The three that are gone could fail no run. **Their successors ask for less:** a wrong first offset passes, and reads into mappings are tested only where the mount can see them, so not before Linux 6.11. That loss is silent, and counts against B1 and B14. The test of a library's pages was about speed. |
| ENOSPC and elections after a kill, and a loop in a lost shard | Yes. It only adds. |
| A write that may be an append gets EINTR | Yes. It still demands a refusal, and the same bytes. |
| A remount beside a large write | Stricter for its purpose. Remounts beside busy writers are left to `torture`. |
| `TestAReaderInALargeFarmPollsOnlyWhenItHasAFileOpen`, which has no entry | It waits longer before it counts, and now expects one late report. It is about cost, and has no fault. |

## The upgrade round remounts

The round `upgrade` used to stop each mount and start it again, as a fault that excused errors and lost writes there. It now runs `realmfs remount`, as a fault that
names no node. That is stricter: nothing is excused, the first try must succeed, the session must stay, and calls may be held for a second at most.
`upgrade-kills` still restarts mounts with the other release. The rounds `remount` and `remount-faults` are new, and are played only when named, so no seed changes.

## The mount's last marked tests

`TestGetcwdSeesAnotherMountsMove` and `TestTheOffsetAfterAnAppendIsTheEnd` asked for what the kernel decides alone. "getcwd follows after any use of the directory" and `TestOnlyTheFirstAppendAfterAnotherMountsHasAnOldOffset` pin what is safe.
`TestAReadIntoAMappingStaysBesideAnotherMmap` was a race. `TestAReadIntoAMappingSurvivesTheDropOfItsPages` forces that moment, for two more causes too.
`TestAChangeThatWaitsForAMappedFilesWriterDelaysNoSnapshot` has three more kinds of change, with the same limits. `TestAProgramIsReadPastTheKernelsPages` replaces the test that a library keeps its pages, which [is no longer meant](bug-check-read-beside-overwrite-gives-zeros.md).

## A write that may be an append gets EINTR

Three cases of `TestWritesInAContainer` expected ESTALE for it, and now expect EINTR, since [the product's answer has changed](limits/bug-mount-append-goes-to-wrong-place.md). What they ask of the file's bytes is as it was.

## A remount beside a large write

A case of `TestRemount` remounted twice beside a busy writer, and passed even when the mount ended writes by force. Its write now stalls half way, and the remount must wait with nothing committed.

## Tests that the fixes of level 3 changed

Each was read by an independent tester (a model) that had not written the change.

| Test | Its second reader |
|---|---|
| The torture's judge allows remains | As strict for confirmed snapshots. Nothing there checks the bytes of remains. |
| `TestRunbookABetterDiskOutlastsASpare`, `killed-writer.sh` | As strict. The case of a seat that was given away now has a test of its own. |
| `TestNonsense` sends a forwarded write without bytes beside its loop | A new field had shifted seed 3 into that wait, and so into a fence. It keeps its assertions, but that write's order no longer follows from the seed. The read after it was put back into the loop. |
| `TestASilentStoreDoesNotSpeakForLackOfRoom` | It demanded a false ENOSPC. Its successor keeps the assertions. |
| `TestWritesThatQueueForRoomAreRefusedAsSoonAsOneAlone` fills the cluster first | It keeps its limits, but **the old test was not clearly wrong**. That demanded ENOSPC after 90 s with ample room only reserved, which is [the bug](fixed/bug-no-space-with-room-free.md) that was fixed. Such a write now waits without bound. |
| The tests of coding and site caches count descriptions and attestations | Still exact, but `checkRatio` is slightly looser. A case with a backup had been dropped, and is back. |
| Tests with over five founders ask for three seats | As strict, but random faults hardly reach the new default. A directory that remembers no seats has a test again. |

No second reader has seen the removal of tests whose fixes were undone, or the marks that came back with those.

Fifteen tests and nine planted bugs went with `--kernel-cache`, and five tests have successors under other names. Two were lost by mistake.
`TestAProgramIsReadPastTheKernelsPages` is back as it was, and the cases of `TestAPassThatARollbackRemovedIsNotMissedLater` are in the verdict's property test.

## Tests that the fixes to snapshots and leases changed

No second reader has checked these yet.

| Test | Change | Why |
|---|---|---|
| `TestTopFindsTheBusiestOfACrowd` | Expects 40 calls a second of the namer, and not 20, still within a third. | Each change now [checks its path](limits/bug-hidden-hypervisor-gets-leases.md) with a shard. |
| `TestANewMountJoinsNoLeftoverThatAloneAnswers` | Unmarked. It calls `DiscoverWorking`, cuts the right metas off instead of stopping them, and demands that they are joined afterwards. | Mounts call that. Commands must still take a minority's word. |
| `TestASnapshotHasNoResultWithoutTheFrameThatWasConfirmedBeforeIt` | Unmarked. | Its cut now keeps the snapshot from being taken at all, so new tests beside it cover a shard that is only late. |
| The script `meta-snapshot-waits-for-a-shard-it-has-left` | Replaced by `leaving_test.go`. | It said "right". |
| Planted: `p1-snapshot-takes-effect-late`, `pin-does-not-wait-for-shards` | They also make shards ignore alerts. | An alert would otherwise keep the later write out. |
| Planted: `pin-for-each-node`, `pin-is-shared-across-eras`, `pin-asks-one-shard`, `r16-snapshot-holds-half`, `walk-never-ends` | The same bugs, in today's code. | They no longer applied. |

The four planted bugs of pins were run again, and caught. The three that need `torture` were not run.

One run of `torture --tasks --rounds leaders,wake --duration 50s` (seed 1), on four cores of a crowded machine, failed: the reading of a snapshot's tree waited 6.2 s.
To find the cause, it was run once more with each of three builds. The one without the check of paths failed twice in that way. The one with it passed, as did the last release.
Their slowest readings took 11.0, 9.2 and 7.6 s, faults included. The cause has not been found.

## A stricter judge

An independent reviewer (a model) made up five records that broke a promise and passed. Each is now a story in `judge_test.go`, which the old judge passes.

| It excused | Now |
|---|---|
| Zeros beyond a file's least size, even if it only grew | Only zeros that some state had, for shrinking files too. |
| Any wait while servers were faulted in turn, within 10 s | Two must be away at once. One with an empty or old disk is still away for those 10 s. |
| Any wait of a writer that shares files | Only calls on a file's contents, and only while another mount is faulted. For one that is silent, that ends when it has to be fenced. |
| EIO for 10 s after the last error, so up to about 23 s after a fence | 10 s after the fault, unless further faults follow within that time. |
| ENOSPC, and any wait, while any one disk was full | Two stores must be full at once. |

The stories that let one full store excuse ENOSPC now fill two. Eleven real runs, with 343 faults, pass the new judge.

Its second reader (a model) found the first version looser in two ways: a killed mount excused 36 s, and an empty disk settled twice. Both are mended, and have stories.
CI now also plays `clients`, `long-outage`, and a run with TLS, pins, coding and a remount. The first run of `clients` (seed 1), on three cores of a crowded machine, failed:
removing a tree took 6.9 s, just after a fenced mount had returned. Its record was not kept. In four more runs, made to find the cause, nothing took 5 s. That is the open bug of slow trees on busy cores.

A wait for a lock still has no limit, since no order among its waiters is promised.

The simulation now also lists each directory in the remains of a snapshot, which found [a bug](fixed/bug-remains-show-older-directories.md).
It still passes remains in which every file gives an error: only the directed tests demand that a kept part can be read.

## Locks, pinned tasks and hidden callers

An independent tester of these fixes (a model) asked for the restored reproducers, and found what `inLoneThread` hid. Nobody else has checked the last row.

| Test | Change |
|---|---|
| `testLateClose`, `testTransferGivenUp` | They write by `Receiver.Entrance`, which on a host is the same path. `TestOthersAtADestination` now also runs in a container. |
| The reproducers of the mirror in a container and of the background child | That run, and `TestAResetLetsNoOrphanGoOnWithoutItsLock`, replace them. |
| `TestAnUnnamedFileThatHasLostWritesGetsNoName` | It also demands EIO. |
| `TestAResetLetsNoUnseenProgramGoOnWithoutItsLock` | It is no longer marked, and also demands a refusal without any procfs. `TestAResetFreesAMountWithoutAnyProcfs` is marked. |
| `TestAnUnseenRootNeedsItsCapabilityToo`, `TestAWriteByAnUnseenMemberOfItsGroupLeavesAFileSetgid` | They are no longer marked. The second has a marked twin without any procfs. |
| `TestAnUnseenCallerReadsNoACLAfterItsRemoval` | It is no longer marked, sets the mode, and has a marked twin without any procfs. `inLoneThread` keeps stalled threads with its ids away, so no test shows that open case. |
| The reproducers of a task's directory lock, a remote rename and a remade lock file | Each now shows the case that is left, and stays marked. The first two have new tests of the fixed case, and the third's first form is in `testdata/fixed`. |
| The reproducer of open listings | It is in `testdata/fixed`, since the new test sets no limit on the time. |
| A read above a removed directory in a container | It went with the fix that was undone. `TestNoUnseenCallerChangesTheFormerParentOfARemovedDirectory` tries a change there, beside a stalled thread. |

## Tests of mapped pages

| Test | Change |
|---|---|
| `TestATruncationFollowsMappedWritesToItsOwnFile` | It demanded a store in a snapshot after an `ftruncate`, which confirms nothing. It now has a `truncate`, and checks the order under load. A second reader (a model) agreed. |
| `TestAWriterThatDiesWithOnlyAMappingLeavesItsFileUnfinished` | Unmarked, with more cases. That reader found the first rewrite looser. It now checks the verdict for 30 s again, and reaps at once from Linux 6.15 on. |
| `TestWritesThatCopyFromEachOthersFilesGoOn` | Unmarked, with a ring of four too. Its twin on real mounts checked no bytes until that reader asked. |
| Those of a stalled `writev`, an unseen append after a truncation, and an unseen write on a detached mount | Unmarked. What is left of the last two has new marked tests. |
| The reproducers of the killed viewer and of the reader under a reservation | Both said "right", and now show what is left: a busy viewer, and a first program that lives. |

## Patched frames and remade directories

No second reader has checked these yet.

| Marked script | Change |
|---|---|
| fix-stamped-headers-hide-half-a-take | It now shows the case that is left. frame-history.sh and the property test have the fixed one. The tests of two undone fixes went with them. |

A second reader (a model) found the changes of `TestTopFindsTheBusiestOfACrowd`, of the test of a leftover meta and of two planted bugs as strict as before, by reading. It would also keep the form that stops the other metas.

## Admission and pacing

| Test | Change |
|---|---|
| `TestCallersWithoutTLSLeaveDescriptorsForTheDisk` | It counted the connections that were ever answered. The last ones now take turns, so it counts those that still answer at the end, with the same limits. A second reader (a model) found that as strict, and had it demand answers to late callers too. |
| Those that call `account.pace` or `awaitTurn` | They pass the header by its address. Their budgets have no spare turns, so they no longer bound the rate at a real store. |
| `TestASavesCallsGoAheadOfALaunch` | New, beside the launch's test that was found less strict. It labels no call, and does not decide when a processor is idle. |

## The tests of ced2b657 that are gone

| Test | Its successor |
|---|---|
| `TestAChangeWaitsForItsUsersFilesAndRootForAll` | `TestAChangeFollowsAnotherUsersMappedWrites`, `TestAChangeWaitsForAFileUntilItIsClosed` |
| `TestAMappingOfAStuckClientThatMeetsARollbackGetsESTALE` | `TestAMappingOfAStuckClientWritesIntoNoRollback` |
| `TestARecoveryThatForgetsStripesWhileAStoreIsLost` | `TestParityMakesUpForALostStoreThoughARecoveryForgetsItsStripes`, `TestFsckNamesWhatForgottenStripesHaveTooLittleParityFor` |
| `TestASilentStoreDoesNotSpeakForLackOfRoom` | `TestAStoreThatNobodyCanCallDoesNotSpeakForLackOfRoom` |
| `TestReadLeasesAreTakenOnlyWhereClocksRunThroughAPause` | `TestReadLeasesAreTakenOnlyAtTheOperatorsWord` |
| `TestAPassThatARollbackRemovedIsNotMissedLater` | Cases of the verdict's property test |
| The seven `TestKernelCache…`, the six of package `kernelcache`, `TestP2TheRenameOfAKeptNameFollowsEarlierWrites` and `TestALoanIsRecalledBeforeItBecomesFalse` | They went with `--kernel-cache`. `TestTheKernelAsksForEveryLiveNameWhateverTheOptions` shows that the option keeps no name. |

The rig of `torture` changed with the system, and in no limit, timing or seed:

- The check's run with `--kernel-cache` keeps its load and rounds without the option.
- With over five metas it asks for crews of three, as it had, since some rounds need several crews.
- Its operator accepts a recovery with `--expire-backups`, which is what accepting used to do unasked.
- The names of two faults come from constants that the judge shares, and one loop of assertions became `wantChecked`.

frame-history.sh called a sequence safe whose last frame alone had a second patch. It now demands "mixed", since a retake of that frame makes the same calls.
A second reader (a model) checked that, and found the tests that replaced three reproducers of wrong verdicts slightly weaker. They have since got back the stamped take in new directories, and the 30 s and four frames of the render node's race.

## Checks that excused too much

Each of these only adds a demand.

| Weakness | Now |
|---|---|
| Surplus bytes could hide a copy that a refilled store lacked. | `fsck` must pass right after the first "healthy". |
| The tests of a lag of 1 s waited for 20 or 30 s. | Two changes in a row must also show after exactly 1 s, within eight tries. |
| Nothing checked that `--disk-cache` flips a bit. | A run that flips none is broken. |
| No test guarded the refusal of a former occupant's batches. | `TestR15ABatchOfAFormerTenureIsRefused`, which fails without it. |
| The witness of `TestLeases` reads through the code that it checks. | Each of its listings and reads must ask a shard. |

A second reader (a model) agreed with this section and the one before. The witness's check is weak for files, whose lookups alone satisfy it.
It also read "A stricter judge", and found one rule looser: a followed roamer's `OpenLog` or `Append` could wait beside a paused mount. That is mended (`TestAFollowedRoamerWaitsForNoLog`).

## Slow simulations run side by side

On 13 crowded cores, package `sim` once ran into the 15 minutes that each package has, since most of its tests run in turn. Four of the slowest now run beside the others.
They have a simulated clock, so their limits, timing and seeds are the same.

## Pages without the lease

[A writable mapping now waits for a silent holder](fixed/bug-promise-short-pause-costs-another-mount-its-write.md), so the tests that need a page without the lease load it read-only and call `mprotect`. A second reader (a model) checked them.

| Test | Verdict |
|---|---|
| `TestAPageThatIsReadBesideAnUnreachableWriterIsNotMerged`, `TestAChangeThatWaitsForAMappedFilesWriterDelaysNoSnapshot`, `TestAWriteThatHasBegunWaitsForNoLaterMappedWrite`, `TestAChangeWaitsForAMappedFilesOtherWriterAndASnapshotDoesNot` | As strict. |
| `TestAMappingThatIsKnownToWriteWaitsForAnUnreachableWriter` | Not as strict: it passed with `mayOnlyReadLocked` always true. Two more cases now keep the mapping read-only during the fault, as that reader proposed, and fail with that change. |
| `fixed/fix-load-waits-until-the-upgrade-is-finished` | Narrower, since its mapping is now read-only. The old demand is [an open bug](bug-load-waits-for-an-unreachable-writer.md). |
| `TestAMapperCanBeKilledDuringAnOutage` | An added `statfs` hid a mount that does not know the free space. It has been taken out again. |

## Tasks' paths, diffs and early lookups

A second reader (a model) found these as strict as before, with three exceptions. Two have got their cases back: a bystander that does not hold the removed directory, and a diff in which an ACL bars the user's group.
The successor of the second lookup's reproducer waits far longer than 1.5 s for the kill. Both reproducers are kept in `testdata/fixed`.

## Drafts that others can read

A second reader (a model) found `drafts_test.go` less strict, since another mount may now open a draft. `TestALimitedMountReadsOnlyItsOwnSubtreeOfADraft` makes up for that.

## Planted bugs that follow the code

Five patches in `internal/lab/faults/testdata` no longer applied, and were rewritten to plant the same bugs. Their runs and patterns are unchanged. `plant.sh` ran each once more.

| Patch | Caught as |
|---|---|
| audit-forgets-at-restart | audit |
| mirror-overwrites-a-change | M3 |
| new-owner-is-not-shown | S10 |
| pin-hides-lost-writes | N3 |
| purge-overlooks-a-hold | errors |

A second reader (a model) found that all nine changed patches plant the same bugs, though `p1-snapshot-takes-effect-late` and `mirror-overwrites-a-change` are broader. It found the changes to the judge, `fence_test.go`, `unseen_test.go` and `drafts_test.go` as strict or stricter.
Two patches were made again after that, for [changed walks](fixed/bug-steps-repeat-their-round-trips.md), and are still caught.

[The stricter judge](#a-stricter-judge) also took `judgeDelayBeside` out of `areas.go`, and `mayWait` out of `judge_roamers.go`. `judge_late_writers.go` and `judge_mappings.go` now name the holder to `judgeDelay`.

## Clients hear of their losses after a recovery

The loads of `TestBackups` and `TestRecoveries` give up saves just as the metas are lost, and the recovery drops their writes. The tests then required a later `Sync` or change to succeed, which was [the library's bug](fixed/bug-lib5-library-sync-confirms-a-lost-write.md).
Now each client calls `Sync` after each recovery (`hearOfLosses`). Only one that has given up a save may get EIO, and only once. All the old checks stay, and so do the limits, the loads and the seeds.
A second reader (a model) agreed that the old test was wrong. The first version excused any call that was given up, and so missed a planted false EIO in 3 of 4 runs. The reader narrowed it to saves, which catches all 4, and a developer read that.

## Two cases of a cut frame

crashed-takes.sh no longer checks the copy of `1 2 3 cut:4 snap 4 / 1 2 3`, and a row of takes_test.go has killed tasks for cut frames. A second reader (a model) found that the old cases were right, and that the new ones are easier.
They fail since [a guess was deleted](fixed/bug-whole-take-after-a-fade-in-is-mixed.md), so that case is [an open bug](fixed/bug-mended-frame-hides-half-a-take.md), with a marked test.

## A planted silent loss

p1-loss-is-silent.patch was made again for [the library's late losses](fixed/bug-lib5-library-sync-confirms-a-lost-write.md). A second reader (a model) found that it plants the same bug, which one run caught.

## The waiter for a very slow client fails

`TestAClientOnAVerySlowLinkLosesNoWriteToARecall` was marked, and required the next writer to succeed after any wait. By [the new rule](recalls-and-progress.md) that writer gets ETIMEDOUT after 30 minutes.
The test has the same link and load. It now also checks that error and its time, that `status` names the holder, every byte of the holder's file, and that the next writer succeeds afterwards.
Three tests in `shard/open_files_test.go` call the renamed functions. One of them follows `sendingLimit`, which went from 30 minutes to 28:58, so that a holder with only its word is fenced before a waiter fails.

## No page without the lease

These tests got a page beside a silent writer, which [no longer happens](no-page-without-the-lease.md). Their successors begin the same load and store, which now wait in the fault. No limit is longer.

| Test | Successor | Why it is as strict |
|---|---|---|
| `TestAPageThatIsReadBesideAnUnreachableWriterIsNotMerged` | `TestAPauseCostsNoWriteToAMappingThatIsMadeWritableMeanwhile` | It demanded EIO and the other's bytes. Now both mounts' bytes must be saved, and the store has the value that a merge would miss. |
| `TestAMappingThatIsKnownToWriteWaitsForAnUnreachableWriter` | `TestEveryMappedWriteWaitsForAnUnreachableWriter` | The cases with a lock lose their load beforehand. A case with no sign of writing is new, and a change gets 5 s, not 15. |
| `TestAChangeThatWaitsForAMappedFilesWriterDelaysNoSnapshot` | `TestAStoreThatWaitsForAnotherWriterDelaysNoChangeAndNoSnapshot` | The change must not wait either. It takes over from the marked `TestAWriteToAMappingThatIsMadeWritableMeanwhileDelaysNoChange` too. |
| `TestAChangeWaitsForAMappedFilesOtherWriterAndASnapshotDoesNot` | `TestAStoreAndItsMarkerWaitForTheOtherWriterAndASnapshotDoesNot` | The same checks. The marker follows the store's return. |
| `TestAWriteThatHasBegunWaitsForNoLaterMappedWrite` | Itself | The store is begun, and awaited after the pause. |
| `TestOnlyASilentHolderLeavesAFillWithoutTheLease` | `TestNoFaultLeavesAFillWithoutTheLease` | The exception is gone. |
| `TestALoadThroughAWritableMappingWaitsForNoUnreachableWriter`, which was marked, and `TestAMapperIsFoundAfterItsMainThreadHasEnded` | None | Y2 now states that wait, and the search for mappers is gone. |

## Level 2 is no longer served

These tests [lost their case](two-levels-at-a-time.md), since a program of level 2 can no longer connect.

| Test | Successor | Why it is as strict |
|---|---|---|
| `TestRemainsWaitForEveryMetaThatWouldNotKnowThem`, the marked `TestRemainsAreNotLeftToAnAbsentMetaThatMayNotKnowThem`, and the marked old_mirror_test.go | `TestEndsConnectIfTheirLevelsOverlap`, `TestANodeRefusesAClusterThatIsLedBelowItsLevels` | The old meta or mirror is shut out, whether it is up or not. |
| `TestAPageFromAnEarlierReleaseIsMergedUntilItIsReadAgain`, `TestOnlyAStateWithGuardsKeepsAMountFromGoingBack`, and the half of `TestAFreezeEndsNoLeaseWhosePagesAreStillLent` for a next program of level 2 | `TestAStateThatOnlyAnEarlierReleaseCanServeIsRefused` | Such a state is refused. Every state has version 2 at least, which level 2 refuses. |
| `TestTheHandOverKeepsItsFormat` | Itself | Version 2 has all the fields of version 1. It is looser by the fields in handover-retired.txt, each with its reason. |
| `TestRemount` and `TestTheKernelAsksForEveryLiveNameWhateverTheOptions` | Themselves | They give `--read-leases`, which is what `--kernel-cache` meant. |
| Three tests in the shard's level_test.go, one in its sizes_test.go, and the stores' rig | Themselves | They ran at level 2, and now run at one that is served. No check has changed. |
| The marked `TestAMoveByTheFirstReleasesCountsAfterTwoUpgrades` | Itself, unmarked | It goes on to level 4, where the fix is. Its check is the same. |

## Mounts in a pid namespace of their own

A mount now [refuses callers outside its pid namespace](one-way-to-see-callers.md), so no test can use such a mount from outside.
No limit, load or seed has changed. Tests with "Unseen" or "InAContainer" in their names were renamed after what they now do.

| The namespace served to | Successor |
|---|---|
| Hide a caller's system call, descriptors or mappings: `TestPageCache`, `mappers_test.go`, `marker_test.go` and most others | The same test on a mount without the right to trace (`untraced_test.go`). It has no host's procfs to fall back on either. |
| Stand for a container: the tasks of `task_locks_test.go` and `task_containers_test.go`, groups, capabilities, removed ACLs, appends by flag and plain writes at a former end | The same scenarios, with the *callers* in pid and mount namespaces on the host's mount (`containers_test.go`). The old ones passed only by the host's procfs. |
| Make the mount guess among the host's threads: three tests with a stalled bystander | The same tests on a plain mount. The marked case of a relative path is now required. |
| Repeat a test of a plain mount: `TestOthersAtADestinationInAContainer`, `TestAMountThatCannotReachItselfCutsNoUnseenWrite`, `TestAResetLetsNoUnseenProgramGoOnWithoutItsLock`, and the second half of `TestAMountInAContainerTellsACloseFromAnExit` | That test. The first half is `TestAnErrorToAChildsExitReportsNoLoss`. `TestAResetLetsNoOrphanGoOnWithoutItsLock` has its holder in a container. |
| Show a bug of mounts without any procfs: the marked tests of setgid, removed ACLs, resets, killed callers, cut writes, two mappings and two of tasks | Their scenarios are required of a container's callers, or of a plain or untraced mount. `TestMounts/unseen-callers` requires the refusal. |

`TestADiffFailsThatDependsOnGroupsWhichNobodyCanName` required "cannot tell". The mount now reads the groups, so `TestADiffGoesByGroupsWhichItsUserNamespaceCannotName` requires the true diff.
`TestMounts/container` runs its old steps twice: on a borrowed mount, and on one inside the container.
Three reproducers have their callers in a container, and that of a ring of copies has untraced mounts. Six unit tests in `mount/walks_test.go` and `caller/host_writes_test.go` went with the code that they tested.

The fault rig had one of three mounts in a pid namespace. Now the whole load is in one, since it is a single process. The audit and the operator's commands stay outside.
So the rig no longer has a mount that cannot trace, apart from the load's calls by io_uring.

## One inode for an open file

Readers [now wait](one-inode-for-an-open-file.md) where they got a second inode, and a rise of the size waits for a stalled append.

| Test | Successor | Why it is as strict |
|---|---|---|
| `TestAReaderWaitsForNoSynchronousAppend`, and the marked `TestThatReadersMappingSeesAStoreAtOnce` | `TestAReaderThatWaitsForASynchronousAppendSharesItsPages` | The open may wait, as Y2 says. It has the later checks of both, and a save and a snapshot must take under 5 s meanwhile. |
| `TestAReaderGetsNewPermissionsBesideAStalledTruncation` | Itself | The last reader may wait, and must then get the file. The refusal and the `stat` are as quick as before, and a save and a snapshot must be too. |
| `TestAFileThatIsOpenedWhileAWriteWaitsHasOneInode` | Itself | On an untraced mount the reopened path descriptor may give ESTALE. Whatever is opened must now show a store in its mapping. |
| The marked `TestAMappingShowsNoStalledAppendAtAFormerEnd` | Itself | The open runs beside the stall, since it waits for that. It must not end first, and `RWF_APPEND` is new. |
| The reproducer `open-waits-for-a-stalled-truncation-after-a-chmod` | None | Y2 now states that wait. |
| The marked tests of an untraced read into a mapping, and of an untraced append after a gap | None | They show limits. |

## The verdict stops guessing

[The rule](verdict-without-guesses.md) overturns tests that called a shot safe although a frame had been written again. No shot that a test refused is now expected to pass without a flag. "Safe" has become "complete" throughout, in the fault load's scenario too.

| Test | Change | Why it is as strict |
|---|---|---|
| `TestMixedTakes`, and the changes of `TestAFinishedShotStaysSafe…` | Each history is kept. Those that write a frame again must now be refused, and pass with `Mixed`. | `TestAWholeTakeIsCompleteSinceItsStart` demands that a whole take passes with `Since`, and that half a further one does not. |
| `TestSizesExcuseOnlyAMendedFrame`, `TestHalfATakeThatEvensOutMendedFrames`, `send/rewrites_test.go` | Deleted with the functions that they called. | No size excuses a frame. `TestTheVerdictOnRandomHistoriesIsTrue` demands the exact frames, in three copies too. |
| frame-history.sh, frame-successors.sh, crashed-takes.sh, takes.sh | A whole take is checked with `--since`. So is most of what is mixed, or the earlier take alone would refuse it. | Copies are now checked in every case of crashed-takes.sh. |
| frame-ranges.sh, killed-writer.sh, render-job.sh, the console's test | `--mixed` or an ignored pass after a cut frame has been replaced. The example's dead task is killed. | They test other things. |
| `TestAWriterThatDiesWithOnlyAMapping…` | A worker's SIGTERM must now leave the file unfinished. | It refuses more. |
| Thirteen marked reproducers, and `TestAWriterThatDiesAfterItsUnmapping…` | Deleted. Most demanded a guess. | Each bug's file names its test. |

## A restore counts no stores

These follow from [the new rule](repair-while-a-recovery-is-pending.md). The successors are in `internal/lab/sim/backups_pending_test.go`.

| Test | What it required | Successor |
|---|---|---|
| `TestABackupThatLostItsStoresWithoutRepairIsRefused` | After a recovery, a backup is refused once three disks have been replaced, and whole after two, or with no recovery. | `TestABackupThatARecoveryKeepsOutlastsItsStores` replaces all three, and requires every byte of every file. |
| `TestOnlyStoresThatHeldAnUnrepairedBackupCountAsLost` | The deleted count gives certain numbers. | Where it required a refusal, `TestTheNewerBackupOutlastsStoresThatTheOlderDoesNotKnow` requires the data, and `TestARecoveryIsNotAcceptedUnawaresWhileDataIsMissing` an error if that is gone. Two more restore backups that it refused wrongly. |
| `TestARecoveryKnowsOfAFirstBackupThatNoStoreHasNoted` | A backup that is made with every store down is kept by a recovery, and can be restored. | `TestABackupFailsUntilMostStoresHaveNotedIt` requires that to fail and leave nothing with half of them down. It then makes the old checks with three of four, and a timeline that has forgotten the backup. |
| `TestARecoveryIsNotAcceptedWhileItsParityIsNeeded` | Accepting is refused while nothing that is decoded can be stored. It refused only `PutCopy`. A store now rebuilds the lost pieces for itself, so the parity was no longer needed, and the test failed. | It also refuses the lists by which a store finds those pieces, and has the same checks. `TestPiecesThatWereRebuiltFromDescriptionsNeedNoParity` has the old fault, and requires the warning and every file. |

The simulation's helper `acceptRecovery` passes `MissingData`, so its callers get the call that they had. They judge the losses themselves. The fault tests and the tests with real processes pass no flag, and so now run the check too.

## `..` in a directory that was moved and removed

`TestNothingIsChangedByWayOfADirectoryThatWasMovedAndRemoved` required that `..` can be opened there, which gave [the former parent](fixed/bug-mount-dotdot-acts-in-old-parent.md). It now requires ESTALE,
and `TestTheParentOfARemovedDirectoryCanBeRead` requires that open after a plain removal. `TestABystanderLetsNobodyChangeTheFormerParentOfARemovedDirectory` required a `stat` of the same parent, and now an `fstat` of the directory.

`TestASlowTableOfMountsHoldsUpNoCaller` went with the tables of mounts, which a walk [no longer reads](fixed/bug-two-calls-are-taken-for-one.md).

## A user's task fails if it cannot copy an ACL

`TestAUsersTaskThatCannotCopyAnACLLetsNoBarredUserIn` expected two commands to succeed, and now expects them to fail with a clear message ([why](fixed/bug-client-pinned-task-cannot-copy-acls.md)).
One is `sed -i` on files whose ACL bars a user. The other is `copy2` of a file whose ACL lets a colleague write, which gave the whole group that right.
Every other demand stays, and five kinds of copy are new. A second reader (a model) found it stricter: the barred user must still be kept out of every copy.

## Five marked tests that asked for more than their fixes give

A second reader (a model) found four as strict as their fixes allow. The context's is looser by a byte, as its promise now is. The lost directory's needs an option, so the old test is back beside it, and still marked.

| Gone | Successor | Why |
|---|---|---|
| `TestANewMountJoinsNoWorkingClusterThatHasTakenAllItsAddresses` | `TestAMountPointTakesNoOtherClusterAtTheSameAddressesUntilItIsTold` | It played a first mount, which [cannot know](limits/bug-new-mount-joins-another-cluster.md). Its second reader had asked for a later one. |
| `TestAStuckMountIsListedWhateverItsFellowsReport` | `TestAStuckMountIsListedOrElseTheListSaysThatItIsIncomplete` | The same reports must now give [a clear error](fixed/bug-stuck-client-is-not-listed.md). |
| `TestTheLargestCredentialIsRenewedWhileItsNodeRuns` | The same, with the largest that `credential issue` accepts | Larger ones [are refused](fixed/bug-large-credential-is-not-renewed.md). |
| `TestTheNumberOfALostDirectoryReachesNoOther…` | The same, with the directory's tag kept as a mount keeps it | A bare `Node` is [only a number](fixed/bug-raft-old-disks-write-lands-in-other-file.md). It now also checks `stat`, a listing and a client that has no record. |
| `TestAContextHasAtMostSevenBytes` | `TestAContextStaysSmall` | [The promise was wrong](fixed/bug-context-has-over-seven-bytes.md). |

## A second reading of the changes since bd3f0ca6

A second reader (a model), who wrote none of them, went through the diff of the tests and of `internal/lab`, and compared the names of all tests before and after.

| Change | Verdict |
|---|---|
| The waiter for a very slow client | Stricter. It has the same link and load, and is now required. |
| No page without the lease | As strict. Each successor has the old steps, and demands the bytes where the old one demanded EIO. |
| One inode for an open file | Looser by the reader's wait, which Y2 now states, and by one ESTALE on an untraced mount. Stricter about what a mapping shows. |
| Level 2 is no longer served | As strict, with one gap, see below. |
| Mounts in a pid namespace | Weaker in places, and strengthened, see below. |
| The verdict stops guessing | As strict. No shot that a test refused now passes without a flag, and each loosened history has a refusal beside it. |
| A restore counts no stores | As strict. The old tests demanded a refusal, and the new ones the data. The parity test refuses more calls, and its old fault has a test of its own. |
| `..` in a moved and removed directory | As strict. The old open demanded the bug. |
| The hand-over's format | Looser only by the retired fields. Each has a refusal, or a reason why nothing is lost. |
| Planted bugs | Only paths and context have changed. Each plants the same mistake. |

**The fault rig** No limit, round, load, seed or rule of the judge has changed, apart from the word "complete". As the first process of its namespace, the load still ends by its own handler of SIGTERM, and its status is still checked.
The old mount in a namespace could read the host's procfs, and that mode is gone. But it also took the paths for unknown calls under faults, and no mount of the rig does now.
We ran the rounds `clients` and `storm` once with that mount untraced, on two cores (`--light --scenarios`, seed 1): 25 faults, 138 snapshots and no violation. CI has no such run.
The rig still finds the planted `pin-hides-lost-writes`, whose tasks now run in that namespace: 4 violations with it and none without, in one run each.

**Mounts in a pid namespace** Several scenarios had been required of a mount that saw nothing, and their successors ran only with full tracing. They now run untraced too: five tests of tasks, and `TestUntracedProgramsHaveTheirOwnGroupsAndCapabilities`.
The second half of `TestAResetLetsNoUnseenProgramGoOnWithoutItsLock` had no successor, and failed when it was put back. That is [fixed](fixed/bug-lock-holder-goes-on-after-a-reset.md).
The marked tests of [an untraced append](fixed/bug-unseen-append-after-a-truncation.md) and of [a cut write](fixed/bug-unreachable-mount-cuts-a-write.md) still fail on such a mount, and are back.

**Level 4's tests** We planted six mistakes. Five were caught: no note of lost moves, that note in every cluster, a server that ignores the mount floor, a greeting that admits level 2, and a result of level 4 at level 3.
A shard that serves at level 2 was not, so `TestAShardServesNobodyBelowTheLowestLevel` is new. That metas, stores and clients do call the checks of the level has been [tried only by hand](two-levels-at-a-time.md).

**The runner** It has the same seeds, tags and packages as the old scripts, still fails a skipped test, and adds a mode. Tests of racy bugs are no longer tried, but could never fail.
The limits of 15 and 45 minutes now hold for each test, and not for each package. They only end hangs.
`TestMarksAndJournalNameTheSameBugs` no longer reads the README, which is generated and has its own test. It now spares a bug whose file says that it has no test, as the README's list of those used to.

## Mounts that other tests keep alive

Tests that wait for a mount's process to end now remove the mount point first ([why](test-time.md)). A second reader (a model) found them as strict: the mount's private copy is in no directory, so a leak of that still fails.
The same reader found that `TestMarksAndJournalNameTheSameBugs` had become looser when one line in a bug's file could spare it. The test now names the bugs that have no test.

## Appends that have become direct

A second reader (a model) found the changes to the first and the last as strict. The other only adds cases.

| Test | Change | Why |
|---|---|---|
| `TestAMappingShowsNoStalledAppendAtAFormerEnd` | Under `O_APPEND` the open need not wait, and the mapping must still show the other mount's bytes. The new case "fcntl" demands the wait. | Such an append [no longer uses the pages](appends-past-the-pages.md). |
| `TestAWriteBackLosesNothingBeyondTheKernelsSize` | Its copied write has two more cases, and is repeated after EINTR. | Its first case has become direct. |
| `TestAMappingFollowsCachedAppendsOfTwoMounts` | It is unmarked, and runs for 10 s in place of 60. On an old kernel it maps through no descriptor with `O_APPEND`. | It now runs in CI, beside tests that force the order. That mapping gives ENODEV there. |
## The proof from a call's path

`TestAPathEntersADeviceOnlyByOrdinaryNames` went with `caller/entry.go`, since [no path is read any more](counting-system-calls.md).
Its successors are `TestEachCallIsCountedOnceAsItBegins` and the unmarked `TestAStatIsNotContinuedThroughALinkThatChangesMeanwhile`. `walk-never-ends.patch` plants the same bug in today's line. A second reader (a model) found them as strict.

## The scripts of TestMounts

The scripts and the four slow scenarios of `TestMounts` are now subtests of `TestMountsRunScripts`, with the same text and limits ([why](test-time.md)).
Both tests end with "all space comes back". The scripts still share one cluster, but eight run at a time, and not all 51.
The scenarios that stay in `TestMounts` no longer meet what the scripts left behind.

`scripts/test -mode race` no longer checks protobuf's own use of package `unsafe`, and pebble's report of a leaked iterator lacks the stack. It watches the same code for races.
A second reader (a model) found the same checks and limits, and accepts that fewer scripts meet on a mount.

## The proof from a call's path

`TestAPathEntersADeviceOnlyByOrdinaryNames` went with `caller/entry.go`, since [no path is read any more](counting-system-calls.md).
Its successors are `TestEachCallIsCountedOnceAsItBegins` and the unmarked `TestAStatIsNotContinuedThroughALinkThatChangesMeanwhile`. `walk-never-ends.patch` plants the same bug in today's line.
A second reader (a model) agrees.

## Tags in Nodes

The tag is now [a part of `client.Node`](fixed/bug-raft-old-disks-write-lands-in-other-file.md).

| Test | What became of it |
|---|---|
| `TestADirectorysTagIsKeptUntilTheKernelHasForgottenAllItsNodes` | It has gone with the mount's table of tags. A node's tag is in its ID, which `TestEachLiveNodeInAStateOfLevel3GetsItsTag` and `TestTheHandOverKeepsItsFormat` follow through a remount. |
| `TestTheNumberOfALostDirectoryReachesNoOtherThoughNobodyNoticesTheLoss` | It has no `CheckDirsBy`, tries 17 calls instead of 3, with and without read leases, and demands that the new directory works while the lost one's Node is kept. |
| `TestTheNumberOfALostFileReachesNoOtherThoughNobodyNoticesTheLoss` | Its set-up compares numbers instead of Nodes, which now differ. |

A second reader (a model) found them stricter.

## A user's task copies ACLs

`TestAUsersTaskThatCannotCopyAnACLLetsNoBarredUserIn` wanted such copies to fail, and to keep the barred user out. [They now succeed](task-listener.md).
`TestAUsersTaskCopiesACLsOnEveryFileSystem` wants each to have its source's ACL, and so to keep that user out, also to and from a local disk. It replaces `TestReproducers/client-pinned-task-cannot-copy-acls` too.
Its copies by two programs, and with the mode first, now also set the ACL. A `chmod` alone gives the mode that it asks for, as outside a task.
`TestReproducers/task-directory-lock-excludes-nobody` gave way to `TestATaskIsRefusedTheLockOfADirectoryThatOnlyItHas`.
`TestReproducers/field-pinned-directory-claims-to-be-writable` gave way to lines in `TestMounts/pin-users`, which also ask in strict tasks and in a user's.
`TestReproducers/users-task-drops-a-files-group` gave way to `TestAUsersTaskKeepsAFilesGroupOrFails`.
A second reader (a model) found these stricter: every copy must still keep the barred user out, and must now succeed too.

## The final audit reads side by side

`TestPromisesHoldUnderFaults`, `TestWritersThatWakeAfterAFence` and the other tests of `internal/lab/faults` end with an audit, which [was late on a fast machine](margins-of-the-fault-tests.md).
It now reads on all mounts at once, and opens each snapshot's top once. Each mount reads the same names as before. The load, the faults, the seeds and all limits are as they were.
A second reader (a model) found it as strict. Only repeated walks through `.snap` on a healed cluster are gone, and one stays for each snapshot and mount.

## Writes that a mount cannot judge

| Overturned | Successor | Why |
|---|---|---|
| `TestAnUntracedPlainWriteGoesOnAfterAnotherMountsTruncation`, now marked as a known bug | "plain write after a truncation" in `TestAnUntracedAppendFollowsAnotherMountsGapOrTruncation` wants exactly one EINTR, and then the same bytes | [It may be an append](fixed/bug-unseen-append-after-a-truncation.md). |
| "adjoining ranges need no second try" in `TestUntracedWritesThatMayBeAppends` | The same in `TestAContainersPlainWritesAreTakenForNoAppends`. Untraced, it wants exactly one EINTR for each range. | The same. |
| `TestAnUntracedMountThatCannotReachItselfCutsNoWrite`, which was expected to fail | `TestAnUntracedMountThatCannotReachItselfRefusesWritesThatItCouldCut` | [The write is refused](fixed/bug-unreachable-mount-cuts-a-write.md) before it can stall, and no byte of it is in a snapshot. |

A second reader (a model) found them as strict: each wants the same bytes, and exactly one error.

## The other names that have gone since bd3f0ca6

Entries above cover these 47 only by their kind. A second reader (a model) compared each with its successor. Two are weaker, by an error that ends a loss of data and that is listed as a bug.

| Gone | Successor, or why there is none |
|---|---|
| **Renamed, with "complete" for "safe"** | |
| `TestAFinishedShotStaysSafeWhereverTheCheckStarts` | `TestAFinishedShotStaysCompleteWhereverTheCheckStarts`. The changes that write a frame again went to `TestFramesThatWereWrittenAgainTakeAFlagWhereverTheCheckStarts`. |
| `TestAPassOfAnyProgramIsSafeOnlyWithAllItsFrames` | `TestAPassOfAnyProgramIsCompleteOnlyWithAllItsFrames` |
| `TestASafeReportNamesEveryFile` | `TestACompleteReportNamesEveryFile` |
| `TestASpoiltShotIsNeverSafeWhereverTheCheckStarts` | `TestASpoiltShotIsNeverCompleteWhereverTheCheckStarts` |
| `TestASurveyThatEndsEarlyIsNotSafeAndInventsNoGaps` | `TestASurveyThatEndsEarlyIsNotCompleteAndInventsNoGaps` |
| `TestWhatLiesBesideAFinishedShotLeavesItSafe` | `TestWhatLiesBesideAFinishedShotLeavesItComplete` |
| **The same steps, on an untraced mount or from a container, since no mount serves callers that it cannot see** | |
| `TestAKilledCallerOfAContainersMountEndsOnceTheServersAreBack` | `TestAKilledUntracedCallerEndsOnceTheServersAreBack` |
| `TestAShrunkFilesLastPageBesideWritesInAContainer` | `TestAShrunkFilesLastPageBesideUntracedWrites` |
| `TestASignalEndsNoStalledSaveInAContainer` | `TestASignalEndsNoStalledUntracedSave` |
| `TestAnUnseenCallerFindsEachNewNameAtTheTop` | `TestAnUntracedCallerFindsEachNewNameAtTheTop` |
| `TestAnUnseenStatWaitsForNoRoom` | `TestAnUntracedStatWaitsForNoRoom` |
| `TestAnUnseenTruncationByPathFollowsMappedWritesToItsOwnFile` | `TestAnUntracedTruncationByPathFollowsMappedWritesToItsOwnFile` |
| `TestOnlyOneContainerWinsARename` | `TestOnlyOneUntracedCallerWinsARename` |
| `TestTheLossOfAStoreIsReportedToEachUnseenProcessToo` | `TestTheLossOfAStoreIsReportedToEachUntracedProcessToo` |
| `TestAnUnseenTaskPassesAChangedDirectoryByItsOtherGroups` | `TestAContainersTaskPassesAChangedDirectoryByItsOtherGroups` |
| `TestAnUnseenAppendFollowsAnotherMountsGap` | `TestAContainersAppendFollowsAnotherMountsGap` |
| `TestAnUnseenAppendFollowsAnotherMountsTruncation` | `TestAContainersAppendFollowsAnotherMountsTruncation` |
| `TestAnUnseenMemberIsToldFromAStrangerWhoWritesElsewhere` | `TestAMemberIsToldFromAStrangerWhoWritesElsewhere`, on a plain mount. The guess among the host's threads is gone. |
| `TestAChangeElsewhereFailsNoUnseenReadInARemovedDirectory` | `TestAChangeElsewhereFailsNoReadInARemovedDirectory`, likewise |
| `TestWritesInAContainerWithoutTheHostsProcfs` | `TestUntracedWritesThatMayBeAppends`. **Weaker:** each adjoining range now gets one EINTR, [as above](#writes-that-a-mount-cannot-judge). |
| `TestAnUnseenPlainWriteGoesOnAfterAnotherMountsTruncation` | `TestAnUntracedPlainWriteGoesOnAfterAnotherMountsTruncation`. **Weaker:** it is now marked, for the same reason. |
| **Marked as known bugs then, and required now** | |
| `TestAChangeByARelativePathFailsNoUnseenReadInARemovedDirectory` | "by a relative path" in `TestAChangeElsewhereFailsNoReadInARemovedDirectory` |
| `TestAKilledUnseenCallerEndsDuringAnOutage` | `TestAKilledProgramInAContainerEndsDuringAnOutage` |
| `TestAMountThatCannotReachItselfCutsNoWriteWithoutTheHostsProcfs` | `TestAnUntracedMountThatCannotReachItselfRefusesWritesThatItCouldCut` |
| `TestATaskPassesByItsOtherGroupsWithoutTheHostsProcfs` | A scenario of `TestUntracedProgramsHaveTheirOwnGroupsAndCapabilities` |
| `TestAWriteByAMemberLeavesAFileSetgidWithoutAnyProcfs` | Another of them |
| `TestNoACLIsReadAfterItsRemovalWithoutAnyProcfs` | Its case, a new owner of a file of mode 600, is in `TestAContainersProgramsHaveTheirOwnGroupsAndCapabilities`. Untraced mounts have the two other cases. |
| `TestATaskThatOnlyReadSucceedsWithoutTheHostsProcfs` | "untraced/changed" in `TestOnlyTheWriterOfAFileFailsWhenItsLiveDirectoryIsReplaced` |
| `TestAnOpenFileWithManyLinksKeepsItsPathInAContainer` | `TestAnUntracedOpenFileWithManyLinksKeepsItsPath` |
| `TestAnUnseenAppendFollowsAGapWithoutTheHostsProcfs` | "gap" in `TestAnUntracedAppendFollowsAnotherMountsGapOrTruncation`, after one EINTR |
| `TestOneErrorIsEnoughForAllMappingsOfAnUnseenProcess` | The second half of `TestTheLossOfAStoreIsReportedToEachUntracedProcessToo` |
| `TestAnUnseenWriterThatDiesLeavesItsFileUnfinished` | `TestAnUntracedWriterThatDiesLeavesItsFileUnfinished` |
| **Marked as known bugs then, so they demanded nothing, and with no successor** | |
| `TestAClientWhoseClocksHaveStoppedReadsNothingOld` | It showed [a limit](limits/bug-hidden-hypervisor-gets-leases.md) of `--read-leases`. |
| `TestAShardOfTheFirstReleasesCanTellARecoveryOfItsRollback` | It showed [a limit](bug-first-releases-torn-rollback-is-unnoticed.md). |
| `TestAnUntracedReadIntoAMappingSurvivesTheDropOfItsPages` | It showed [a limit](bug-mount-read-into-mapping-lost.md). |
| `TestAWriterThatDiesAfterItsUnmappingLeavesItsFileFinished` | It demanded [a guess](fixed/bug-crash-after-munmap-spoils-a-finished-frame.md). The report now says only that the writer died. |
| `TestAMirrorOfTheLastReleaseWaitsForASnapshotThatIsBeingChecked` | That release was of level 2, which `TestEndsConnectIfTheirLevelsOverlap` shuts out. |
| **Gone with their code** | |
| `TestAHiddenCallerDoesNotWaitForTheWalksOfOthers`, `TestAHiddenCallerOfAFencedMountReadsADirectoryOnceForAStep`, `TestALateAnswerToOneHiddenCallerGivesAnotherNoOldName`, `TestAStepThroughADirectoryWithOldTimesTakesOneRead` | Callers without an id shared their walks. `TestMountsRunScripts/unseen-callers` requires that they are refused. |
| `TestANestedTasksThreadHasBoundBothViews`, `TestAWriteToTheSameInodeOfAnotherMountIsNotTheCallers` | They tested the search for such a caller in the host's procfs. |
| `TestOnlyASequenceThatIsAllNewLosesItsCopysOwnDifferences` | A copy no longer guesses at counts. `TestTheVerdictOnRandomHistoriesIsTrue` checks copies. |
| **The tools** | |
| `TestAFailureIsRepeatedAtTheEnd` | "TestFails" in `TestOnlyPassingTestsPass`, and `TestTheSummaryIsShortAndHasCrashesFirst` |
| `TestKnownBugsAreListedAndNotCountedAsPassed` | "TestKnown" in `TestOnlyPassingTestsPass` |
| `TestMarksJournalAndKnownIssuesNameTheSameBugs` | `TestMarksAndJournalNameTheSameBugs`, and `TestTheProjectsListsAreCurrent` for the README |

The same reader went through the files of fault tests that have lost lines since then, and found none looser.

| File | What changed |
|---|---|
| p1-loss-is-silent.patch, punch-leaves-a-byte.patch | Only paths and context. |
| pin-hides-a-failed-read.patch | Only context. The new `spoil` marks a take's files, and fails no task, so it does not hide the planted bug. |
| backups_test.go | The helper no longer calls `AskHolders`, which the restore has lost. |
| backups_unrepaired_test.go | One test has moved to backups_pending_test.go, and [two have successors](#a-restore-counts-no-stores) there. |
| coding_recovery_test.go | One test refuses a further call, and its old fault has a test of its own. |
| discover_test.go | A marked test became [a limit](limits/bug-new-mount-joins-another-cluster.md), and a required test of real processes. |
| lent_pages_test.go | A fill must now have the lease in every case, so the 5 s for one without it are gone. The freeze has lost its half for level 2. |

## Direct writers on a mount that cannot reach itself

`TestAnOldKernelGetsNoWritablePageFromAMountThatCannotReachItself` wanted EIO from a read and a write, which then went through the kernel's pages. Such a handle is now direct, so both must succeed.
The test maps the file instead, and wants the store refused. It fails without `securePages`. A second reader (a model) found it as strict.

## `TestWhatEachSystemCallCostsWithoutClocks`

Its limits for a rename, `..` and links went up again by one to three reads, since the lower ones had been reached by [a wrong answer](one-walk-for-a-call.md#the-wrong-guess). None is above its first value.

## A wiped store that had no data

`TestARecoveryIsNotAcceptedWhileItsParityIsNeeded` failed once in CI, and once in 62 further runs. It wiped store 0, which by chance can have no piece of data, so that no parity is needed.
We counted those pieces in 180 runs that wiped the store with the fewest. All 3 with none failed in the same words, and all 177 others passed.
The test now wipes the store with the fewest but some. A second reader (a model) found the assertions as strict, and asked for the fewest in place of the most, which could hide a miss.

## `TestATakeIsNotSafeWithoutAnUnreadableTextureOnAnUntracedMount`

It let a strict task read a program that it may not run, and left out the two tries to run that. Such a mount [cannot tell those apart](fixed/bug-take-is-safe-without-a-refused-program.md), and N13 needs the tries to fail.
The test now wants both tries to fail there, and so a `stat` of such a program in a live directory. A mount that sees calls must pass that `stat`, and all that it passed before.

## Pinned trees come from the stores

`TestBenchLaunchesACrowdOfSessionsOrOfMounts` told a pinned launch by its calls of `Subtree`, which [such a launch no longer makes](listing-blobs.md). It now goes by those of `ReadBlob`.
`TestAPinnedTreeCostsAFewCalls` allowed six subtrees. It now allows a pointer and a blob for each of those, and no subtree from a shard.
`TestAWarmTaskMakesFewCalls` counts calls to metas, so it leaves out `ReadBlob`, which goes to a store.
`TestEachRoleMayCallTheseMethodsOnly` and `TestACacheMayCallTheseMethodsOnly` list the new calls.
## Errors of `snapshot` and `take` exit with 2

The takes' scripts demanded the status 1 of errors and of verdicts alike. They now demand 2 of each error, with the same words. `run` in `internal/lab/e2e/main_test.go` accepts 2 from those commands, unless it is a panic's.
`TestAWarmTaskMakesFewCalls` now allows 14, 18 and 48 calls, where it allowed 19, 22 and over 60.
`TestWhatTheStoresHaveOfADeletedSnapshotGoesStale` no longer waits 5 s. `TestAnEditionEndsWhenItsDirectoryIsMovedOut` has become `TestThereIsNoEditionOfASnapshotThatAMoveCouldHide`, since no such edition is given out any more.

## `TestAFirstMappedWriteBesideAnUnreachableWriterDelaysNoChange`

Its process crashed in the race detector's own runtime (`CHECK failed: sanitizer_thread_registry.cpp:296`), once in CI and in 2 of 100 further runs. We first blamed the detector.
But the test ended with its store still under way, and then unmapped the page. We infer that the kernel finished the store in memory that the detector had since been given at that address.
The test now also waits for the store, after its assertion, and passed 200 runs of 200.

## Wiped stores that shared no stripe

`TestCodedDataSurvivesThreeOfFourteenStoresAndNotFour` (`internal/lab/sim/coding_test.go`) failed once in about 175 runs, because wiping stores 1 to 4 lost nothing. It has six full stripes, and each misses a random one of the 14 stores.
In 24 runs we listed the stripes, and wiped four stores that shared none wherever there were such. All 11 of those runs lost nothing, and the 13 others lost 12 to 40 files.
Stores 1 to 4 shared none in 1 of 124 runs, though we compute 1 in 2,000. The other counts were spread as computed.
The test now wipes stores 1 to 4 if they share a stripe, and otherwise takes store 5 in place of one. Its assertions are the same.
`TestSurvivorsOfBrokenStripesGetParityWithoutAnOperator` and `TestGivenUpStripesHoldUpNoLaterRepair` had the same flaw, at a computed 1 in 5,000 and 1 in 8,000, and choose their stores in the same way.

## Two scripts that came near their limit

A script of `TestMountsRunScripts` has 180 s. Under the race detector, on seven busy cores, the whole test took 127 s. CI has recorded 209 s for it, so its scripts take about 1.6 times as long there.

| Script | What was wrong | Why its successor is as strict |
|---|---|---|
| crashed-takes.sh | It played its shots in turn, which took 90 s. With delays injected into the mounts, on an overloaded machine, it ran into the limit. | It plays the same shots, three at a time, and waits for the status of each. That takes 51 s. |
| frame-ranges.sh | Each of ten snapshots waits until three looks in a row find the frame mended. The sum of those waits is random, and has no bound: five runs took 50 to 79 s. | The race is the same for a minute, and for as long as the first snapshot has not been taken. All ten must still hold the whole frame. It no longer demands that the other nine are lucky in time. |

We first ran the ten commands of frame-ranges.sh side by side. Their looks slowed each other down, and two runs took 51 and 67 s.

## Tests that raced word of a close

The kernel tells a mount of a file's last close after `close` has returned, so a snapshot just afterwards [may have the file as being written](../docs/safe-to-review.md).
We built a mount that handles each such request 100 to 300 ms late, and ran the tests of real clusters on it. These failed. Each now first waits until the file counts as finished, and then has the same checks.

| Test | What it took for granted |
|---|---|
| frame-ranges.sh | A frame that `truncate` has cut short is closed in the next snapshot. |
| frames.sh | The frames that were just written are, in two places. It still demands at once that an open frame shows. |
| `TestAFencedNodesHalfFrameArrivesUnfinished` | The frame that was rendered again is. |
| `TestPinnedTasks` | Two pins just after a save share one snapshot. |
| `testUnfinished` of `TestSync` | Each file that it has just closed is closed in the next snapshot. |
| `testSyncKeeps` | A refused sync keeps no snapshot, though the destination's new file may still be being written. |
| `TestRandomChangesArriveWhole` | The files of a round are closed in its snapshot. A copy to a local disk refuses them otherwise. |
| pipeline.py | Its snapshot has finished frames. After a rollback to that, it waits without a limit for one of them. |

## `TestAMountThatCountsNoCallsAsksAtEveryStep`

It took for granted that the kernel keeps the directories which it has made. If the kernel forgets them, they get [loans of their attributes](lending-attributes.md), and a walk rightly goes on without a count.
While something on the machine dropped the kernel's caches twice a second, 4 of 19 runs failed. The test now holds the last directory open, and has the same checks.

## The rig, the judge and the benchmark since bd3f0ca6, by file

A second reader (a model), who wrote none of it, read the diff of `internal/lab/faults`, `history` and `bench`. No limit, round, seed or rule of the judge has changed. Two things are **looser in effect**.

| File | What changed | Verdict |
|---|---|---|
| faults/run.go, final.go | The last steps have the same two minutes, and say where they wait. The audit has up to six readers. | **Looser as a bound on speed:** on five cores it takes 7 s, where it took 21. No promise names that speed, a hang still fails, and each reading keeps its 5 s. |
| faults/run.go, rig.go, remount.go | The load has the pid namespace that one mount had, so a remount enters none. | **Looser:** no mount of the rig is blind to its callers, or untraced. In CI only the calls by io_uring take those paths under faults. |
| history/load/audit.go, readers.go, calls.go | `Audit` has moved, reads on all mounts at once, and walks to each snapshot once. | Each mount reads the same names, and the live tree first. The load's own readings still walk for each file. |
| history/load/load.go | The comment of `Readers` | The same. |
| history/load/pins.go | A task prints the process id that `/proc` has, and not `$$`. | The same. The two differ in the load's namespace. |
| history/load/scenarios.go | It wants "complete" for "safe". | The same. Answers are compared whole. |
| history/judge_delays.go, judge.go | The report names the longest waits. More calls are looked at for that. | As strict. Both limits and their excuses are the same. |
| bench/job.go, catalog.go | A job can have a catalog. | The same without one, which is the default. |
| sim/cluster.go, simnet/call.go, faults_test.go | A new option, a new hook and `TestLargeScale` | Only new tests use them. |
| The planted bugs of `faults` and `sim` | Paths and context | Each plants the same mistake. They were read, and not run. |

Each of the 85 tests of bd3f0ca6 whose names have gone has an entry above. Of the 19 reproducers that have gone, 18 have a test in their bug's file.
The other is `open-waits-for-a-stalled-truncation-after-a-chmod`, which has [its entry](#one-inode-for-an-open-file).

## One more open bug without a test

`internal/lab/known/record_test.go` lists the open bugs that no test shows. It gained [a new one](bug-launch-reads-its-files-from-one-group.md), which was seen only on thousands of mounts. No check changed, and no bug lost its test.

## A second reading of the last changes

A second reader (a model), who wrote none of them, read each against its diff.

| Change | Verdict |
|---|---|
| [Wiped stores that shared no stripe](#wiped-stores-that-shared-no-stripe) | As strict. The old tests took for granted what a random placement does not promise. As many stores are wiped, and the tests fail if no choice of them shares a stripe. |
| [Two scripts that came near their limit](#two-scripts-that-came-near-their-limit) | crashed-takes.sh is as strict. frame-ranges.sh was wrong to wait without a bound. Its successor is **slightly looser**, since fewer than ten snapshots may meet the race on a slow machine. By its author's runs, it caught a planted unchecked draft 3 times of 3. |
| [Tests that raced word of a close](#tests-that-raced-word-of-a-close) | As strict, all eight. Only the set-up waits, and a file that never counts as finished still fails each. |
| [`TestAMountThatCountsNoCallsAsksAtEveryStep`](#testamountthatcountsnocallsasksateverystep) | As strict. It has the same depth and bound, and the open directory only keeps the kernel from forgetting the path. |
| pin-does-not-wait-for-shards.patch | Only a line of context. It plants the same mistake. |

## The judge of libraries took an empty listing for right

`TestPromisesHoldWithoutReadLeases` failed once after [the fix of rolled-away directories](fixed/bug-rolled-away-directory-lists-as-empty.md): a listing by path got ESTALE.
The run's record was not kept, so it is inferred that its directory was being removed. The test was wrong for that case. It allowed the wrong answer that the fix ends, and no error in its place.

In `history/judge_library.go`, a listing must now have every name that its directory had for as long as that existed, so a rolled-away one may not list as empty. That is stricter.
In `history/load/library.go`, ESTALE from the first `getdents` is now an answer, which the judge allows only if the opened directory was removed during the call. That is where it already allowed ENOENT.
ESTALE from the open, from any other call or for any other directory is still a violation. No limit, timing, workload or seed has changed. Two new stories test the judge.

A second reader (a model), who did not write it, agrees that the old test was wrong. The call took 10 ms, and after `rmdir` ESTALE takes 2 s, so the cause was probably a rollback. A cause that removed no directory during the call would fail the new judge too.
The successor is as strict but for one case: it allows ESTALE within 2 s of an `rmdir`. "Random calls that race" in `TestMounts` still refuses that. It would also refuse a right ESTALE, if a call stalled there for 2 s between its open and its listing.

## Level 3 is no longer served

`TestHalfATakeShowsAcrossAnUpgrade` wrote its frames while the cluster served at level 3, which this release raises before it serves. It now opens a cluster in which bd3f0ca6 itself
played those saves and that touch, and demands the same verdicts before and after `upgrade finish`, and of the copy. Its last part asked for counts as a mount of level 3 did.
That went with the code that made them up, since no such mount is admitted.

## Looseness that is undone

| Test | Now |
|---|---|
| The fault rig | Its second mount is untraced in `TestPromisesHoldUnderFaults` and `TestPromisesHoldWithoutReadLeases`. No rule of the judge has changed. In the rounds with fences that [showed a bug](bug-untraced-mount-stays-stuck.md), so there it is a marked test, and the other tests are as they were. |
| The race in frame-ranges.sh | All ten snapshots meet it again. Their waits have no bound, so it is a test of its own, `TestTenCheckedSnapshotsBesideAFrameThatIsSpoiltAndMended`, with 14 minutes in place of a script's three. |
| `TestAJobLeavesNoProcessMountOrFile` | A failed job's files are now kept, so the test discards them first, as the runner does after an interrupt. |
| `TestBugsGoWhereTheirStatesSay` | It expects the README's new form, with limits and hangs. |
| `TestMarksAndJournalNameTheSameBugs` | A limit that is a known issue needs a marked test too, or a line among the untested. |

## Takes are judged by their files and their reads

| Test, in `internal/lab/e2e/takes/testdata` | Now |
|---|---|
| `inputs.sh` | Its comp ends after its source has been replaced. It used to get its snapshot, and is now outdated in it too. So the test compares the same bytes in the live tree, and demands that there is no snapshot and that `take wait` says why. |
| `retries.sh` | One frame has another size. All six are now to be requeued, since the majority may be wrong. The test still demands that frame 5 alone is named as the odd one. |
| `bad-input.sh`, `refused-cancel.sh` | Their exact listings of `.takes` have the new directory `.reads`. |
## A raced change of a directory may give ESTALE

"Random calls that race" in `TestMounts` allowed no ESTALE. It failed once [a change had to find the directory that the kernel holds](expected-inodes.md): an exchange lost two races in one call.
The old answer was success, at the price of a dead working directory or a wrong `..`, which the test did not look at. The kernel starts a call again only once, so one of the two has to give.
The test is now **slightly looser**: it allows ESTALE from an `rmdir` or the replacement of a directory, if another such call or an exchange was under way at the same time. No limit, timing, workload or seed has changed.
`TestRandomRacesOfNamesAndWrites` checks what the error protects, and three more tests refuse it for files, for directories that have entries, and for those that are only made and removed.

The unit tests of the mount's former guesses went with those. `TestAChangeGoesByWhatItsOwnThreadWasTold` replaces `TestOnlyWhatAThreadWasToldItselfCountsAsJudgedByTheKernel`.
The two tests in `inodes/dead_test.go` keep their stories and demands, and now name the removed node. Only the check that a forgotten node leaves no list of former names has gone, with that list.
## Leftovers of a copy

`TestOnlyLeftoversOfACopyAreRemovedUnasked` demanded that `.realmfs-sync-1` be removed unasked, which was [the bug](fixed/bug-sync-removes-names-like-its-own.md). It now plants a name that the copier
itself makes, demands that this goes, and that three names like it stay. "Each kind of loss can be undone" no longer overlooks temporary names in the snapshot.

## Planted bugs that follow level 5

`library-close-does-not-wait`, `new-owner-is-not-shown` and `take-inputs-move-on` have new lines of context, and plant the same mistakes. They were not run.

`TestAWriterWaitsForAnUndecidedRemovalThatCountsOnTheContents` demanded that the waiting write succeed, into the removed file. It must now [fail with ESTALE](bug-copies3-sync-and-purge-remove-a-file-that-is-open-for-writing.md), and still only after the removal.

## A second reading of level 5's changes

A second reader (a model), who wrote none of them, read every change to an existing test from ebf2288e to b9a62bcc, and ran no test.
No limit of the judge, and no seed or duration of a fault test, has changed. One test function is gone, `TestOnlyWhatAThreadWasToldItselfCountsAsJudgedByTheKernel`.

| Change | Verdict |
|---|---|
| "Random calls that race" allows ESTALE | **Looser,** and the old test was not wrong: the product has traded one fault for a lesser one. The test also allows more than the manual, which asks for two races and an empty directory. Here any one `rmdir` or move that overlaps will do, anywhere in the tree, and among six callers that is the usual case. |
| `TestAWriterWaitsForAnUndecidedRemovalThatCountsOnTheContents` | It is newer than ebf2288e, and as strict about the order. But it now demands a breach of S17, by which a removed file stays usable. |
| The test that is gone | Outdated. `TestAChangeGoesByWhatItsOwnThreadWasTold` is as strict, but has no case for a caller whose thread id is 0. |
| `inodes/dead_test.go`, `names_test.go` | Outdated, and as strict. The check that went was of a list that is gone. |
| `TestHalfATakeShowsAcrossAnUpgrade` | Outdated. It demands the same five verdicts. The counts went with their code. |
| The race in frame-ranges.sh | A stricter race, with 14 minutes in place of three. No promise bounds that time. |
| One untraced mount in two fault tests | The same judge, and a harder case. The mount replaces a traced one, so those runs have two traced mounts where they had three. |
| `inputs.sh`, `bad-input.sh` | Outdated, and as strict or stricter. |
| `retries.sh` | Outdated, and as exact. It now expects five good frames to be requeued too. |
| Leftovers of a copy, and "each kind of loss can be undone" | The old tests were wrong. Both are stricter. |
| `TestAJobLeavesNoProcessMountOrFile`, `TestBugsGoWhereTheirStatesSay` | Outdated, and as strict. |
| `TestMarksAndJournalNameTheSameBugs` | Stricter, but its list of known issues without a test has grown from 6 to 34. None has lost a mark. But 24 are open bugs, and each should have one. |
| Three planted bugs with new context | The same mistakes. Every planted bug still applies. |
| `p1-snapshot-does-not-wait` (not recorded above) | It has moved from the fault rig, which missed it, to a directed simulation. That is fair, but nothing shows that the rig would see this mistake. |
| `TestSamba` (not recorded above) | Its mount now has `--gateway`, as the manual demands, and it checks more. Samba on a mount without that option, as after an upgrade, is no longer tested. |
| The reproducer of a lock that a rollback frees (not recorded above) | It renames the lock file where it removed it, and now shows the open bug. The fixed case, the removal, has lost this script. |
| The rules for imports (not recorded above) | Slightly looser: the lab may import `mount/caller`, its test programs `client`, and the lab and the tools `lab/margin`. The judge still imports nothing. |
| The lint of test scripts (not recorded above) | It skips those whose first line names Python, rightly. |
| The seeded scheduler (not recorded above) | It seeds `crypto/rand` too, yields in `flock`, and runs more tests. No demand has changed. |
| New signatures and names, and notes of margins | No demand has changed. |

### The manual

docs/promises.md is unchanged. These pages promise less than they did, and neither the changelog nor the README's known issues says so.

| Page | What is weaker |
|---|---|
| importing.md, space.md | A program whose open file `sync` or `purge` removes gets ESTALE for its writes. S17 has no such exception. |
| semantics.md | Removing or replacing a directory can give ESTALE after two races. |
| semantics.md | For 1 s the kernel can also refuse a link or an attribute that a new mode allows. It used to be only a new owner's `fchmod`. |
| takes.md | A comp is outdated only by the files that its tasks opened, where any read of an older take counted. Without a record, the first take of a layer that was rendered side by side counts as no source. `begin` admits an unsafe take in an input that has the new take's outputs, where that took the whole shot. |
| mirror.md | A restic backup leaves unfinished frames out, and keeps them in a second one. A mirror can wait a minute for a `sync`. |
| pin.md | "Never sees half a publish" now holds only for one that is made by a rename. The old words were untrue. |
| space.md, sites.md | A pin of a removed directory counts in `du --snapshots` only for the root. `warm` fails for a shortened file on a mount with subtrees. |

### Two old disks beside a silent meta

[The argument](bug-two-old-disks-beside-a-silent-meta.md) proves that no rule which sees only the four disks can both wait in the bad run and serve in a harmless one. It does not prove that no fix is possible.

- Its second run needs mending. D and E must be cut off, and run as long as in the first, while A and B stop at the moment of the copies. Otherwise the disks of D and E may differ.
- That run is not the one of `TestR15FourOfFiveRecoverFromAPowerCut`, in which two of the four have the change. So "no rule can pass both" is shown for the two runs, not for the two tests.
- O3 does not demand that the four serve: all five have failed, and a crew of five already waits if one is dead and two restart together. Only a sentence in metas.md does.
- An outside fact need not be an operator's word, nor weaken O3. The stores could keep a note of a commit that only three have. That was not tried.
- "The promise is for two" is O3's, about serving. B12 to B14 set no such number, and B13's limit is for old disks in all members.

So there is a fix, waiting for all five, and it costs availability. To leave it out is a choice.

## "Random calls that race" allows no raced ESTALE again

After the second reading, its exception for removals and replacements is gone. The exchange that had failed it succeeds since a call's last try accepts more, and 120 runs of ebf2288e's test met no such ESTALE.

One of those runs, on overloaded cores, failed in another way: a listing got ESTALE, in a run that had stalled for 3 s. Such stalls came in 18 of the 120 runs, and in 15 of 110 with ebf2288e's program.
The manual says that a directory which was removed over 2 s before lists so, and [an earlier second reader](#the-judge-of-libraries-took-an-empty-listing-for-right) had foreseen that this test would refuse that right answer.
It now allows ESTALE from `getdents` alone, and only in a call that has lasted 2 s. That the failed call had lasted so long is inferred. [The stalls](bug-racing-renames-stall-calls.md) are an open bug.

A second reader (a model) agrees, by reading, that the old test was wrong for that case, and that 2 s is the right bound. The successor has one gap: it does not check that the directory was removed, so a false ESTALE in a stalled listing would pass.
`TestAChangeGoesByWhatItsOwnThreadWasTold` has also come to expect a guess for a forgotten thread, which that reader found fair.

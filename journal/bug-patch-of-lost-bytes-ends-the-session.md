# A write that patches lost bytes costs its whole mount the session

**State** Partly fixed.

**Known issue** Lost data, by several faults: A write into data that has lost all copies can be accepted, and then costs its mount all unconfirmed writes, with EIO.

**Kind** Lost data, which was not yet confirmed, and whose loss is reported.

**Breaks** No promise.

**Seen** In the simulation, every run. All copies of a frame were gone, and it had been given up. A client wrote five bytes into it, and then saved another file. After 30 s that `close` gave EIO, and its bytes were gone.

**Cause** A write is accepted before any store is asked. One that covers only part of an object needs the rest, and without that it can never be committed.
By P2 no later write of the client may be committed without it, so the client gives up its session (`client/stage.go`).
That keeps the promises: [lost-data.md](../docs/lost-data.md) says that such a write gives EIO, and S22 that no later one succeeds. But nothing said that other files and locks would pay for it.

**Fix** A write that needs bytes which have been *given up* is refused with EIO before it is accepted. It changes nothing, and its handle, the other files and the locks go on (`client/given_up.go`).
A shard counts the versions that are given up, and says with each write lease whether it has any. Only then does the client ask about the base of a patch. No store is asked, and a shard without losses gets no question.

An earlier attempt had each write first read the bytes on either side of it. It was undone: a patch was no longer accepted while the stores were away, so `TestAWriteWaitsWhileStrangersHaveItsStoresAddresses` hung,
and each patch cost a read. It also refused to write a lost frame anew in place. So does this fix, but only once the frame has been given up.

What is left is a patch that is accepted: its base is lost and not yet given up, or the shard's first loss is given up while the lease is held, or it is a mapping's write-back, whose stores were made long before.
Only that read could tell of the first beforehand, and nothing can tell of a base that is lost after the write has returned. Once a patch is accepted, a later change can go only three ways:

- It is committed without the patch. A snapshot then has it without an earlier write, and shows the old bytes as soon as a copy turns up. That breaks P2, whatever error the patched file gets.
- It is committed after a record that makes the object unreadable for good. The patch is then in no snapshot either, and the live file loses confirmed bytes that a returning store could have given back (B14).
  Keeping both would take a version that is durable without its base, which stores do not have. That was not built.
- It is not committed. It then waits without end, or fails. The client chooses to fail, and says so.

**Test** `TestAPatchOfALostVersionCostsNoOtherFileItsWrites` and `TestARefusedPatchLeavesItsFileToACopyThatTurnsUp` in `internal/lab/sim/given_up_read_test.go`, and `TestOnlyAWriteThatNeedsGivenUpBytesIsRefused` and
`TestPatchesAskAboutTheirBasesOnlyWhileSomethingIsGivenUp` in `client/lost_test.go`, fail without the fix. `TestAPatchCostsNoOtherFileItsWritesBeforeItsBaseIsGivenUp`, beside the first, was then expected to fail.

**Cost** A file that has been given up can no longer be written anew in place, as by `dd conv=notrunc`, unless each write covers all the lost bytes of its objects. The kernel cuts a `write` into pieces of 508 KiB at most, so on a mount none covers a whole object. The file must be truncated first. In place, that had worked only if no commit came in the middle of an object, and cost the session otherwise.
While a shard names any version that is given up, also in a snapshot, each patch of committed bytes there waits for one call to it, once for each object and commit.
There is a new field in the answer with a lease, and a new key at the shard. Older data is read, but what was given up in it is not counted.

**Attack** By its author: on a real mount, short and long writes under `O_WRONLY`, `O_RDWR`, `O_SYNC` and `O_APPEND` got EIO at once, another open file kept its writes, and a truncating save worked.
`TestTwoAppendersTakeTurnsBesideALostFile` passes.

A second reader found that the refusal [lost covered stores to a mapping in silence](fixed/bug-patch-of-lost-bytes-hides-lost-stores.md), which is fixed. These held in the simulation, once each, with the shard's answer held back:
after a truncation the patch landed on what was left; after a fence it gave EIO; after a rollback to lost bytes it was accepted, `close` gave ESTALE, and another file was saved.
When the third piece of a long write was refused, the first two were committed, and nothing waited for more.
By reading, a lease that a quota makes brief costs at most one more grant, since no object is asked about twice, and only the shard's verdict on the base itself gives EIO.
The count decides no command's outcome, so one that is too low only brings back the old behaviour.

**Last fix** The refusal no longer waits for an operator. A store that has found no copy of a version for 30 s, with all members of the group up, says so when it next asks the shard about it.
For 15 minutes that leader then has patches ask about their bases, and the client reads one byte of the base. It refuses the write only if every store that might have the base lacks it, twice.
So a silent store causes no refusal, a copy that turns up counts at once, and a cluster without losses reads nothing. Nothing is stored: a new leader hears it at the stores' next try.
The marked test has lost its mark, and `TestAPatchIsRefusedOnlyWhileItsBaseHasNoCopy` is new.

**The limit** A write into the middle of data that has lost all three copies gets EIO. But if the stores had not yet searched for 30 s when the mount began to write the file, or if it is a write through a mapping, it is accepted. That mount's later changes then wait. Unless a copy turns up, its session ends, at the latest 30 s after the data is given up, and other files lose their unconfirmed writes, with EIO. Delete or truncate the files that fsck names before writing them again.
Bytes can always be lost after a write has returned, and P2 then forbids going on without the patch. `TestAnAcceptedPatchOfLostBytesFailsWithAllThatFollows` pins that.
A first draft of that test expected the session to end by itself, and hung: while the patch goes to its base's own group, the client tries again until an operator gives the base up.

## A further attempt: hold the base

The rule was to accept a patch only once the client holds all of its base, so that it can always write the object whole. It was [built](trials/holding-a-patchs-base.diff), for write-backs too.
It passes `TestAPatchCostsNoOtherFileItsWritesJustAfterItsBaseIsLost`, which is expected to fail without it. These are two runs of each, alternating, on four busy cores with three stores:

| | Now | Holding the base |
|---|--:|--:|
| 200 pages of 4 KiB, scattered over 200 MiB | 0.05 and 0.07 s | 0.83 and 0.59 s |
| What the mount reads for those, and its memory | 0.8 MiB, 53 MiB | 201 MiB, 255 MiB |
| What it reads for 200 lines by `>>` to a log of 900 kB | 0.7 MiB | 174 MiB |
| Overwriting 200 MiB in place | 0.41 and 0.55 s | 0.84 and 1.34 s |
| One line to a log while the stores pause for 5 s | 2 and 4 ms | 5.0 s |

It was not kept, since it trades this bug for likelier ones, and is not yet whole:

- In every outage of the stores, a `write` to a log or a database waits with its inode locked. So does a write-back, and with it a killed program's exit. `TestAWriteWaitsWhileStrangersHaveItsStoresAddresses` hangs, as in the first attempt.
- Its memory has no bound. The bases would have to count in the backlog, where a page of 4 KiB would then take 1 MiB.
- A patch of a full object that is not yet committed has no base to fetch. The client would have to keep every object until its commit.

The loss needs all three copies to be gone, is reported, and takes only writes that were not confirmed.

**Left to try** Ask about a base only while every member of its group has lately restarted. That would cost a healthy cluster nothing, and shrink the 30 s to the age of the client's map. It would not end the bug.

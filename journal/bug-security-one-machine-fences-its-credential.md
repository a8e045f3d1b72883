# One machine with twenty addresses gets the machines that share its credential fenced

**State** Partly fixed. No number of addresses takes the memory for another machine's heartbeats. Hundreds can still stall its saves.

**Known issue** Hang or false error: A hostile machine with hundreds of addresses can stall, or get fenced, all that share its credential.

**Kind** Security; loss of other machines' unconfirmed writes and locks.

**Promise** docs/security.md: a client cannot take the memory that servers need "for heartbeats", and "thousands of machines may share one credential". P5 fences only a client that cannot be reached.

**Needs** Root on one render node, so that it can add addresses on its subnet, and a credential that the farm shares. The reproducer uses addresses on loopback, and about 50 connections.

**Seen** In four runs of four the honest client was fenced as "silent for 30s", and its open frame gave EIO. Holding the memory with frames that are slow to end, instead, did so in one run of two.

**Cause** internal/wire/transport/budget.go:228 limits a credential as a whole, first come, first served. Sixteen addresses fill its 256 MiB for heartbeats, and eight its 512 MiB for calls, with small calls whose replies they do not read. Nothing limits how long a reply may wait. Every other address of that credential is then turned away. Revoking it locks out the farm too. (Line numbers are those of 34e1abb.)

**Fix** `internal/wire/transport/share.go` divides a credential's share, and [security.md](../docs/resource-limits.md#budgets) has the rules. Each address has a little memory of its own, for its heartbeats and three polls.
The end of each share is kept for addresses that hold little, and is freed by closing connections of the one that holds most. The last of the connections take turns, so a client can reach a new leader.

A stalled client had a second way to a fence: it could not answer a recall, since its writes or its commit were turned away. A refusal now says that it came from the budget, and the client then asks for the time that a slow link gets.

Closing connections of the address that has the most connections was built, and taken out again. That address may be an honest host with many mounts, which would lose its heartbeats' connections.

**What is left** A server cannot tell one machine with N addresses from N machines, so that machine gets N parts. From about 220 addresses on, a part is less than one write of 1 MiB, and the others' writes
get in only when the attacker leaves a gap. The largest commits need more than a part from about 25 addresses on. Such a client waits, and loses nothing to a recall unless [none of its writes gets in](recalls-and-progress.md) for 29 minutes.
By arithmetic, thousands of addresses can also keep out a fourth poll at one node, or a poll that names thousands of open files. A recall or a roll call then still fences that client.
A host with many mounts needs a larger part: 125 mounts that poll two shards at one node exceed theirs from about 120 addresses on.
Probes for a new leader, and heartbeats that go by way of another node, share the memory of those three polls there. And each address still has its own share of time, so many can keep a server's processors busy.
The memory that addresses have of their own lies beyond the share, and 65,536 of them can hold 5 GiB of it. No bound was built, since none can be had without an earlier fence: whoever reaches a cap
with made-up addresses leaves none for an honest address that comes later, as after a change of leader. Dividing a fixed amount by the number of addresses fails too, since below 8 KiB each no heartbeat fits.
Two other rules were considered, and not built. A line in which each address has one place makes each write wait for N others, which is a stall too. Evicting the oldest call, whoever holds it, would end the calls of an
honest farm of thousands before any had finished. A cure needs an identity that costs something, and a credential for each machine is that.

**Test** In `internal/wire/transport/share_test.go`, `TestAMachineWithManyAddressesLeavesAnotherItsPart`, `TestNoNumberOfAddressesKeepsOutAHeartbeatOrAPoll`, `TestNoNumberOfAddressesKeepsOutAConnectionOrEndsAnOldOne` and
`TestAnEvictionFreesCallsThatWouldNeverEnd` each fail without their rule. So does `TestAClientThatServersTurnAwayIsNotFencedByARecall` in `client/turnedaway_test.go`. `TestHundredsOfAddressesLeaveRoomForAWrite`, `TestManyAddressesHoldNoMoreThanTheShareOfTheirCredential` and `TestManyAddressesShareTheTimeOfTheirCredential` are expected to fail.

With real processes, `TestOneMachineCannotFenceThoseThatShareItsCredential` in `internal/lab/hostile/attacks` (build tag `heavy`) had the honest client fenced before the fix, and passes now.
The original reproducer passes too, but shows nothing: it repeats one call number, and a server hangs up on that.
In one run each, 20, 150 and 600 addresses held all metas and stores with unfinished frames, and dialled again when they were closed. An honest client made 60 saves of 4 MiB meanwhile and answered a recall. Its slowest took 0.4, 0.4 and 1.9 s. With 2,048 descriptors for each server, so that 600 addresses also used up the connections, it took 1.8 s.

**Cost** Admitting a call takes about 0.3 µs, where it took 0.07. A credential can hold 80 KiB more for each of its addresses, which is 5 GiB at the most connections that a server allows it. Addresses that hold much are turned away at seven eighths of the share, and no longer at all of it.
If many small ones then arrive at once, a large one has a connection closed, and repeats its calls. A credential's connections begin to take turns at fifteen sixteenths of their limit.
The next writer of a file waits for a holder that is being turned away. `Failure` has a new field, which older nodes ignore.

With every refusal and eviction logged, the main job and a launch by 200 clients of the library had none, on one credential and one address. `TestTwoHundredMountsOnOneCredentialAreRefusedNothing` and
`TestAFarmThatWantsMoreThanItsShareLosesNoConnection` check the accounts of farms with an address for each machine.

**What is left** A hostile machine with hundreds of addresses can stall the saves of all that share its credential, and keep a server's processors busy. It can get a host with many mounts fenced, and with thousands of addresses any machine. With 65,536 it can make a server hold 5 GiB beyond its credential's share. Give untrusted machines credentials of their own.

**Attack** A second reader read the rules and ran these.

- **Honest mounts.** With every refusal and eviction logged, 200 FUSE mounts on one render credential and one address began a render task at one instant, and then read eight new assets at one instant
  (`realmfs farm load --mount-every 1`, three metas, six stores, TLS). Nothing was refused, and the judge found no violation. The address held at most 5 MiB of calls and 4 MiB of file data at any server.
  The tasks took 18 s on a busy machine, which says nothing about the cost. Ten seconds of the main job on four mounts had no refusal either. Those shared a supervisor's credential, since the job deletes snapshots.
- **A change of leader in a flood of connections.** With 2,048 descriptors for each server, 560 addresses dialled each meta again whenever they were closed, 177,000 times in 55 s. A client with the same credential
  connected meanwhile, and the timeline's leader was killed. Its 114 saves took 0.8 s at most, and it kept its session and an open frame. That was one run.
- **An honest farm that wants more than its share** [got almost no answers](fixed/bug-full-share-answers-nobody.md) in a model. That is fixed.

By reading, an eviction loses nothing, since it looks like any broken connection. The 30 minutes give a hostile client nothing new, as it could always claim to be sending. Relayed heartbeats were not run under attack.
The memory that addresses have of their own is in no pool. Only the limits on connections bound it, and at a meta node those of the other metas count too, since they pass calls on.
A cap would let an attacker use it up, which is the bug again. security.md now has that bound.

Sharing time by credential was built, and not kept. Each busy address paid as much more for its work as held the credential to four processors. That passes the marked test in simulated time.
But an honest machine is then paced like one of the attacker's addresses. Beside 2,000 of them, its poll waited 25 s behind one commit of 50 ms, and beside 200 for 2.3 s. That is a new way to a fence.

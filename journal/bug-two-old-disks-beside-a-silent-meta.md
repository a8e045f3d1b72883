# Two old disks in a crew of five can go unnoticed

**State** Open.

**Known issue** Lost data, by several faults: After a power cut, two old disks in a crew of five can go unnoticed beside a silent third.

**Found by** An independent reader (a model), who compared the manual and the journal with the list of known issues.

**Cause** Rule 1 (c) of [a start's poll](one-voter-for-a-seat.md) takes four answers of five for enough.

**Seen** In the simulation. A, B and C confirm a change while D and E are cut off. All five lose power. A and B start on copies from before the change, and C stays silent. The four confirm another change in its place.
When C returned, in three runs, it took their log and said nothing, as it would of entries that were never committed. Only [a store, a mount or another crew](limits/bug-raft-old-disks-make-stores-delete.md) that heard of the change begins a recovery.

**Tried** Waiting for all five, by deleting case (c) ([the diff](trials/wait-for-all-five.diff)). The test below then passes. Of the other `TestR15` tests, `TestR15FourOfFiveRecoverFromAPowerCut` fails: one meta that does not boot after a power cut stops a crew of five until an operator comes.

**No rule can pass both.** Take a second run, in which the power fails at the moment when the copies were made, and C never boots again. No disk is old, and only one meta has failed, so O3 demands that the four serve.
Their disks, and all that they can hear, are the same as in the first run, where they must not. So the crew either serves in both runs or waits in both. A warning would come in both too, after every power cut in which one meta is slower than the rest.
A longer wait for the fifth would only help if that is merely slow. Comparing the disks' clocks fails for copies that are seconds old, and for members that were cut off or idle.

To end it takes a fact from outside the four disks, such as an operator's word that none has been put back, and so a weaker O3. The run has three faulty members of five, where the promise is for two.

**Test** `TestR15TwoOldDisksBesideASilentMemberLoseNothingAfterAPowerCut` in `internal/meta/replica`, marked as expected to fail.

**Second reader** A model [disagrees](test-changes.md#two-old-disks-beside-a-silent-meta) that this is a proof. O3 does not demand that the four serve, so waiting for all five is a fix that costs availability, and a note on the stores is untried.
It is left out for now because it needs a fault test to be replaced.

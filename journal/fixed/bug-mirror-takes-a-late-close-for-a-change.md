# A mirror took its own late close for a change at its destination

**State** Fixed.

**Found by** `realmfs torture`, [once](../campaigns.md#the-check-of-the-release-with-du-and-mirrors), with seed 268783543. An independent tester of copies (a model) proposed the cause.

**Cause** A snapshot waits only 250 ms for the shard to hear of its client's closes. A copy could then have a closed file unfinished, and so differ from the live tree. That run's copies were not kept, so that this was its cause is likely, and not proved.

**Fix** At level 3 the end of a reservation already waited for those closes. Now a copy that ends no reservation, as below level 3, has the shards ask the writers below it about their marks. The test covers only that way.

**Test** `TestACopyHasItsReceiversClosesWhateverBecomesOfTheWord` in `client`. Its case with the lost word fails without the fix.

**Cost** Below level 3, a copy waits for the fence of a dead mount that had a file open in it.

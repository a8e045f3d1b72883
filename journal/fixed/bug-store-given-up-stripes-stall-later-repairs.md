# After coded data was given up, replacing one more disk left the cluster unhealthy

**State** Fixed.

**Found by** an independent tester of the stores (a model).

**How it showed.** Repair never ended, and `status` and `fsck` reported lost data, though no further file was lost.

**Cause.** A stripe that has been given up keeps its other pieces, so that a returning disk can complete it. They cannot be rebuilt, so a store that lost one wanted it for ever.

**Fix.** When a store reports such a piece, and nothing is read from it, the shard's leader gives it up too (`uselessAmong`). It counts again if a store turns up with it.
A piece that a file is read from, or that may be all that a backup has of a deleted file, is still left to an operator.

**Test.** `TestGivenUpStripesHoldUpNoLaterRepair`. **Cost.** The count of versions that were given up can rise without an operator.

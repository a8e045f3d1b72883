# A removed store that turned up with given-up data was refused, and told to empty itself

**State** Fixed.

**Found by** an independent tester of the operator's tools (a model).

**How it showed.** Three stores died, and the runbook was followed: their data was given up, and they were removed. Then they came back. Each exited, saying that the
cluster "needs nothing that it holds", and the files stayed lost.

**Cause.** A removal was taken to prove that a store has nothing of value. That is untrue of a dead store after a give-up.

**Fix.** A store that is refused as removed first asks the shards whether any version that it holds has been given up. If so it joins as a new store, and the data is
found and repaired as from any store that returns. I first only [reworded the advice](bug-ops-live-store-is-told-to-empty-itself.md), which left no way to use the disk.
Admitting every removed store while anything is given up would have been simpler, but a store that was removed for a sick disk would then come back at its machine's next boot.

**Test.** `TestGivenUpDataReturnsWithStoresThatWereRemoved`, with copies and with coded data.

**Cost.** A removed store lists its versions, and waits for the shards, before it exits.

# A store in a third failure domain stopped all writes

**State** Fixed. No release had it.

**Found by** an independent tester of the promises (a model).

**How it showed.** A cluster had two failure domains, and one was down. Once a new store joined in a third, every write hung until the dead store was out.

**Cause.** With three domains [a quorum needs two of them](bug-commit-in-one-domain.md), so no group had one any more.
Repair still took two members that are up for enough, and widening waits for groups that are whole.

**Fix.** The planner asks `Writable`, as the clients do. A group that fails it gets a member in another domain at once, in place of one that shares its domain.
The group needed that move anyway. Replacing the dead member instead would have had to wait for a minute, in case that was only restarting.

**Test.** `TestWritesGoOnAsAClusterGetsItsThirdDomainWhileAStoreIsDown`. Without the fix a save takes up to five minutes there. The tester's script was lost.

**Cost.** These moves are not paced.

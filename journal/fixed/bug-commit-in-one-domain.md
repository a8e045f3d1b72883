# A save could be confirmed with all its copies in one failure domain

**State** Fixed.

**Found by** a reviewer of the known issues (a model), by reading. It had been [listed as a cost](bug-store-returning-machines-delete-their-copies.md).

**How it showed.** With two of three racks down, repair gathers each group in the third, and saves went on there. Losing that rack lost them.
With one rack down, a group has two members in one of the others, and those two were a quorum.

**Cause.** Neither the client nor the shard looked at the holders' domains.

**Fix.** `Map.Quorate` wants two members, in two domains if the cluster has three or more. Domains that are down count, and drained ones do not.
Clients choose groups, reserve room and wait for answers by it. From level 3 on the shard refuses any other commit, and an older mount then stages the write again.
A store lets go of a spare piece by the same rule. A writer is not fenced while no group can take its writes.

With two domains the rule would stop all writes whenever one is down, so it does not apply there.

**Tests.** `TestNoWriteIsConfirmedWhileOnlyOneOfThreeDomainsIsUp`, `TestTwoCopiesInOneDomainAreNoQuorum`, `TestACommitNeedsCopiesInTwoOfThreeFailureDomains`,
and `TestWritesGoOnAsAClusterGrowsFromOneDomainToThree` for the moment at which the rule begins to apply.

**Cost.** Writes wait while the stores of only one domain are up, and [are refused](bug-upgrade-full-domains-hang-writes-and-deletes.md) while only those have room. In a group with two members in one domain, a save waits for the third.
A mount of an earlier release that patches an object of a group in one domain waits until that group has been widened.

# Two machines that had been off deleted their sound copies on return, and left all three on the third

**State** Fixed.

**Seen** Of three machines with four disks each, two were off for five minutes. The third was lost 30 s after their return, and all 100 files with it.

**Cause** Repair replaced both with disks of the third machine, and the planner let the former members go once the new ones were complete. A store that has left drops what two members have, wherever those are.

**Fix** A former member stays listed for as long as its group is narrow and lacks its domain, and is the first choice when the group is widened. A store that
is no longer listed keeps such copies too, and is listed again. Only a store that is both dead and drained is let go.
Refusing a third copy in one domain was the other way, but leaves two copies for as long as the outage lasts.

**Test** `TestRacksThatWereAwayStayListedAndAreTakenBack` in `internal/placement`, `TestAStoreThatHasLeftKeepsTheOnlyCopyOutsideOneDomain` in `internal/store`.
Each was seen to fail without the fix, and the original reproducer now passes.

**Cost** A narrow group has up to five copies. What was written while only one domain was up lay in that domain alone, until [commits came to need two](bug-commit-in-one-domain.md).

**Attack** A second reader reran the reproducer, and ran [random histories](bug-store-three-copies-on-one-machine.md) against the planner. Once all stores were back and had room,
no former member and no narrow group was left. By the code, machines that come back full stay listed and keep their copies, but are not members again until they have room.

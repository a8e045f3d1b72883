# A mount could die after a directory's name went and returned during its own rename

**State** Fixed.

**Found by** CI, once. A mount died in `TestMounts/random_calls_that_race`, and its log was not kept. So that this was its cause is an inference.

**Seen** 1,000 more runs of that case did not repeat it. By reading, a lookup could give a node that the kernel had forgotten, upon which the table panics.
With up to 10 ms of sleep before a rename's commit, and an assertion, the same load left such a name behind in three runs of three, each within two minutes.
A first attempt slept after the commit, had no assertion, and showed nothing.

**Cause** A rename holds its source's dentry while it waits. Meanwhile other lookups can see the name go and return, which makes a second dentry for the same node.
The rename then detached the first from the directory, but took both from the node. `Forget` finds a directory's answers only by the node's names, so the second stayed.
The end of a guide's move dropped names in the same way.

**Fix** One function drops a node's names, and always detaches them.

**Test** `TestALookupGivesNoForgottenNode` has both orders, and `TestNoOrderOfCallsLeavesANameOfAForgottenNode` tries random ones. Both fail without the fix.

# Two stores that are lost before the third copy is made take confirmed data with them

**State** Open.

**Known issue** Lost data, by several faults: A save waits for two copies, so losing both before the third is made loses it.

**Found by** An independent reader (a model), who compared the manual and the journal with the list of known issues.

**Cause** A commit waits for two copies, which is enough for the fourth promise.

**A way to fix it** Wait for the third while its store is up. That has not been tried.

**Test** None yet.

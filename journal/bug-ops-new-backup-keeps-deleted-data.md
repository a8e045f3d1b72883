# A backup keeps what was removed just before it

**State** Open.

**Found by** An independent tester of the operator's tools (a model). It also shows on ced2b657.

**Cause** By reading, removed files stay as orphans for some seconds, and the backup's cut has those. No fix has been tried. `backup create` could wait for them to go.

**Test** The reproducer of this name is marked.

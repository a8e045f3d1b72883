# The kernel's pages stay old while a mount is paused

**State** Open.

**Known issue** Wrong answer, by one fault: Mappings, `sendfile` and `splice` keep old bytes while their mount is paused or cut off.

**Found by** An independent reader (a model), who compared the manual and the journal with the list of known issues.

**Cause** The kernel serves its pages without asking, and a paused mount cannot tell it to drop them.

**Test** None yet.

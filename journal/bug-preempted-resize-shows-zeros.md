# A preempted resize can show false zeros

**State** Open.

**Known issue** Wrong answer, by a race: If another mount lengthens a file and a resize here is preempted for 100 ms, a mapping can briefly show zeros.

**Found by** An independent reader (a model), who compared the manual and the journal with the list of known issues.

This is what is left of [an earlier bug](fixed/bug-slow-drop-uncovers-false-zeros.md).

**Test** None yet.

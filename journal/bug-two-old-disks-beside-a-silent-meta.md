# Two old disks in a crew of five can go unnoticed

**State** Open.

**Known issue** Lost data, by several faults: After a power cut, two old disks in a crew of five can go unnoticed beside a silent third.

**Found by** An independent reader (a model), who compared the manual and the journal with the list of known issues.

**Cause** Rule 1 (c) of [a start's poll](one-voter-for-a-seat.md) takes four answers of five for enough.

**A way to fix it** Wait for all five, or for an operator's word. That was built once, and dropped for availability.

**Test** None yet.

# One huge sparse picture holds up the check of a shot's frames

**State** Fixed.

**Kind** Hangs and crashes.

**Seen** In the simulation: asking whether a file of 1 PiB with one object had been given up was not done after 100 calls. By the code it takes four million. It came with [that question](bug-leads-given-up-frame-is-safe-to-review.md).

**Cause** The client fetched the file's whole object map, whose pages go by offset.

**Fix** `Losses` also takes a file, and the shard goes through the objects that it has, 256 to a call.

**Test** `TestAskingWhetherAFileIsGivenUpSkipsItsHoles` in `client`, which was seen to fail without the fix.

**Cost** New fields in protocol 5.

**Attack** A second reader only read it, for pages beyond the end, snapshots and subtrees, and found nothing.

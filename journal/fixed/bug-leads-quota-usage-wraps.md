# An ordinary user makes a quota's usage wrap round, so that it shows 0 B and never fills

**State** Fixed.

**Kind** Wrong answer, and security (a limit is evaded with an honest mount).

**Promise** docs/semantics.md: a directory that is renamed into a quota counts "in full afterwards", and "one mount that writes in one shot stops at the limit exactly".

**Needs** Intent, a few seconds, and a place outside the quota to write in. The user makes 8,208 sparse files of 1 PiB there, and moves their directory in.

**Seen** Real processes, every time. `quota get` shows 0 B and 0%. Each new file beside them may then be as large as the whole quota: six were saved, and it still showed 0 B. With 16 such files it shows 16 PiB, and refuses.

**Cause** Usage is a signed sum of 64 bits (internal/meta/shard/quota/meter.go:28), which passes 2^63, and `encode` (book.go:69) turns a negative sum into 0. (Line numbers are those of 34e1abb.)

**Fix** A sum counts how often it has wrapped, so it is exact in both directions. Only what is reported stops at 2^63 - 1, which is the highest limit.

**Test** `TestUsageBeyond64BitsStaysOverTheLimit` in internal/meta/shard/quota. The original reproducer passes.

**Cost** None known.

**Attack** A second reader read the carries in both directions, the sums in `Fits` and in a batch of steps, and the client's room, and found no way past a limit.
`Urgent` can still overflow for a change of 2^59 bytes, which only delays the word to other shards until their next report. The original reproducer passes. Its author saw each new Go test fail without the fix.

# A write waits for a store on a slow link, although other groups could take it

**State** Fixed.

**Kind** Hangs and crashes.

**Seen** In simulation, with one store behind 16 KiB/s and another dead or as slow. A save of 16 MiB had not ended after five minutes. No release had this: it came with [the fix for slow links](bug-store-read-collapses-on-a-slow-link.md).

**Cause** A write counted only silence, and the slow store kept taking bytes. The client's log waited behind it.

**Fix** A member that has acknowledged shows what the client's own link can do. Once the others have taken four times as long, the write moves as it did before, provided that some group has a quorum without them. The save takes 0.4 s.

**Test** `TestAWriteLeavesAGroupWhoseQuorumNeedsASlowStore` in `client/slow_link_test.go`. `TestAWriteWaitsForASlowStoreThatEveryGroupNeeds` guards what must not change.

**Cost** On a client's own slow link, a write that is behind a long queue to two members may be sent again. If no member acknowledges, the write still waits for the slow ones.

**Attack** A second reader found no fault by reading. A write cannot move for ever, since each move makes its silent members suspects, and a group of those is no way out. The tests passed 20 times.

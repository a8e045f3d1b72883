# All writes stop while the metas cannot call the stores, though clients can

**State** Fixed.

**Kind** Hangs and crashes.

**Seen** In the simulation, every time, with the metas' calls to two of three stores dropped, as a firewall on their machines would. It came with [the check that a store can be called](bug-store-unreachable-stores-are-given-the-data.md).

**Cause** Each store that the metas could not call fell silent and counted as dead, whether or not any was left to take its place.

**Fix** A store falls silent only once the metas have called two other stores that are up, which is what a write needs.

**Test** `TestWritesGoOnWhileTheMetasCanCallTooFewStores` in `internal/lab/sim`, which was seen to fail without the fix.

**Cost** A store that starts during such a fault still waits for its end. Where two stores are left that the metas can call, they get all writes.

**Attack** A second reader only read it. A store that has fallen silent stays so if one of the two others then dies, until the metas can call it again. And a meta that does not answer counts as able to call the others.

# All writes stop while the metas cannot call the stores, though clients can

**State** Partly fixed.

**Kind** Hangs and crashes.

**Breaks** B12.

**Seen** In the simulation, every time, with the metas' calls to two of three stores dropped, as a firewall on their machines would. It came with [the check that a store can be called](bug-store-unreachable-stores-are-given-the-data.md).

**Cause** Each store that the metas could not call fell silent and counted as dead, whether or not any was left to take its place.

**Fix** A store falls silent only once the metas have called two other stores that are up, which is what a write needs.

**Test** `TestWritesGoOnWhileTheMetasCanCallTooFewStores` in `internal/lab/sim`, which was seen to fail without the fix. `TestASilentStoreSpeaksAgainOnceItIsNeeded` is expected to fail.

**Cost** A store that starts during such a fault still waits for its end. Where two stores are left that the metas can call, they get all writes.

**Known issue** A store that the metas cannot call stays out of the cluster, even if others then die and writes stop without it. Open its port to the metas.

**Attack** A second reader found that a store which has fallen silent stays so when one of the two others then dies, and all writes stop. To have it ask again in each round did not help, and was taken out:
being taken for down has ended its incarnation, and it cannot join again until it can be called. Before it joins it has no map, so it cannot tell whether it is needed.

# A read waited twice for a paused proxy

**State** Fixed.

**Found by** Run F36 of [a check of the promises](../campaigns.md). One read took 1.01 s, where O11 allows about 0.5.

**Cause** After giving up its proxy, a client asks the group. The proxy could be its first choice there.

**Fix** A store that has just failed as a proxy is the last of its group to be asked. Writes do not avoid it, since a proxy's failure is often another store's.

**Test** `TestASilentProxyIsWaitedForOnce` in `internal/lab/sim`.

**Cost** None.

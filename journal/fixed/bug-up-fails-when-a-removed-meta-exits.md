# `realmfs up` failed when a removed meta exited

**State** Fixed.

**Kind** Others.

**Seen** A meta was drained and removed, and the cluster was stopped before it had heard of that. At the next `up` it heard, and exited as it should. `up` took that for a failure, and stopped the cluster. A second `up` worked. Nothing was lost.

**Cause** `up` passed over removed stores, but not removed metas.

**Fix** It passes over both (`internal/local/up.go`).

**Test** `TestUpDoesNotWaitForARemovedMeta` in `internal/local` was seen to fail without the fix.

**Cost** None.

**Attack** A second reader saw the test fail without the fix. On a real cluster of four metas, the founder was drained, killed and removed, and the cluster was stopped.
The next `up` succeeded while that meta heard of its removal and exited, and a file was intact. At the `up` after that, the meta joined again as a spare, though nobody had emptied its directory. The cluster was healthy each time.

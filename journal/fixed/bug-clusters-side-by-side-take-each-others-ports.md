# A node of a local cluster can find its port taken by another cluster that is starting

**State** Fixed.

**Found by** Reading, after `TestAMirrorSendsOnlyWhatHasChanged` had failed once in about 12 runs beside other loads, because a store exited at its start.
That store's log was not kept, so it is not proved that this was the reason.

**Kind** Hang or false error.

**Cause** There were two.

- The claims on ports were kept under `TMPDIR`. Clusters with different ones did not see each other's claims, and picked the same block of 1,280
  by chance. The look for listeners misses a cluster that is still starting, or down.
- That look listened on each port for a moment. A test of the claims, which keeps its own apart, looks at 8,320 ports.
  We guessed that this was the main cause. But beside that test only 2 of 584,597 attempts to listen failed, and now none of 588,862.

**Fix** The claims are always in `/tmp/realmfs-ports`. The look binds with `SO_REUSEADDR` and does not listen, which still finds a listener, and keeps none out.

**Test** `TestClustersWithDifferentTemporaryDirectoriesSeeEachOthersClaims`, and `TestLookingAtAPortKeepsNoNodeFromListeningThere`, which failed 10 of 10 times without its fix.

**Cost** `realmfs up` needs a writable `/tmp`. A cluster that an older release made under another `TMPDIR` is noticed only while it runs.

# Without TLS, a new mount could join another cluster that had taken a meta's address

**State** Partly fixed.

**Kind** Wrong answers.

**Breaks** B12.

**Seen** In the simulation. One meta of three was dead, and another cluster's meta had its address and answered first. A newcomer took that cluster for its own, so a mount would show its tree and save into it. A store that starts would exit, since its disk is not of that cluster.

**Cause** `Discover` took the first answer.

**Fix** A cluster is taken at once if most of the given addresses are in its roster, or have answered for it. Otherwise all answers are awaited, for 2 s at most, and must agree. If they do not, the start fails, and names both addresses (`internal/wire/router.go`).
At first it went on trying, and then believed the stranger in a last round that its time limit cut short. Such a round now counts for nothing.

A stranger that is the only one to answer is still believed. It looks just like a cluster whose other first metas have been removed, and whose mounts must still start from their old lines in fstab. Only a mount that is told its cluster can tell the two apart, and a credential does that.

**Test** `TestANewMountJoinsNoOtherClusterThatAnswersFirst` in `internal/lab/sim/discover_test.go` was seen to fail without the fix. `TestANewMountJoinsNoOtherClusterWhileItsOwnMetasAreDown` is expected to fail.

**Cost** A start takes up to 2 s longer if half or more of its addresses are not in the roster under those names, and one is silent. No format changes.

**Known issue** Without TLS, a mount that starts while none of its own metas answers joins another cluster that has taken one of their addresses. Use TLS, or give each cluster ports of its own.

**Attack** Not yet. A meta of an earlier cluster on the same addresses also has most of them in its roster, and is believed if it answers first. It has no majority, so by the code the mount fails, and is not misled.

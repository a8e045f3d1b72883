# While a rename waits for the servers, `..` in a moved directory fails with ESTALE

**State** Open.

**Kind** Wrong answers.

**Breaks** S18.

**Seen** In `realmfs torture --wide` (seed 940010, at fd6abf4), on root's mount: opening `../notes` gave ESTALE after 4 s, while a meta and a store were faulted. Calls are to wait then, and not fail.

**Cause** It came with [the fix of the old parent](bug-mount-dotdot-acts-in-old-parent.md), which was worse. The kernel moves a dentry only if it gets the mount's lock on renames at once. Any rename between two directories holds that lock for as long as it
waits for the servers. `statInPlace` gives up after `maxGuides` tries, which take about 2 s, and the kernel asks only twice.

**Fix** None yet. Proposed: do not count the tries during which this mount is serving another thread's rename. A caller that itself holds the lock has no such request under way, so it still gets its error.

**Test** `TestTheParentOfAMovedDirectoryIsWaitedForDuringAnOutage` in `internal/e2e/mounts/known_test.go`. It is expected to fail.

**Known issue** While servers are down, `../` from a directory that another mount has moved can fail with ESTALE instead of waiting. Try again.

**Attack**

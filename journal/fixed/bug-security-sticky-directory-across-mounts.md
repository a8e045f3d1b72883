# In a sticky directory, a user on another mount replaced somebody's saved file

**State** Fixed.

**Seen** Alice's `open(O_EXCL)`, `fsync` and `close` succeeded, and then the name led to Mallory's file, who was looping over `rename`.

**Cause** The kernel applied the rule to what its lookup had found. The step then went to the shard by name alone.

**Fix** Removals and renames carry the user, unless that is root, and the plan applies the rule to whatever has the name then. So honest races never fail. Only the kernel knows capabilities, so the
step also lists the inodes that this very thread was last given for those names, and the plan lets them through. The latest answer to any thread would not do, since another thread can get it after the kernel's check.

**Test** `TestShardsKeepAStrangerFromNamesInAStickyDirectory` in `internal/lab/sim/sticky_test.go`, and the race itself in `testStickyRace` of `TestMounts`. Both failed without the fix.
`TestOnlyWhatAThreadWasToldItselfCountsAsJudgedByTheKernel` and `TestMounts/sticky` cover the exemption. The original reproducer failed at 34e1abb, and passes unchanged.

**Cost** Protocol. Where the exemption does not apply, a step across shards reads up to two more inodes for each name. A process that is not root but has CAP_FOWNER gets EPERM for another's file in a sticky directory if it is
outside the mount's pid namespace, or if another thread looks the name up in the same instant.

**Attack** A second reader looked for an order of lookups that leaves a thread's mark on an inode that the kernel has not judged for its call, and found none. An ordinary user in a container with its own
users and pids can make, rename and remove her files in a sticky directory, and no others; `TestMounts/sticky` now shows that. The tests passed with read leases on and off, and the original reproducer passed.

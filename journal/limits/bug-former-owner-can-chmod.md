# After a `chown` on one mount, another let the former owner change the mode, and refused the new one

**State** A limit.

**Seen** Every time, if the other mount had looked at the file before. [The refused work](../refused-work.md) found it, by comparing several users' calls with a local disk.

**Cause** A lookup that finds new attributes invalidates the kernel's first, and the kernel then discards the lookup's answer. It asks again before most checks, but `chmod` and `chown` use the owner that it has.

**Fix** A file that is not open gets a new node when its owner has changed. A directory or an open file gets the answer without the invalidation (`internal/mount/owner.go`).
The kernel still discards that answer if another one crosses it, and asks nothing at all before `fchmod`. So if the kernel may have taken the caller for the owner, the step now names her, and the shard refuses it unless she is the owner
when it is applied. That covers modes, owners, groups and chosen times. Anybody else whom the kernel lets through has a capability. So may a former owner, and the mount looks for hers in procfs before it refuses.

The kernel refuses the new owner by itself, in `setattr_prepare`, and sends no request that the mount could answer otherwise. No notification carries an owner either.
So when [the poll of open files](bug-mount-asynchronous-read-ends-early.md) finds another owner, the mount calls `stat` on the file itself, by a secret name.

No fix can close the time until that poll, short of giving up `default_permissions` and doing every check in the mount, which is not told a caller's groups or capabilities.
Directories, and files that are open only for writing, are not polled. They could be, but what is left is a refusal that loses nothing.

**Test** The last case of `internal/lab/e2e/mounts/testdata/users.sh`, in `TestMounts`, and `TestWhatAnotherMountHasGivenAway`. Both failed without their fixes. The reproducer of the race said "right", and has given way to the latter, which needs no race.
`TestANewOwnerCanChmodThroughAnOldDescriptor` fails without the mount's own `stat`. `TestANewOwnerCanChmodThroughAnOldDescriptorOfADirectory` is expected to fail.
Files no longer take turns to be polled, so 64 new owners could all `fchmod` after 2 s. `TestManyNewOwnersTakeFewThreads` has 600.

**Cost** Protocol (wire 5). The kernel's cached pages of a closed file go when its owner changes. The mount's own `stat` keeps it busy for a moment. A former owner who is not root but has the capability gets EPERM, if she is outside the mount's pid namespace.

**Limit** After a `chown` on one mount, the kernel of another can refuse the new owner's `chmod` without asking: for about a second through a descriptor that was already open, or rarely by path. Call `stat` on it, and try again. FUSE does not tell a caller's capabilities, so a root that has dropped `CAP_FOWNER` can pass for the former owner, in a sticky directory or from outside the mount's pid namespace.

**Attack** A second reader only read the first change and its test, and found no further bug.
The check at the shard was read too. `forgetOwners` runs while the kernel holds the inode, and older answers are discarded after it. Capabilities of another user namespace count only for mapped owners. Truncation and `touch` need no ownership, as they should.
User 0 was never checked, so a root without `CAP_FOWNER` could still change what it had just lost. It now is, wherever procfs shows it ("which root needs too" in `TestWhatAnotherMountHasGivenAway`, which failed first).
Outside the mount's pid namespace it is still trusted, or every root there could be refused. Nor does the shard apply the rule for sticky directories to it. Those two have no test.
The mount's own `stat` [took a thread for each file](../fixed/bug-mount-new-owners-take-a-thread-each.md), which is fixed. By the code, the poll's second look at a file is answered from what the first has just fetched.

**Since then** All that stays open for half a second is polled, directories and files that are only written too. The mount reaches a directory by its path, since the kernel would move it to a secret name. `TestANewOwnerCanChmodThroughAnOldDescriptor` has both, and fails without that. What is left is a refusal by the kernel, which sends no request, and capabilities that FUSE does not pass on.

**Later** A new owner is [handed over](../handing-over-permissions.md), by path and by the poll, so a file keeps its node and no crossing answer matters.

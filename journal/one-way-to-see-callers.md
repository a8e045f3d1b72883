# One way to see callers

**Problem** FUSE names a request's thread in the mount's pid namespace, and gives 0 for any other. A mount in a container that served the host therefore had two more modes:
with the host's procfs it [searched all threads for one that could be the caller](asking-about-hidden-callers.md), and without it guessed. Each guess had exceptions, and 13 of the 97 known bugs of bd3f0ca6 were those.

| Option | Result |
|---|---|
| Keep mending the search | Its fixes caused further bugs, such as [a bystander's](fixed/bug-connector-bystander-fails-reads-in-a-removed-directory.md). Two threads with the same ids cannot be told apart. |
| Use only what FUSE tells, for every caller | With `/proc/PID/syscall` unreadable, 33 of 195 tests on real mounts failed, against 2. A snapshot held half a write, and a read into a mapping was lost. Without thread ids a warm task made 16,370 calls to servers in place of about 4,000, and took 3.0 to 4.2 s in place of 1.8. |
| **Refuse a caller whom the mount cannot see** | Chosen. 1,180 lines went and 260 came. The last commit with the search is bd3f0ca6. |

A request from thread 0 gets EACCES, and the log says what to set. `stat` of the mount point and `df` pass, since a container's manager makes them.
A mount does not start with another namespace's `/proc`, nor for all users without `CAP_SYS_PTRACE`. `realmfs remount` refuses to take over one that outside programs have used.

**Cost** A mount that ran with `--host-proc`, or with neither that nor `hostPID`, must be deployed anew. Whoever could bind the host's `/proc` can set `hostPID` too.

**What stays untraced** The calls of io_uring, and a user's mount under Yama. That mount must stay, since `realmfs up` needs no root. It is for trying out, and S46 now says so.

**Testing that** Most tests had used the namespace only to hide a caller. A real user's mount would not serve them, since they need root for `userfaultfd` and for mounts.
Landlock could deny root's mount the right to trace, but only on some kernels. So they start it without `CAP_SYS_PTRACE`, and a variable for tests lets that pass.
The kernel then hides more than Yama does: descriptors and mappings too. [test-changes.md](test-changes.md#mounts-in-a-pid-namespace-of-their-own) has each test.

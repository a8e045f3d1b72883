# In a user's pinned task, `sed -i`, `cp -p` and `shutil.copy2` drop ACLs, and let barred users in

**State** Partly fixed.

**Found by** An independent tester of the clients (a model). Line numbers are those of ced2b657.


**Kind** security, and false errors.

**Promise** S55 and docs/acls.md ("`setfacl`, `getfacl`, `cp -a` ... work as on ext4"), and docs/pin.md (`--live` is "the live tree, as without `pin`"). That admits only that other owners and groups show as `nobody`, and that `chgrp` fails.

**Needs** plain use: a user other than root runs `realmfs pin`, and a file has an ACL that names anybody else.

**Seen** 2 of 2. `cp -p` exits with 1. `sed -i` warns and `shutil.copy2` is silent, and both exit with 0. Each result has no ACL, and the user whom it kept out reads the file. The control runs them unpinned.

**Cause** internal/pin/namespace/helper.go:61-62 maps one uid and one gid. The kernel shows every other id in an ACL as 4294967295, and refuses to set that with EINVAL. Any file system does so in such a namespace, but it is `pin` that puts the task there.

**Proposed fix** (not tried): have root's mount, or a privileged helper, make the mount namespace or write identity maps. The recipe with root and `setpriv` has no user namespace.

**What failed** We had `realmfs pin` get and set ACLs in the task's place, through [a seccomp listener](bug-task-directory-lock-excludes-nobody.md). `cp -a` then kept 3,100 ACLs of 3,100.
But under a timer of 100 Hz, 113 and 152 of 5,000 copies on a local disk failed with EINTR, and `ls -l` of 3,000 files took 3.6 s in place of 0.04. So it was left out.

**What is left to try** That real attempt failed, and a privileged fix is untried. Without `CAP_SYS_ADMIN`, a process gets a mount namespace only with a user namespace that it owns. The kernel refuses the ACL there before it asks any file system.
Root's mount could write full maps for that namespace, but its owner can enter it with every capability, and so become any mapped user.
A second reader (a model) found that this shows only that a fix which keeps the user namespace needs privilege. Root's mount has that, and failing safely has not been tried either.

**Fix: it fails safely** `realmfs pin` now hears, by a seccomp listener, only of the calls that set an attribute with the size of such an ACL. So `ls -l` and copies without ACLs are not touched (`internal/pin/acls.go`).
If the ACL has hidden ids, and the file is on realmfs:

| The file | Then |
|---|---|
| Has an ACL with the same hidden entries, as from a default ACL | `realmfs pin` sets the ACL with that one's ids, and says so once. If the source named others with the very same rights, the copy keeps what a plain `cp` would have given it. |
| Has none, and the mode alone gives nobody more | The call fails as before, and `realmfs pin` says so once. |
| Any other | The program is killed, and the task fails. A file without an ACL loses the rights that the wanted one denied to anybody. |

An error would not do: after any, `sed` and `cp` set the mode alone, and `sed` replaces the original.

**Not chosen** The mount cannot do this, since the kernel refuses the call without asking it, and keeps a pinned source's ACL. Nor can root's mount make the namespace: joining one takes `CAP_SYS_ADMIN`, and a task that the mount started would escape its caller's limits.

**What is left** Such programs work without `pin`. A copy to another file system, by a 32-bit program or `setxattrat`, or under a container runtime's own listener, still loses its ACL.

**Cost** In a user's task, those calls can get EINTR, and ENOSYS after `realmfs pin` has been killed. The task cannot have a seccomp listener of its own.

**Test** `TestAUsersTaskLetsNobodyInByDroppingAnACL`. `TestReproducers/client-pinned-task-cannot-copy-acls` demands that the copies succeed, and is expected to fail.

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

**A second attempt failed** We had a listener hear only of the calls that set an attribute with the size of such an ACL. Where the file had an ACL of the same form, `realmfs pin` set it with that one's ids.
Otherwise it killed the program if the mode alone gave anybody more, since after any error `sed` and `cp` set that mode. An independent tester of the fix (a model) had seven finds, so it was undone:

- An ACL of the same form can name others. `sed -i`, `cp -p` and `realmfs sync` then let a barred user in, and exited with 0. So did a program whose memory could not be read.
- `realmfs pin` could be led to change a live file behind a pinned or unnamed path.
- Copies that could let nobody in were killed halfway.
- Other attributes of that size got EINTR, 74 times in 20,000 under a timer. No task started where `seccomp` is refused.

Root's mount cannot make the namespace: joining one takes `CAP_SYS_ADMIN`.
A setuid helper is untried.

**Fix of the way in** The mount does not see the refused call, but it sees those around it. One thread prepares a file, reads another's ACL, and gives the first the mode of the second.
If that mode alone would give anybody more, the `chmod` fails with EPERM and leaves one that does not (`internal/mount/acl_copies.go`). The mount does not set the ACL itself, since a wrong guess would then let users in.

**Cost** `shutil.copy2` now fails there. `sed -i` still only warns, and its result also keeps out those whom the ACL let in. A program that takes those three steps for another reason is refused too.

**Its tester** (a model) tried 24 commands in 5 layouts, and found that this failed `copy2` for the commonest ACLs, which only let a colleague write. So a mode passes if it adds only the group's right to write.

**What is left** No ACL is copied, and the copy's group can gain that right, also a member whom the ACL let only read. The mode still lets barred users in if the mount cannot see the thread or is replaced between the steps, if either file is on another file system, or if the program sets the mode first.
So it does if the kernel has kept the source's ACL, as in a pinned directory, and the program lists no attributes. `cp -p` is such a one, but exits with 1.

**Test** `TestAUsersTaskThatCannotCopyAnACLLetsNoBarredUserIn`. `TestReproducers/client-pinned-task-cannot-copy-acls` is expected to fail.

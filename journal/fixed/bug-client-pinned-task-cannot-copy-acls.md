# In a user's pinned task, `sed -i`, `cp -p` and `shutil.copy2` drop ACLs, and let barred users in

**State** Fixed.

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

**A third attempt was too narrow** The mount looked for three steps of one thread: it prepares a file, reads another's ACL, and gives the first the mode of the second. That `chmod` failed.
Its tester (a model) found that this failed `copy2` for the commonest ACLs, so a mode passed if it added only the group's right to write. It missed programs that take the steps in another order or in several processes, and ACLs that the kernel had kept.

**The options that were weighed then**

| Option | Verdict |
|---|---|
| A setuid helper makes the mount namespace | The only one that copies ACLs, on every file system. Not built. It would let any user arrange the mounts that setuid programs see, so it needs `no_new_privs`, checks of every source and target that no rename can outrun, and an audit. Where it is not installed, as after a plain copy of the program, tasks must be refused or have this bug. |
| Root's mount makes the namespace, or maps all ids | Impossible or unsafe, as above. |
| Root's mount starts the command | It would be another `sudo`, and the command would leave the render manager's cgroup, limits and filters. |
| The mount sets the ACL in the task's place | A wrong guess at the source lets users in, as in the second attempt. |
| Reading such an ACL fails | `copy2` has made its readable copy by then, and the kernel's checks of permissions ask in the same way. |
| Users' tasks are refused on mounts that have ACLs on | That is the default, so no user could run one. |
| The mode that goes with an ACL is refused to the whole task, once it has read that ACL | Chosen. It needs no privilege, and does not ask which file is a copy of which. |

**A fourth attempt held only within a mount** A program must read an ACL to copy it. From then on, no process of the task can give that ACL's mode to a file, by `chmod` or by making it, if anybody could do more there than the ACL allows.
The file gets a mode that does not, and the task fails, so `sed -i` no longer ends with 0. The reading thread's last `chmod` is judged too, for programs that set the mode first.
The kernel now keeps no ACL of a snapshot, so that the mount sees each reading. `realmfs remount` carries the record.

| In a user's task, from a pinned directory | Before | Now |
|---|---|---|
| `rsync -aA` | 23, and the barred user reads | 23, kept out |
| `tar --acls -c`, piped to `tar --acls -xp` | 0, and the barred user reads | 125, kept out |
| `cp -p` to a local disk | 1, and the barred user reads | the same |

Our first version judged only `chmod`, and missed `tar`, which makes the file with its final mode.

**Cost** `copy2` fails again for an ACL that only lets a colleague write, since the mode alone would let the group write. A task that reads an ACL for another reason, as `ls -l` does, and then asks for the same mode, fails too.
On a mount that cannot trace its callers, a check of permissions counts as a reading. Each step through a snapshot's node that has an ACL now asks the mount, for all users but its owner.
On a busy machine, in one run each, `stat` of a path with five such steps took 1.2 ms in place of 0.33. Paths without ACLs took 0.37 and 0.35.

It copied no ACL, and missed copies to or from another file system. A second reader (a model) did not agree that this was a limit. That code is deleted.

**Fix** [A listener](../task-listener.md) outside the user namespace reads and sets ACLs in the task's place, as the same user, so they are copied on every file system.
This is the first attempt again, with its faults mended or made much smaller. If it cannot look into a program that is setting one, it kills that program, and the task fails.

**Siblings** [A file's group](bug-users-task-drops-a-files-group.md) is hidden in the same way.

**Tests** `TestAUsersTaskCopiesACLsOnEveryFileSystem`, `TestAUsersTaskReachesNoMoreByAnACLThanByAnyOtherCall` and `TestAUsersProcessThatOutlivesItsTaskStillCopiesACLsAndLocksFiles`.

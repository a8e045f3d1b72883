# In a user's pinned task, `sed -i` and `cp -p` give a file her primary group

**State** Fixed.

**Found by** A developer (a model), while fixing [the same for ACLs](bug-client-pinned-task-cannot-copy-acls.md). The last release has it too.

**Seen** A file of mode 660 and of her second group has her first one after `sed -i`, which exits with 0. Without `realmfs pin` it keeps its group.

**Cause** Her namespace maps one group. `stat` shows any other as `nobody`, the kernel refuses a `chown` to that, and these programs go on.

**Fix** Root's mount writes the namespace's `gid_map`, with just the groups that she holds (`internal/mount/task_groups.go` says why she gains nothing). Files then keep their groups, and `chgrp` works.

A user's own mount cannot do that, nor can any for a task inside another, or inside a container's user namespace. It is not done if she could then shed her primary group.
There [the listener](../task-listener.md) kills a program that asks for the group `nobody`, and the task fails. `cp` and `sed` have not yet opened their copy to any group by then.
That was not enough: `cp` makes no such call if both groups show as `nobody`, as in a setgid directory. So a program is also killed if it gives a file of a hidden group a mode, or an ACL, whose group bits differ from everybody's.

| Other option | Why not |
|---|---|
| The listener answers `stat` and `chown` | It needs no privilege, but each `stat` would take about 90 µs, and could give EINTR. |
| A user with further groups is refused | Nearly every user has some. |

**Cost** Where the groups are not mapped, harmless calls fail the task too: `cp -p` of root's files, and `chmod 664` in a setgid directory.
Where they are, such a `chown` or `chmod` still waits for the listener, which must hear those of inner tasks. A user with no further group pays nothing.

**Second reader** A model agrees that she gains nothing by the map. No other user is mapped, so her capabilities reach only her own files, and a setgid file could already pass a group between her processes.
It ran 19 commands (`cp`, `rsync`, `tar`, `sed`, `perl`, Python, `install`, `setfacl`, `mv`, `gzip`, `git`, `flock`) inside a task and outside, and compared owners, modes and ACLs. With the map, all results were the same.

Without it one way in was left. `rsync -a --chown=:GROUP` exited with 0, and gave her primary group the rights. It asks `getgroups`, which hid that number, and passes silently over a group that is not its user's.
So the listener now answers that call with the true numbers, and with `nobody`, or the groups that `stat` hides would be passed over instead. rsync then gets EINVAL, says so, and leaves the copy private.
The kernel takes a map of one page and 340 lines at most, so a user with 200 groups of ten digits gets none either.
A program that is killed leaves its copy as it had made it. `shutil.copy2` makes that by the umask, so it can stay readable to all, as after any kill on ext4. The task fails.

**Test** `TestAUsersTaskKeepsAFilesGroupOrFails` and `TestAUsersTaskPassesOverNoGroupThatSheHolds`.

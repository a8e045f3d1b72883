# A diff left out changes that its user could read

**State** Fixed.

**Found by** An independent tester of the clients with restricted credentials (a model).

**Seen** "No changes." for a directory of one of her other groups in a rootless container, or beside an ACL that bars a group that she is not in. `sync`, `du` and `warm` refused such a directory.

**Cause** The mount read a caller's groups only if her command had proved some. Even then it assumed that she might be in further ones.

**Fix** It always reads them, and then judges as the kernel does. A mount that cannot see its caller still grants only what is sure. There, a diff lists such a directory as changed if the proved groups would let her in.

**Test** `diffs-of-users.sh` in `internal/lab/e2e/mounts`.

**Cost** One read of `/proc` for each request of a user's command.

**Its tester** tried 170 random ACLs, and none leaked. Two differed from the kernel, which skips an ACL whose mask is empty. That is mended. [One case in containers](bug-container-diff-misjudges-unnamed-groups.md) is open.

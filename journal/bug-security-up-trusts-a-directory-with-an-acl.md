# `realmfs up` takes a directory that another user may write to through an ACL

**State** Open.

**Kind** Security, on one machine.

**Promise** docs/security.md: `up` and `down` "refuse a directory if another user owns it or may write to it".

**Needs** Root starts a cluster in or below a directory of root:root whose ACL lets another user write, as a default ACL on a shared scratch disk does.

**Seen** In every run `up` succeeded, and the other user could then rename `log`, and so any name in the directory. She could put links there for root's servers to follow; that was not run. Mode 777 is refused.

**Cause** With an ACL, the group's bits are the mask. internal/private/private.go:115 excuses them if the group is the owner's own, and never looks at the ACL, nor at that group's other members. `--cache-dir` uses the same check for the way to its directory. (Line numbers are those of 34e1abb.)

**Fix** None yet: worse bugs came first. This is proposed, and not proved. Excuse the group's write bit only if the directory has no `system.posix_acl_access`, the group has no other members, and the owner is not root.

**Test** `TestReproducers`, which runs `internal/e2e/reproducers/testdata/security-up-trusts-a-directory-with-an-acl/run`. It is expected to fail.

**Known issue** `realmfs up` takes a directory that an ACL lets another user write to. Check with `getfacl`.

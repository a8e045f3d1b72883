# `realmfs up` takes a directory that another user may write to through an ACL

**State** Fixed.

**Kind** Security, on one machine.

**Promise** docs/security.md: `up` and `down` "refuse a directory if another user owns it or may write to it".

**Needs** Root starts a cluster in or below a directory of root:root whose ACL lets another user write, as a default ACL on a shared scratch disk does.

**Seen** In every run `up` succeeded, and the other user could then rename `log`, and so any name in the directory. She could put links there for root's servers to follow; that was not run. Mode 777 is refused.

**Cause** With an ACL, the group's bits are the mask. internal/process/private/private.go:115 excuses them if the group is the owner's own, and never looks at the ACL, nor at that group's other members. `--cache-dir` uses the same check for the way to its directory. (Line numbers are those of 34e1abb.)

**Fix** The group's write bit is excused only if the directory has no ACL, and this machine's own files show the owner as the group's only member. Root's group is never excused, since containers run in it.

**Test** `TestADirectoryIsSharedIfItsACLLetsAnotherUserWrite` and `TestAGroupIsTheOwnersOnlyIfNobodyElseIsInIt` in `internal/process/private`. The first fails without the fix. The original reproducer says "right".

**Cost** A directory of mode 775 is now refused if its group is root's, or comes from a directory service. `chmod g-w` cures that.

**Attack** A second reader found that, run by root, the first test passes without the look at the ACL, since root's group is refused anyway. `TestAnACLCountsThoughTheGroupIsTheOwners` fails without it.
By the code any failure to read the ACL, the users or the groups counts as shared, and a default ACL shows on each directory as it is made.

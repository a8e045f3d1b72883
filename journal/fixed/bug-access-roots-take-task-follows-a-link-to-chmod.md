# Root's task of a take gives mode 777 to any file that a user's link names

**State** Fixed.

**Seen** A user kept exchanging her output's directory with a link. Within 36 tasks, root's `pin --take` opened one of root's local files to her.

**Found by** An independent tester of the product's guards (a model).

**Cause** `makeDir` opened the path without following links, and then made the directory and set its mode by that path again. So did the removal after a failure, and the rename of a declaration.

**Fix** Each step goes by a descriptor. The mode is set only on a directory that is the caller's, closed to others and empty, since she could also rename one of root's to the new name. `pin` checks that it binds the very inode that was made. Root's task makes nothing where the declaration's owner surely could not. See [What a take may trust](../trusting-a-declaration.md).

**Cost** A few more calls for each new directory.

**Test** `TestANewDirectoryFollowsNoLinkThatTakesItsParentsName` forces the race. Also `TestADirectoryThatIsInUseDoesNotPassForANewOne`, and `TestCases/new-directories`, in `internal/lab/e2e/takes`.

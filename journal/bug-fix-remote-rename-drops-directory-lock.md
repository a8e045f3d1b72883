# A directory's lock is lost when another mount renames the directory

**State** Open.

**Found by** An independent tester of the fixes for pinned tasks (a model). ced2b657 has it too.

**Seen** A program held a `flock` on a directory. Another mount renamed that, and a second program beside the first got the lock by the new name.

**Cause** The kernel keeps a directory's locks on its inode and tells the mount nothing. Each name of a directory gets a new node.

**What is left to try** Giving an open directory's node, and its ancestors', under the new name. Two ways were weighed, and neither was built.
At a lookup, the kernel fails the call if it cannot get its locks for the move, and a racing `rename` could find one node twice and [win falsely](bug-limit-two-nodes-win-one-rename.md).
At an open, the new node may be a working directory already, which would lose its path.

**Test** `TestReproducers/fix-remote-rename-drops-directory-lock`, which is expected to fail.

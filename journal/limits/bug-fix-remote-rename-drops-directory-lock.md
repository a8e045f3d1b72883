# A directory's lock is lost when another mount renames the directory

**State** A limit. It is fixed for a rename within one parent.

**Known issue** Wrong answer, by plain use: A directory's `flock` keeps no other mount out, and is lost when another mount moves that directory.

**Found by** An independent tester of the fixes for pinned tasks (a model). ced2b657 has it too.

**Seen** A program held a `flock` on a directory. Another mount renamed that, and a second program beside the first got the lock by the new name.

**Cause** The kernel keeps a directory's locks on its inode and tells the mount nothing. Each name of a directory gets a new node.

**Fix** After a rename within one parent, a traced open or `stat` of the new name gets the open node. The kernel needs no further lock for that.

**What is left to try** The rest: a move to another parent, a renamed ancestor, and other first calls. That takes giving an open directory's node, and its ancestors', under the new name. Two ways were weighed, and neither was built.
At a lookup, the kernel fails the call if it cannot get its locks for the move, and a racing `rename` could find one node twice and [win falsely](../fixed/bug-limit-two-nodes-win-one-rename.md).
At an open, the new node may be a working directory already, which would lose its path.

An error was weighed too, here and [for tasks](../fixed/bug-task-directory-lock-excludes-nobody.md). The mount hears of no `flock`, so it could only refuse the open of a second node, and with it every `ls` there.
Holding a like lock on the second node would wake a waiter on each node at once. A directory that comes back to its name [does get its locks back](../bug-connector-task-loses-its-path-after-an-undone-move.md).

**Test** `TestADirectorysLockOutlastsANewNameFromAnotherMount`.

## Why the rest is a limit

The fact that a fix needs is that a program is calling `flock` on the directory, and the mount cannot have it. With `--trace`, a `flock` of a file shows a `SETLKW`, and that of a directory shows no request at all (Linux 7.3).

One inode under both names would need no such fact, but the mount cannot always have that either. The kernel moves a dentry only if it gets two locks at once, and otherwise fails the lookup.
That lookup may be the target's in a `rename`, which holds one of them. So some calls must get a second inode, and whoever makes that a working directory can open and lock it with no lookup.
Only refusing that open would be exact, and [it fails for the same reasons](../fixed/bug-task-directory-lock-excludes-nobody.md#the-argument-for-a-limit): one idle file manager would deny everybody a listing of a moved shot.
Following more moves would only make the case rarer, at the price of ESTALE for paths that lock nothing.

**Second reader** A model agrees. `fuse_dir_operations` has neither `flock` nor `lock`, and the caller can be any program on the machine, so nothing can stand between it and the kernel.
`/proc/locks` would show an earlier holder, but not two programs that open first and lock later. No error or wait can be confined to the opens that will lock.

# After another mount has moved the working directory, ../ reads, writes and deletes in the old parent

**State** Open.

**Kind** Wrong answer. The wrong file can be deleted.

**Promise** "Every call by path sees the latest close, rename and rollback, at every step of the path" (docs/semantics.md). The same page admits the old `..` further down.

**Needs** No fault. A shell or a job stays in a shot's directory while somebody moves the shot from another machine. That is ordinary. It lasts for as long as the process stays there.

**Seen** Every time. `cat ../notes` read the old parent's file, `../frame` was saved there, and `rm ../notes` deleted it. A legal rename was refused. If the same mount moves the directory, all is right.

**Cause** The kernel follows `..` by its own dentry. The mount gives a directory a new node for each name (internal/mount/table.go:137), so not even a lookup of the new name moves that dentry. (Line numbers are those of 34e1abb.)

**Fix** None yet: worse bugs came first. This is proposed, and not proved. The kernel does ask something first: with `default_permissions` it checks the directory's mode before `..`, and sends GETATTR if the attributes have expired. Give live directories a timeout of 0, or expire them when the place lease is recalled.
If GETATTR finds another parent than the node's dentry has, have a helper process look the new path up, and answer that lookup with the old node. The kernel then moves the dentry (`d_splice_alias`). Answer the GETATTR afterwards.
The move only tries for its locks, and can fail. The mount should then retry, and in the end answer ESTALE, which is at least not wrong. Not tried.

**Test** `TestReproducers`, which runs `internal/e2e/reproducers/testdata/mount-dotdot-acts-in-old-parent/run`. It is expected to fail.

**Known issue** After another mount has moved your working directory, `../` reads, writes and deletes in the old parent. Use absolute paths, or `cd` again.

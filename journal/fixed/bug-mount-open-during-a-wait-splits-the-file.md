# A file that was opened while a write waited got a second inode for good

**State** Fixed.

**Found by** an independent tester of the mount (a model).

**Seen** After a pause of 1 s of another mount, appends of 1 MB through the two descriptors were mixed, a `read` missed a mapped write, and `fsync` did not confirm that. An `O_PATH` descriptor from before a rename on another mount led to the same.

**Cause** Such a lookup gets a node of its own, so that a removal cannot queue for the file's lock with the directory locked. Only an open for reading and writing was sent back from it. A moved file that had no handle also got a new node, though a path descriptor needs none.

**Fix** Every open is sent back, and a node can be opened only if no other is in use (`internal/mount/twins.go`). A caller that is seen to be in an open gets the usual node at once, and so does one that is seen to be in no rename of a moved file. Where a second node is read all the same, as after a takeover from an older program, its reads, `fsync` and `close` first save the usual node's stores.

**What failed** Sending all opens back broke `TestAFenceFailsOnlyTheTasksThatLoseSomething` in a container: a bystander came back to the node of a failed task, and shared its EIO. That node is now retired though it is open. It would also have made readers wait for a silent mount, behind a page that a synchronous append keeps locked. Those readers [still get a node of their own](bug-second-inode-of-a-reader.md).

**Test** `TestAFileThatIsOpenedWhileAWriteWaitsHasOneInode` and `TestARenameOnAnotherMountKeepsAnInode` fail without it.

**Cost** A look in procfs for each lookup of a file that another mount has moved, for as long as the kernel knows its former name. In a container, for 10 s after such an open, a removal of that file can keep its directory locked until the write has its lease. There, a path descriptor that was opened during the wait gives ESTALE if it is reopened for writing.

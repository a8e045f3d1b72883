# A valid rename gives EINVAL after another mount has moved a directory above the working one

**State** Open.

**Known issue** Hang or false error: A rename of a former ancestor into the working directory gives EINVAL, if another mount or a rollback has moved a directory between them. `cd` again.

**Found by** An independent tester of the promises (a model). ced2b657 does the same.

**Seen** 2 of 2, with no fault. A shell worked in `seq/shot/render`, and another mount moved `shot` out of `seq`. Moving `seq` into the working directory then failed, at every try (S7).

**Cause** The kernel checks for loops by its own dentries, and asks the mount nothing. `statInPlace` mends only those that a path leads through.

**Not tried** Following every ancestor of the starting directory if the call is a rename, for a round trip at each level.

**Test** The reproducer of this name is marked.

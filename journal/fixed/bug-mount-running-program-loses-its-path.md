# A running program's path said "(deleted)" after another mount had removed a different hard link

**State** Fixed.

**Kind** Wrong answers.

**Seen** Every time, if this mount had looked up both names. Package managers install programs as hard links into a cache, and programs find their plug-ins by `/proc/self/exe`.

**Cause** If a rename's two lookups give one node, the kernel takes the names for hard links and does nothing. That is wrong if another mount has moved the file between the lookups.
So a file that had lost any other name was given a new node, and the kernel then took the name away from the open one.

**Fix** Doing nothing is right if both names were links at some moment of the rename. So the table notes when a lookup has found all of a node's names true with one ctime.
Such a name keeps its node when the others go. A name that has once been found false, or is new, is treated as before (`OutlivesLinks` in `internal/mount/inodes/names.go`).

A lookup checks at most 16 other names. So an open file of which one mount uses more than 17 links can still lose its path, as can one that gains and loses links between two lookups.

**Test** `TestAnOpenFileKeepsItsPathWhenAnotherMountRemovesAnotherLink` fails without the fix. `TestOnlyANameThatWasSeenBesideTheOthersOutlivesThem` has the rename's side.

**Cost** A file with several links has its other names looked up in a few more cases.

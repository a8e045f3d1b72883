# On a limited mount, an open file goes stale when it is replaced, if it has a link outside the subtree

**State** Open.

**Known issue** Hang or false error: On a limited mount, an open file goes stale when it is replaced, if it has a link outside the subtree.

**Found by** An independent tester of the clients (a model). Line numbers are those of ced2b657.


**Kind** false error, which fails a render.

**Promise** S17, and docs/security.md, Subtrees: "a hard link into a subtree shares the file", "An open file that is removed stays usable".

**Needs** plain use: an asset that is shared into a subtree by a hard link, and is published anew by a rename while it is open.

**Seen** 2 of 2, and once by hand. `read` gives ESTALE. With a copy in place of the link it is right.

**Cause** internal/meta/shard/part.go:210 records `Ancestors` only when the last link goes. Otherwise `scope.has` (scope.go:74) finds only the outside link, and treats the file as moved out. By reading, an unlink or a rollback does the same.

**Proposed fix** (not tried): let a session that has the file open go on reading the version that it had when the inside link went. Showing later contents would break T2.

**Test** `TestReproducers/client-replaced-shared-file-goes-stale`, which is expected to fail.

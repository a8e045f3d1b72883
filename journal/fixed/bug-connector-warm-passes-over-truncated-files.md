# On a limited mount, `warm` counted truncated files that no cache had

**State** Fixed.

**Found by** An independent tester of the connectors (a model).

**Seen** "Warmed 20 files" and the status 0. The cache had fetched nothing.

**Cause** A cache may not serve a shortened object to a credential with subtrees, and `warm` dropped that refusal.

**Fix** Such a file fails, and the message says to replace it with a copy. To keep the permitted form at the cache as a version of its own would spare that, and was not tried.

**Cost** `warm` exits with 1 for such a tree. Each node still reads up to 1 MiB of each such file over the link.

**Test** `TestALimitedClientReadsAShortenedFileAndThenItsSnapshot`.

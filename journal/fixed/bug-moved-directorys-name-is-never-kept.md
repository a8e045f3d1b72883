# With `--kernel-cache`, a moved directory's name was sometimes never kept again

**State** Fixed.

**Found by** `TestKernelCacheIsExactBesideBusyReaders`, twice on busy machines, and in none of about 200 runs of that test alone.

**Seen** Each call through the directory made a lookup, for as long as the test went on. No answer was wrong.

**Cause** After a change a shard refuses a lease four times, and then relents. It counts for each lease by itself, and a lookup within a term counts only against the one on the directory's contents.
So that could be granted without the place lease. It covers the directory's whole record, so the client never asked that directory's shard again, and had no lease under which to lend the name.

**Fix** A client that lends names does not answer from such a record (`LacksPlace` in `client/internal/metacache/loans.go`).

**Test** `TestAMovedDirectorysNameIsLentInTheEnd` forces the order, and fails without it. That the two failures had this cause is an inference: their traces show the attributes kept, and the name not.

**Cost** With `--kernel-cache`, a round trip for such a directory until its place lease is granted.

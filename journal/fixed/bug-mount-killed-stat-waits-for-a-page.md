# A stat or an open of a file that had grown could not be killed while the stores were away

**State** Fixed.

**Seen** With the stores paused and a page of the file being read, the second caller stayed in state D until they came back.

**Cause** The mount drops old pages before it tells a greater size. For a killed caller it gave up waiting, and answered all the same. The kernel then dropped the pages in that caller, where no signal helps.

**Fix** Such a caller gets EINTR.

**Test** `TestCallersThatWaitForAPageCanBeKilled` in `internal/lab/e2e/mounts/stores_test.go`. It fails without the fix.

**Cost** None known. The kernel also drops pages in the caller when only the mtime has changed. That case was not tried, and this does not change it.

**Attack** A second reader found and fixed this. A third read it, reran its test, and found nothing.

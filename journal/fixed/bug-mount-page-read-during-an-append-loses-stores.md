# A page whose read an append had put off could lose stores to the appended bytes

**State** Fixed.

**Kind** Lost data.

**Seen** Only by reading, and in the unit test. No release had this: it came with [the rule for appends that land early](bug-mount-write-uncovers-false-zeros.md).

**Cause** A write marks its bytes so that no write-back saves them, until their page is read again. An append does not wait to drop a page whose read it has put off.
But that read had cleared the marks only before its first try, so the page had the new bytes, and a mapping's stores to them were left out.

**Fix** Each try clears them. Nobody can store to the page meanwhile, since it is locked.

**Test** `TestStoresCountInAPageThatIsReadAtASecondTry` in `internal/mount/shortread_test.go`.

**Cost** None.

**Attack** A second reader saw the test fail without the fix, and found nothing by reading. An append marks its bytes before it puts off any read, so the next try comes after the marks.
One that marks them after a try has begun either puts that try off, or waits to drop its page. A read that gives up leaves no page. It was not tried on a real mount.

# A store through a mapping was lost beside a copy_file_range to other bytes of the file

**State** Fixed.

**Seen** A header that was stored while a copy filled in the rest of the file was gone after `msync` had succeeded.

**Cause** It came when the mount began to [answer that call itself](../bug-check-read-beside-overwrite-gives-zeros.md). Afterwards the kernel discards every page that the range touches, with its stores.
The mount left the copy to the kernel if a mapping was in use, but one can come into use during the call.

**Fix** The mount copies only to whole pages at or beyond the target's end, as `cp` asks. So the discarded pages have none of the file's other bytes. A store to the very bytes that a call is copying may still lose to it.

**Test** `TestCopiesWithinAMount` ("a store beside the range stays") in `internal/lab/e2e/mounts/copy_test.go`. It fails without the fix. A loss in the range's last page has a much shorter window, and was not seen.

**Cost** Other copies go through the kernel's pages again, and can get zeros from a shrinking source as rarely as `sendfile` does.

**Attack** A second reader found and fixed this. A third copied into a target that another mount had extended since it was opened, over old bytes, at the end and with holes, and found every copy right.

# A read of a shared log gave this mount's append in place of another mount's bytes

**State** Fixed. An append that [stalls](bug-stalled-append-shows-at-a-former-end.md) took a further fix.

**Found by** an independent tester who checked a record of requests (a model), once, and who guessed the cause. A developer (a model) then forced the order. That the recorded read had this cause is an inference.

**Seen** A line had the right length, start and end, but other bytes inside. Later reads were right.

**Cause** Under `O_SYNC` the kernel copies an append into its pages, at its own idea of the end, before it sends a request. If the mount raised the size just then, for another mount's bytes, the copy lay within the file. Cached reads, `sendfile` and mappings got it for as long as the append waited for its lease.

**Fix** While a file has a cached writer, such a rise takes the inode's lock (`grow` in `internal/mount/append_end.go`). If a write keeps that for 1 s, the mount drops the pages of its waiting piece and then raises the size. Later pieces drop theirs as they come.

**Test** `TestAReaderSeesNoAppendAtAFormerEnd` fails without it. A random load of 12 s did not show the bug.

**Cost** A marker for each such rise. An open, a lock or a `stat` can wait for it for 1 s.

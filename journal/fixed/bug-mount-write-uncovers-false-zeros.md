# A write that lengthened a file showed zeros in place of another mount's bytes

**State** Fixed.

**Kind** Wrong answers.

**Seen** With no fault. Another mount lengthened a file, this one wrote or allocated further on, and `sendfile` then gave zeros for the other's bytes, up to the end of a page.
Beside a local appender and a remote saver, 12 of 140 readings by `sendfile` had up to 30 KB of zeros.

**Cause** The kernel raises its size by itself at the end of a write, which [the rules for pages](../bug-check-read-beside-overwrite-gives-zeros.md) had left out. An old last page stayed, with zeros beyond its end.
And an append raises the size to where the kernel had placed it, even if a truncation has come between. The mount allowed 250 ms for that, but the write itself waited for so long, for the very read that was measuring.

**Fix** `internal/mount/overshoot.go`. A direct write that leaves a gap, and a `fallocate`, first drop pages that are older than the file. During an append that has landed early, no page is filled short, and those
that have been are dropped. The 250 ms count from the answer. Read-ahead that would wait for them is refused, since a trace on Linux 7.3 showed a writer that raised the size only once such a read had ended.

A cached write, as under `O_SYNC`, may keep its last page locked, so it cannot drop all. The mount notes which pages it has padded with zeros, and drops those below the write before it answers.
If that is the write's own last page, or the file may have stores, the drop can need the write's end. Then, and where the mount cannot watch the caller, the write waits 50 ms for it, and its closing `fsync` waits for the rest.

**What no fix can reach.** The crowd still has zeros in the last page, in 2 of 2,870 readings. After the answer, a direct write drops the pages that it thinks it has written, and only then raises the size.
If a reader has locked one of those by then, the write waits for the read, and the read must be answered first: with zeros that the write is about to uncover, or with an error. The kernel repeats neither call.

| Tried or weighed | Result |
|---|---|
| Refusing that read, like read-ahead | No zeros in 10,174 readings, which confirms the cause. But 1,929 of them failed, and a mapping would get SIGBUS. Not kept. |
| Lowering the size only by the mount's own lookups | Zeros in 2 of 330 readings. See [the guess](../bug-check-read-beside-overwrite-gives-zeros.md). |
| Keeping the kernel from raising the size | It does for every count above 0, and takes the place from its own size before it asks. An error or a count of 0 fails the append. |
| A node of their own for appenders | Not built. It would use up the one second try that an open has, and inotify watches one node, so `tail -f` would miss the same machine's appends. |

So what is left ends only with [the kernel's copying for `sendfile`](../bug-check-read-beside-overwrite-gives-zeros.md).

**Test** `TestAWriteThatLengthensAFileShowsNoZerosForAnotherMountsBytes` in `internal/lab/e2e/mounts/gaps_test.go`. Its cases fail without their parts of the fix, but for "O_SYNC in the same page", which an earlier rule covers. They pass on Linux 6.1 too. `internal/mount/length_test.go` has the rule for appends.
The case "appends" of `TestCachedReadsOfShrinkingFiles` marks what is left.

**Cost** Such a write waits for the drop, if another client has changed a file of which the kernel has pages. An append that a truncation has overtaken can wait 250 ms more.
Beside constant saves and stats, that held an appender to five calls a second in one run. Waiting only for the mount's own cuts avoided it, but gave zeros in 4 of 780 readings, and was not kept.

**Attack** A second reader found two faults that came with this fix, and fixed both: [a `fallocate` and a read waited for each other](bug-mount-allocation-and-read-wait-for-each-other.md), and
[a page whose read was put off could lose stores](bug-mount-page-read-during-an-append-loses-stores.md).

One cost is greater than stated. After a single truncation by another mount, an appender made 22 calls in 3 s, against 383 before the fix, for as long as a reader called `sendfile` on an open descriptor every 10 ms.
Each append puts back the old size, which each read then lowers again. No answer was wrong, and it is not fixed.

With no other mount, appends to a mapped file neither waited nor dropped other pages, also after `fsync`, `chmod`, `ftruncate`, `fallocate` and `msync`. A truncation by name drops all, as before.
No refused read-ahead reached `sendfile` in 675 readings. By reading, every path clears `overshoot`, and a read that holds up the drop is soon among the refused.
The new tests passed 60 times, and 20 with the race detector.
The part for cached writes was read, and ran in [a mixed load](bug-mount-mapped-store-missing-before-done.md) that looked for hangs and not for zeros. It could wait for a slow read after a write's first piece,
which passes for the write's end where that is guessed. There it now waits 50 ms. That was found by reading, and has no test. By the code, a direct write's drops can pause in the same way, as they could before.

**Since then** [Package pagecache](../page-cache.md) pads no page until the inode's lock shows that such a write is over, and lowers the size before it lets the next append in. If the write waits for that very page, the read gets ESTALE after 2 s. A cached write waits 1 s for old padding to go, and not 50 ms. `TestAFillFailsIfSuchAnAppendDoesNotEnd` fails without the rule. A [preempted reader](../bug-check-read-beside-overwrite-gives-zeros.md) can meet any rise of the size, and is listed by itself.

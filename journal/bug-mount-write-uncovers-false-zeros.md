# A write that lengthened a file showed zeros in place of another mount's bytes

**State** Partly fixed.

**Kind** Wrong answers.

**Seen** With no fault. Another mount lengthened a file, this one wrote or allocated further on, and `sendfile` then gave zeros for the other's bytes, up to the end of a page.
Beside a local appender and a remote saver, 12 of 140 readings by `sendfile` had up to 30 KB of zeros.

**Cause** The kernel raises its size by itself at the end of a write, which [the rules for pages](bug-check-read-beside-overwrite-gives-zeros.md) had left out. An old last page stayed, with zeros beyond its end.
And an append raises the size to where the kernel had placed it, even if a truncation has come between. The mount allowed 250 ms for that, but the write itself waited for so long, for the very read that was measuring.

**Fix** `internal/mount/overshoot.go`. A direct write that leaves a gap, and a `fallocate`, first drop pages that are older than the file. During an append that has landed early, no page is filled short, and those
that have been are dropped. The 250 ms count from the answer. Read-ahead that would wait for them is refused, since a trace on Linux 7.3 showed a writer that raised the size only once such a read had ended.

The crowd then had zeros in 2 of 1,500 readings, both in the last page. Probably the writer was waiting for a read of that page alone, which cannot be refused. A cached write is as before: it keeps a page locked, so the drop could wait for ever.
Neither has a fix that we know of, short of [the kernel's copying for `sendfile`](bug-check-read-beside-overwrite-gives-zeros.md).

**Test** `TestAWriteThatLengthensAFileShowsNoZerosForAnotherMountsBytes` in `internal/e2e/mounts/gaps_test.go`. Its three cases fail without the fix. `internal/mount/length_test.go` has the rule for appends.
The case "appends" of `TestCachedReadsOfShrinkingFiles` marks what is left.

**Cost** Such a write waits for the drop, if another client has changed a file of which the kernel has pages. An append that a truncation has overtaken can wait 250 ms more.
Beside constant saves and stats, that held an appender to five calls a second in one run. Waiting only for the mount's own cuts avoided it, but gave zeros in 4 of 780 readings, and was not kept.

**Known issue** If one machine appends to a file that another is shortening, or writes beyond its end under `O_SYNC` (or `O_RDWR` before Linux 6.6) after another has lengthened it, `sendfile` and mappings there can show zeros in the old last page.

**Attack** A second reader found two faults that came with this fix, and fixed both: [a `fallocate` and a read waited for each other](bug-mount-allocation-and-read-wait-for-each-other.md), and
[a page whose read was put off could lose stores](bug-mount-page-read-during-an-append-loses-stores.md).

One cost is greater than stated. After a single truncation by another mount, an appender made 22 calls in 3 s, against 383 before the fix, for as long as a reader called `sendfile` on an open descriptor every 10 ms.
Each append puts back the old size, which each read then lowers again. No answer was wrong, and it is not fixed.

With no other mount, appends to a mapped file neither waited nor dropped other pages, also after `fsync`, `chmod`, `ftruncate`, `fallocate` and `msync`. A truncation by name drops all, as before.
No refused read-ahead reached `sendfile` in 675 readings. By reading, every path clears `overshoot`, and a read that holds up the drop is soon among the refused.
The new tests passed 60 times, and 20 with the race detector.

# A store through a mapping is lost in silence, if it follows a `stat` that shows an append that has yet to return

**State** Open.

**Known issue** Lost data, by a race: A mapped write into a record whose append has yet to return can be lost, though `msync` succeeds.

What follows is its finder's report. Its lines of code are those of the commit at which it was found.

**Harm** Lost data: `msync`, `fsync` and `close` succeed, and the byte has the appender's value. ebf2288e has it too.

**Promise** docs/semantics.md: a mapped write is confirmed by `msync`, and shared mappings are coherent within one mount with `read` and `write`, also on the same page.

**Needs** Plain use on one mount, and a race. One program lengthens a file through a direct handle: `O_APPEND`, `RWF_APPEND` or a plain `pwrite`. Another has it mapped, sees the new size by `stat`, and stores into the new record,
in a page that it has already stored to. `sync_file_range` and `--read-leases`, which the repro uses, are not needed.

**Seen** It is rare, so one "right" proves nothing: from 1 in 1,200 stores to 1 in 50,000, and more often when the cores are busy. Eleven losses in all on this commit (this repro: 2 of 3 runs), and one on ebf2288e. The control lost 0 of 42,449, and a local disk 0 of 12,452.
Wherever that was recorded (6 of 6), the store came before the `write` had returned. With records of one page each, so that the page was new: 0 in 12,000, but those appenders had cached handles.

**Cause** A guess from reading, not confirmed. `stat` shows the client's size as soon as the piece is logged, while the kernel's size and its last page are still the old ones. The page is mapped and writable, so the store takes no fault.
`write` (internal/mount/data.go, `finishWrite`) then drops that page as outdated. Its write-back is cut at the kernel's size, so the store is in neither the write-back nor the page that is read again.

**Fix** Show a piece's size to `stat` and lookups only after its outdated pages have been dropped, or raise the kernel's size before the drop and merge.

With `REALMFS_TEST_OLD_KERNEL=1`, beside another load, the repro lost one of its first 1,084 stores (one run). Try that first.

## The cause, confirmed (by a developer, a model). Not fixed.

It is not the kernel's size. In `write` (internal/mount/data.go), `d.run()` logs the piece, and only afterwards does `n.overwrite(written)` mark its bytes as ones that no write-back may save until their page is read again.
In between, a `stat` sees the new size, drops the padded page and raises the size. The store faults the page in anew, with the record. The late mark then lands on that fresh page, and the write's drop writes it back without the record's bytes.

| A build with a sleep of 3 ms | Lost |
|---|--:|
| between `d.run()` and the mark | 209 of 367 |
| the same, with `CONTROL=1` | 0 of 6,001 |
| between the mark and the drop (`finishWrite`) | 0 of 11,823 |

**Fix to try** Marking under the client's lock, as the piece is logged, closes that gap. It is not whole: a fill that began before the logging and read after it keeps the mark, and a program that sees an overwrite by `read` can store before the drop.
The whole rule is that nothing (`stat`, a seek, a direct read) shows a logged piece of a mappable file until its pages have been dropped. That wait must not cover a piece that is still waiting for a lease or for room. `punch` has the same order.

**Test** `internal/lab/e2e/reproducers/testdata/mount3-store-beside-an-append-is-lost`, which is expected to fail.

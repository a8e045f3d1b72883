# After two rebuilds of its index, a store could give one version's bytes for another

**State** Fixed.

**Kind** Wrong answers.

**Seen** In a test of the engine that forces the order. A version that had been dropped came back with the bytes of a later one, and passed its checksums. A store is asked for such a version only if it had dropped it on leaving a group, or had lost its segment.

**Cause** A blob's id is the place of its first record. A repair during a side compaction leaves a record in the side segment that names a blob of a *later* segment. If that segment went, a rebuild forgot its number and gave it out again.
A new blob of the same length at the same offset then had the old id, and the next rebuild joined the old record to it.

**Fix** A rebuild leaves out 16,384 segment numbers (`internal/store/engine/rebuild.go`), and the index keeps the log's new head. A side segment is written by one compaction, and the log would have to grow by a terabyte, or by 256 times
the store's capacity, during that to get so far ahead. At first the head was put just beyond every blob that a record names, which needed all records to be read.

**Test** `TestARebuildGivesOutNoBlobIdThatARecordNames` and `TestARebuildGivesOutNoBlobIdThatAnUnreadRecordNames` in `internal/store/engine/numbers_test.go`. Each was seen to fail without its fix.

**Cost** No format changes. The numbers last for 262,144 rebuilds of one disk. A plain restart no longer happens to read again what a rebuild could not read at the log's end; removing the index does, as the log advises.

**Attack** A second reader read the first fix, and found no fault. A third tried a first rebuild that cannot read the side segment, and got another version's bytes again. That led to the present fix, which depends on nothing that is read,
and so covers a silent misreading too. An index that is older than the segment that went was only read about: its replay meets a blob that has moved from a segment that is gone, and so rebuilds.

A fourth reader read the present fix for harm from the gaps, and found none. Segments are kept in a map, nothing counts through their numbers, and a header has room for a blob id of any size.
A rebuild that is cut short or repeated without a write skips from the same number. Nothing checks that the numbers have run out, which takes 262,144 rebuilds with a write after each.

**Later** A reviewer of the known issues (a model) asked about ids that had been repeated already. A rebuild now leaves out a record whose latest blob is later than itself, and another version's
(`TestARebuildJoinsNoRecordToABlobIdThatAnEarlyReleaseRepeated`). Where an earlier rebuild has joined the two, only the other copies can tell. So each store compares, once and at the scrub's pace,
every version that borrows bytes with another copy or with its stripe, and replaces one that is outvoted (`store/borrowed.go`, `TestACopyWithAnotherVersionsBytesIsReplacedAfterAnUpgrade`).
A first draft compared only versions with no bytes of their own, in every scrub. It missed the patches on top of those, and would have cost something for ever.
The pass reads each such version at two stores. Until it has come by, a copy that was wrong before the upgrade stays so. The comparison with a stripe has no test.

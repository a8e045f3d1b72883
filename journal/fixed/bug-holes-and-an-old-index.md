# Holes in a segment lost a version to an old index

**State** Fixed, before any release had holes.

**Seen** A second reader of `internal/store/engine/holes.go` found three faults. Each has a test in `holes_test.go` that failed.

| Fault | Fix |
|---|---|
| Pebble opens an earlier state without a word if the end of its manifest is damaged. The replay then missed a dead record that had become a hole, refused the patch on it, and so also the live patch on that one. After an orderly stop the engine was not wary, and took those bytes for garbage. | The index and the file `punches` both count the punches. An index that has counted fewer is rebuilt. A punch costs two more syncs. |
| A start took `st_blocks` for a segment's size. On a file system that compresses, a segment that was five eighths dead then showed no garbage, and was not compacted. The test fakes the blocks: no ZFS was at hand. | A file that has fewer blocks than bytes is asked for its holes with `SEEK_HOLE`, and only those are taken off. |
| Compaction removes a segment only when its count of live bytes is 0, so a blob that the index fails to list is safe for a rebuild. A punch trusted the list alone. | The list must add up to the count. |

Checks in the replay were weighed for the first fault, and would need no file. But a replay cannot tell a hole from rot, and rot in the log's tail should not cost a rebuild of the whole disk.

**Left as it is** A dead record whose header shares a page with a live one keeps that header. A rebuild brings its version back as damaged, and the store drops it again like any other stray.
After a crash just behind a punch, a segment that is not among the newest 1,024 counts at its former size until it is reclaimed again.

**Test** `TestRandomWritesSurviveHoles` runs on a real disk, since the simulated one has no holes. Its crashes lose the index's memory, but no unsynced bytes.

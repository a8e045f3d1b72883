# One truncate of a file with 60 links stops its shard for 19 s, and with 200 links for 85 s

**State** Open.

**Kind** Hang, and security (denial of service).

**Promise** security.md: commands are weighed, and the heaviest takes 0.5 s; a render node can "slow it down somewhat". It admits one search of a file's ancestors for each change, but not one for each object.

**Needs** No fault. Any writer makes a chain of 2,000 directories, and moves the file's directories to its bottom between snapshots of anything. One snapshot of the file must be deleted, which retention does.
That is deliberate, and takes half a minute. The time grows with links x depth x objects, and the limits allow 32,000 links and 1,024 objects in one unweighed save.

**Seen** On a real cluster, every time. Another mount's small save in an unrelated directory takes 19 s, against 0.02 s before. Every replica applies the command, so a change of leader is no help.

**Cause** internal/shard/records/writer.go:207-208: when the file's context names a deleted snapshot, Replace calls objectHolder for every object (holders.go:166-179). Each call decodes the old inode and runs
Table.NewestOfAny afresh. That (internal/realm/table.go:77-125) skips a shared ancestor only if the span is the same, so it climbs the whole chain for every link.
internal/shard/weight.go:150 does not weigh the save of one file, and sweep.go:26 counts objects and not searches. Trimming (records/trim.go:100-103), reaping and sweeping search for each object in the same way. (Line numbers are those of 34e1abb.)

**Fix** None yet: worse bugs came first. This is proposed, and not proved. Search once for each state of an inode in a command, and not for each object: its objects differ only in their spans. Make the search itself linear, by keeping for each directory the span that has been
searched, and climbing only with what is new. snap-stall-trim-deep-tree, snap-stall-rollback-start and snap-stall-closing-many-files are of the same class, and a much lower MaxDepth would shrink all four.
The trap: a budget that is counted during Apply must not depend on caches or on the order of maps, or the replicas diverge.

**Test** `TestReproducers`, which runs `internal/e2e/reproducers/testdata/snap-stall-many-links/run`. It is expected to fail.

**Known issue** Truncating a large file with many very deep links stops its shard for up to minutes. Keep trees shallow.

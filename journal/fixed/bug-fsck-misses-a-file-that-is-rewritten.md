# fsck misses the snapshots of a lost file that is rewritten while it runs

**State** Fixed.

**Kind** Wrong answers.

**Seen** By reading, and then in the records alone. A file with 100 lost objects was in 200 snapshots, and was written anew between two pages of Locate. The pages named 13,750 of its 20,000 places in snapshots.
So `fsck` could leave damaged files out of its list, which is what an operator sees before giving up. It takes more than about 10,000 places on one shard.

**Cause** Locate went through the old records first, and then the live ones. A record that was replaced or deleted meanwhile moved into the part that had been read.

**Fix** The live records come first. No record moves the other way.

**Test** `TestPagesMissNoSnapshotOfAFileThatIsRewrittenMeanwhile` in `internal/meta/shard/records`, which fails without the fix.

**Cost** Such a record's places may be named twice. `fsck` joins equal ranges, so its report has each once.

**Attack** A second reader found nothing, by reading. A page that ends at the last live record goes on with all old ones, since its cursor is compared only with keys of its own part.
An old record keeps its key when it passes to another snapshot, and `lostFile` joins a place that is named twice. The test failed with the fix taken out.

# A killed program with many unsaved mapped writes stays until the servers are back

**State** Open.

**Kind** Hangs and crashes.

**Breaks** S19.

**Seen** A program wrote to 300 MiB of a mapping, the stores were paused, and it was killed. It had not ended 5 s later. By reading, a full cluster does the same.

**Cause** An exit waits in the kernel for the write-back of its mappings, and no signal ends that. The write-back waits for room in the log or at the stores. [Giving it up](bug-mount-killed-reader-drops-others-stores.md) would lose other programs' writes.
By reading, 128 such write-backs also take all of the kernel's background requests, and the mount then hears of no last close. A test with 300 showed that copies of other files go on.

**Fix** Not tried: answer a write-back once it has been copied into a bounded queue. Beyond the bound the wait would remain.

**Test** `TestAMapperCanBeKilledDuringAnOutage` is marked.

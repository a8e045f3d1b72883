# A killed program with many unsaved mapped writes stays until the servers are back

**State** Partly fixed.

**Known issue** Hang or false error: A killed program with many unsaved mapped writes stays for seconds in an outage, and for all of it beyond 512 MiB. On a full cluster it stays until there is room, and can hold up its mount's cached reads.

**Kind** Hangs and crashes.

**Breaks** S19.

**Seen** A program wrote to 300 MiB of a mapping, the stores were paused, and it was killed. It had not ended 5 s later. By reading, a full cluster does the same.

**Cause** An exit waits in the kernel for the write-back of its mappings, and no signal ends that. The write-back waits for room in the log or at the stores. [Giving it up](fixed/bug-mount-killed-reader-drops-others-stores.md) would lose other programs' writes.
128 such write-backs also take all of the kernel's background requests. On a full cluster, a read of a snapshot's file through that mount then waited too.

**Fix** Once the log has stood still for 0.4 s, and no link is carrying a write, write-backs pass the backlog and the wait for room (`client/overdraft.go`). They stay in the log's order, so nothing else has to know of them.
They may take 512 MiB of memory, and the session's share of a quarter of the free space. The next commit ends that. On a crowded machine, the exit then took 2 s with 96 MiB and 3 s with 300 MiB.
The first version asked `Sending`, which stays true while writes queue for silent stores. One of three runs failed by that.

**What is left** Those times are over S19's second. The whole wait remains beyond the bound, on a mount that has not yet heard how much space is free, and on a full cluster, where writes that were logged without room could keep each other from being committed.
With 65,535 background requests the read went on, and the exit still waited. That was taken out, since the mount would then copy all dirty pages at every `msync`, with no bound of its own.

**Test** `TestAKilledMapperEndsDuringAnOutageAndLosesNothing` and `TestWriteBacksOverdrawTheBacklogOnlyInAnOutageAndWithinABound`.
`TestAMapperOnAFullClusterHoldsUpNoReaderAndCanBeKilled` is expected to fail, and `TestAMapperCanBeKilledDuringAnOutage` can on a busy machine.

**Cost** That memory, during an outage. The share is not reserved, so if others fill the stores first, these writes wait for room in the log.

# Journal

The journal has one file for each [design decision](#decisions), with the options, their numbers and the wrong guesses, and one for each [bug](#bugs).
Figures and paths are as they were then. [The manual](../docs/README.md) has the present ones.

The work of level 4 came after bd3f0ca6, and its history was lost: it is the one commit 0143481b. A hash from between those two only labels an intermediate build, and is not in the history.
Code that such a build had and the tree lacks, such as a trial, a probe or its script, is gone. Its entry is all that is left of it.

## Start here

1. [Why a commit was added](why-a-commit.md): why CephFS's design alone cannot keep the five promises.
2. [How a shard keeps the past](key-layout.md): the layout that makes snapshots cost writers nothing.
3. [The client's log](client-log.md): how a snapshot gets a prefix of each client's writes.
4. [A meta that cannot trust its disk](raft-recovery.md): Raft for members that return with old or empty disks.
5. [The kernel caches no live name](no-names-in-the-kernel.md): a fast design that could not be made right, and what replaced it.
6. [Pinned tasks](pinned-tasks.md): how snapshots win that speed back.
7. [The roofline of the slowest saves](save-roofline.md): where the time of a save goes.
8. [One level for all formats](format-levels.md): why a command's result is stored data.
9. [The history checker](history-checker.md): how the promises are judged under faults.
10. [Replaying a simulation from its seed](simulation.md): how the real code runs deterministically.

## Decisions

### Snapshots

- [Why a commit was added to client-cooperative snapshots](why-a-commit.md)
- [Who decides whether an overwritten version is kept](who-decides-a-clone.md)
- [How a shard keeps the past](key-layout.md)
- [Trimming in any order](trimming-in-any-order.md)
- [The shard counts the copies](who-counts-copies.md)
- [Keeping an unlinked file for those who have it open](open-files.md)
- [Rollback, clones and diffs](rollback.md)
- [Readers during a long rollback](gradual-switch.md)
- [Events among many shards](events-among-many-shards.md)
- [A quicker purge](quicker-purge.md)
- [Searching among many snapshots](searching-many-snapshots.md)
- [A rollback and its writers](rollback-and-writers.md)
- [How long a rollback makes snapshots wait](quicker-switch.md)
- [Schedules, holds, and what a snapshot costs](schedules-and-space.md)

### Metadata and Raft

- [A meta node that cannot trust its disk (R15)](raft-recovery.md)
- [Eras: what follows a forced recovery](eras.md)
- [Restarting beside a dead meta](pledges.md)
- [A lost leader](lost-leader.md), and [slow leaders, lost ones in a large farm, and stalls](slow-and-lost-leaders.md)
- [A meta that was away](an-absent-meta.md)
- [Comparing the replicas](comparing-replicas.md)
- [Backups of the metadata](backups.md)
- [Letting the metadata grow](growing-the-metadata.md)
- [Spreading shots over the shards](spreading-shots.md)
- [Two questions about the timeline](timeline-trade-offs.md)
- [Quotas](quotas.md)
- [The sizes of directories](directory-sizes.md)
- [One voter for a seat, and who may vouch for a disk](one-voter-for-a-seat.md)

### Stores

- [The store's disk engine](store-engine.md)
- [How a store stays in step](store-repair.md)
- [Repair that always finishes](repair-that-finishes.md)
- [Placing by bytes](placing-by-bytes.md)
- [Moving data between stores, and restarts](moving-data.md)
- [Stores that are away](stores-that-are-away.md)
- [Giving up a lost version](lost-versions.md)
- [A trash at the stores](trash.md)
- [Stores with 300,000 segments](large-stores.md)
- [A store's index on another disk](index-on-another-disk.md)
- [Erasure coding](erasure-coding.md)
- [One measure of what data survives, and a code that narrows by itself](margins.md)
- [Repair while a recovery is pending](repair-while-a-recovery-is-pending.md)

### The client

- [The client's log](client-log.md)
- [The write log as a package](write-log.md)
- [A frame beside a stream, and a mount's memory](client-backlog.md)
- [The client's reader and its tree became packages](reader-and-tree.md)
- [Read leases](read-leases.md)
- [What a fenced mount may still do](after-a-fence.md)
- [A fence that needs no operator](tasks-after-a-fence.md)
- [The transport: gRPC first, then plain frames](transport.md)
- [The write path as a package](save-package.md)
- [When a recall fences a client](recalls-and-progress.md)

### The mount and the kernel

- [Letting the kernel cache names, and still opening the right file](kernel-caches.md)
- [The kernel caches no live name](no-names-in-the-kernel.md)
- [Asking about a hidden caller](asking-about-hidden-callers.md)
- [What the kernel may hold of a file that changes](page-cache.md)
- [Mappings, the page cache and whole writes](mappings.md)
- [A mapper is a writer that its shard knows of](mapped-writers.md)
- [Finding the end of a write](marker.md)
- [How the mount reaches itself](private-copy.md)
- [The kernel keeps names, attributes and pages under a lease](kernel-cache.md)
- [POSIX ACLs](acls.md)
- [Holes, and files without a name](holes-and-unnamed-files.md)
- [Handing permissions over to the kernel](handing-over-permissions.md)
- [Mapped pages are lent under the write lease](mapped-pages-under-the-lease.md)
- [One way to see callers](one-way-to-see-callers.md)
- [No page without the lease](no-page-without-the-lease.md)
- [The kernel's size must cover a page before that can be written](size-before-the-page.md)
- [Appends go past the kernel's pages](appends-past-the-pages.md)
- [One kernel inode for an open file](one-inode-for-an-open-file.md)
- [The paths of kernels before 6.6](old-kernels-paths.md)
- [A change says what it expects to find](expected-inodes.md)
- [A truncation waits for a gap between writes](truncating-between-writes.md)
- [Polling the nodes that have no handle](polling-kept-nodes.md)

### Fast saves

- [The roofline of the slowest saves](save-roofline.md)
- [What a save waits for](save-path.md)
- [The slowest saves, traced](slowest-saves.md)
- [What small files and the slowest saves wait for](small-files-and-the-tail.md)
- [Four trade-offs of the write path](write-trade-offs.md)
- [A frame leaves its client once](forwarding.md)
- [The way of a save's bytes](way-of-the-bytes.md)
- [Where a large frame's time goes](large-frames.md)
- [Over how many groups a frame is spread](spreading-a-frame.md)
- [A save beside a stream](beside-a-stream.md)
- [Saves take turns](taking-turns.md)
- [What a create or a rename must wait for](order-of-calls.md)
- [The tail of a save](the-tail-of-a-save.md)
- [Several readers](several-readers.md), and [the figures of level 4, against level 3](against-level-3.md)
- [Answering from the writer's core](answering-from-the-writers-core.md)
- [Designs that were built, and are not in the product](waiting-designs.md): [a gate for small writes](gate.md), and [a journal for Raft](raft-journal.md)
- [A cheaper apply](cheaper-apply.md)
- [Fewer steps in a save](fewer-steps-in-a-save.md)
- [The calls of a small file](kept-leases.md)
- [Lookups without the followers](lookups-in-a-term.md)
- [The path of a Raft commit](raft-commit-path.md)
- [The shape of a commit](the-shape-of-a-commit.md)

### Fast reads

- [Pinned tasks](pinned-tasks.md)
- [A listener for the calls that a task's namespaces get wrong](task-listener.md)
- [The roofline of reads](roofline-of-reads.md)
- [Hidden snapshots for tasks](hidden-snapshots.md)
- [Answering from the cache](cached-requests.md)
- [The round trips of a path, without leases](paths-without-leases.md)
- [One round trip for a system call, with no clock](one-round-trip.md)
- [Counting system calls](counting-system-calls.md)
- [How far a walk goes on within a system call](one-walk-for-a-call.md), [lookups beside its renewal](early-lookups.md), and [a rename that retraces its first path](retracing-a-rename.md)
- [What bounds a lone save, tar and rsync](what-bounds-a-small-save.md)
- [Lending a directory's attributes to the kernel](lending-attributes.md), [cheaper round trips](cheaper-round-trips.md), and [priority on busy cores](priority-on-busy-cores.md)
- [Reading a snapshot cold](reading-snapshots-cold.md)
- [Streams, tiles and the size of the cache](streams-and-tiles.md)
- [A cache on a node's disk](disk-cache.md)
- [A cache for a distant site](site-cache.md)
- [Clients behind a long link](long-links.md)
- [Listings as blobs](listing-blobs.md)
- [A task's round trips](starting-a-task.md)

### CPU and memory

- [What a mount costs](mount-costs.md)
- [Freeing the data of removed files](sweeping-the-cache.md)
- [Polling the device](polling-the-device.md)
- [What a metadata call costs](metadata-speed.md)
- [The servers' CPU for a file and for a GiB](server-cpu.md)
- [What a write costs a store](store-costs.md)
- [Timer slack for servers](timer-slack.md)
- [The servers' caches](server-caches.md)
- [Which misses are noise, and what background work costs a save](background-work.md)
- [How background work gives way](giving-way.md)
- [What grew in the soak](what-grew.md)

### Large farms

- [The whole farm](the-whole-farm.md)
- [A job launch](job-launch.md)
- [The crowd](the-crowd.md)
- [10,000 mounts on many machines](many-machines.md), [where their time goes](where-the-time-goes.md), and [leaders under overload](turmoil.md)
- [A run of two hours](a-long-run.md)
- [Past runs at scale](past-runs-at-scale.md)
- [Hot data](hot-data.md)

### Security

- [TLS and credentials](tls.md)
- [Keeping a hostile client from snapshots](authorisation.md)
- [Bounding what one command can do](bounded-commands.md)
- [Budgets for clients](budgets.md)
- [Pacing by the disk](pacing-by-the-disk.md)
- [What a user can do with a mount's control commands](control-commands.md)
- [Which known weaknesses break a promise](weaknesses-and-promises.md)
- [What a take may trust](trusting-a-declaration.md)

### Supervisors' tools

- [Knowing that a frame is unfinished](unfinished-frames.md)
- [Safe to review](safe-to-review.md)
- [Mixed takes](mixed-takes.md)
- [The web console](console.md)
- [Pictures and verdicts in the console](pictures-and-verdicts.md)
- [Snapshots as Previous Versions](previous-versions.md)
- [Accounting for every file](accounting-for-every-file.md)
- [Takes: recording that a shot is whole](takes.md)
- [Takes under Flamenco, OpenCue and Deadline](render-managers.md)
- [A verdict without guesses](verdict-without-guesses.md)
- [What a row of the console stands for](what-a-console-row-stands-for.md)
- [Judging by files, in one function](judging-by-files.md)
- [Recording what tasks read](recording-what-tasks-read.md)
- [One rule for strict tasks](strict-tasks-by-one-rule.md)
- [What a task may read of its outputs](planning-a-tasks-reads.md)
- [Copies that cannot mislead, and an undo that is whole](copies-that-cannot-mislead.md)

### Operators' tools

- [Installing and watching](installing-and-watching.md)
- [What "healthy" means, and how fsck copes with a moving cluster](health-and-fsck.md)
- [Who is busy](top.md)
- [A parallel copier, and a second site](sync.md)
- [A mirror](mirror.md)
- [Reserving a copy's destination](reserving-a-destination.md)
- [One level for all formats](format-levels.md)
- [Rolling upgrades](rolling-upgrades.md)
- [Replacing a mount's program](remount.md)
- [Testers' leads on the servers](leads-of-the-servers.md)
- [Opening the disks of 0.1 and 34e1abb](old-disks.md)
- [Serving two levels at a time](two-levels-at-a-time.md)

### Testing

- [The history checker](history-checker.md)
- [Replaying a simulation from its seed](simulation.md)
- [One command for the check of the promises](checking-the-promises.md)
- [Checking the mount as real programs use it](checking-the-mount.md)
- [Checking the read leases](checking-read-leases.md)
- [Checking holds, schedules, frames and links under faults](checking-supervisors-tools.md)
- [Checking what an operator relies on](checking-an-operator.md)
- [How long the tests take](test-time.md)
- [Making chance failures repeat](chance-failures.md)
- [How near the fault tests come to their limits](margins-of-the-fault-tests.md)
- [Timing a save fairly, and checking the answer](benchmark.md)

### Records of runs and reviews

- [The release's figures](release-figures.md)
- [One yardstick for realmfs and its peers](comparing-with-peers.md)
- [Past measurements](past-measurements.md)
- [Campaigns of faults](campaigns.md)
- [An independent check of the promises, at level 3](check-of-level-3.md)
- [A second check of level 3](second-check-of-level-3.md)
- [A third check of level 3](third-check-of-level-3.md)
- [A fourth check of level 3](fourth-check-of-level-3.md)
- [A fifth check of level 3](fifth-check-of-level-3.md)
- [What the fixes of level 3 cost](cost-of-level-3.md)
- [What the fixes of level 4 cost](cost-of-level-4.md)
- [What the fixes of level 5 cost](cost-of-level-5.md)
- [A check of takes, verdicts and sync](check-of-takes-and-verdicts.md)
- [A check of the last fixes](check-of-the-last-fixes.md)
- [Reading the changes for speed](reading-the-changes-for-speed.md)
- [A check of pages and callers](check-of-pages-and-callers.md)
- [A check of fences and backups](check-of-fences-and-backups.md)
- [A check of level 4](check-of-level-4.md)
- [Changes to the fault tests and their judge](test-changes.md)
- [Where the documents of ced2b657 disagreed](documents-that-disagreed.md)
- [The work that CI refused](refused-work.md)
- [A second reading of the marker, the private copy, mapped writes and the page cache](reading-the-new-mount.md)
- [A second reading of the servers](reading-the-servers.md)
- [A second reading of mixed takes and absent stores](reading-takes-and-absences.md)
- [A newcomer's reading of the manual, and of one save](a-newcomers-reading.md)

## Bugs

Each bug has a file. Those that are open lie here, and the [README](../README.md#known-issues) and the [manual](../docs/known-issues.md) list them.
The others are among the [fixed bugs](fixed/README.md) or the [limits](limits/README.md). The earliest share [one file](bugs.md).

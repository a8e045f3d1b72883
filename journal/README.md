# Journal

The journal has one file for each [design decision](#decisions), with the options, their numbers and the wrong guesses, and one for each [bug](#bugs).
Figures and paths are as they were then. [The manual](../docs/README.md) has the present ones.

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
- [A rollback and its writers](rollback-and-writers.md)
- [How long a rollback makes snapshots wait](quicker-switch.md)
- [Schedules, holds, and what a snapshot costs](schedules-and-space.md)

### Metadata and Raft

- [A meta node that cannot trust its disk (R15)](raft-recovery.md)
- [Eras: what follows a forced recovery](eras.md)
- [Restarting beside a dead meta](pledges.md)
- [A lost leader](lost-leader.md)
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

### The client

- [The client's log](client-log.md)
- [The write log as a package](write-log.md)
- [A frame beside a stream, and a mount's memory](client-backlog.md)
- [The client's reader and its tree became packages](reader-and-tree.md)
- [Read leases](read-leases.md)
- [What a fenced mount may still do](after-a-fence.md)
- [A fence that needs no operator](tasks-after-a-fence.md)
- [The transport: gRPC first, then plain frames](transport.md)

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

### Fast saves

- [The roofline of the slowest saves](save-roofline.md)
- [What a save waits for](save-path.md)
- [The slowest saves, traced](slowest-saves.md)
- [What small files and the slowest saves wait for](small-files-and-the-tail.md)
- [Four trade-offs of the write path](write-trade-offs.md)
- [A frame leaves its client once](forwarding.md)
- [The way of a save's bytes](way-of-the-bytes.md)
- [A save beside a stream](beside-a-stream.md)
- [Saves take turns](taking-turns.md)
- [What a create or a rename must wait for](order-of-calls.md)
- [Fewer steps in a save](fewer-steps-in-a-save.md)
- [The calls of a small file](kept-leases.md)
- [Lookups without the followers](lookups-in-a-term.md)
- [The path of a Raft commit](raft-commit-path.md)
- [The shape of a commit](the-shape-of-a-commit.md)

### Fast reads

- [Pinned tasks](pinned-tasks.md)
- [The roofline of reads](roofline-of-reads.md)
- [Hidden snapshots for tasks](hidden-snapshots.md)
- [Answering from the cache](cached-requests.md)
- [The round trips of a path, without leases](paths-without-leases.md)
- [One round trip for a system call, with no clock](one-round-trip.md)
- [Reading a snapshot cold](reading-snapshots-cold.md)
- [Streams, tiles and the size of the cache](streams-and-tiles.md)
- [A cache on a node's disk](disk-cache.md)
- [A cache for a distant site](site-cache.md)
- [Clients behind a long link](long-links.md)

### CPU and memory

- [What a mount costs](mount-costs.md)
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
- [10,000 mounts on many machines](many-machines.md)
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

### Supervisors' tools

- [Knowing that a frame is unfinished](unfinished-frames.md)
- [Safe to review](safe-to-review.md)
- [Mixed takes](mixed-takes.md)
- [The web console](console.md)
- [Pictures and verdicts in the console](pictures-and-verdicts.md)
- [Snapshots as Previous Versions](previous-versions.md)
- [Accounting for every file](accounting-for-every-file.md)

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

### Testing

- [The history checker](history-checker.md)
- [Replaying a simulation from its seed](simulation.md)
- [One command for the check of the promises](checking-the-promises.md)
- [Checking the mount as real programs use it](checking-the-mount.md)
- [Checking the read leases](checking-read-leases.md)
- [Checking holds, schedules, frames and links under faults](checking-supervisors-tools.md)
- [Checking what an operator relies on](checking-an-operator.md)
- [Keeping the tests under five minutes on two cores](test-time.md)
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
- [Changes to the fault tests and their judge](test-changes.md)
- [Where the documents of ced2b657 disagreed](documents-that-disagreed.md)
- [The work that CI refused](refused-work.md)
- [A second reading of the marker, the private copy, mapped writes and the page cache](reading-the-new-mount.md)
- [A second reading of the servers](reading-the-servers.md)
- [A second reading of mixed takes and absent stores](reading-takes-and-absences.md)

## Bugs

The README lists [those that are open](../README.md#known-issues), and the manual [the limits](../docs/known-issues.md). The earliest bugs share [one file](bugs.md).

| Lost data | State |
|---|---|
| [A file that another mount was saving again was read with zeros that it never had](bug-check-read-beside-overwrite-gives-zeros.md) | A limit |
| [A read beside a truncation on the same mount gave zeros](bug-check-read-beside-truncate-gives-zeros.md) | A limit |
| [An open descriptor ended at the file's old length, long after another mount's close](bug-reads-open-file-read-cut-short.md) | Fixed |
| [A mount read bytes that it had itself truncated away, after another mount had moved the file](bug-reads-own-truncation-unseen-after-a-move.md) | Fixed |
| [After a mount had been paused, an open descriptor read bytes that were overwritten long before](bug-reads-paused-mount-stretches-the-second.md) | Fixed |
| [Opening a name that always existed gave ESTALE while another mount moved the file](bug-check-open-of-moved-file-gives-estale.md) | Fixed |
| [Opening a hard link of a mapped file gave ESTALE](bug-leads-mapped-file-with-many-links-gives-estale.md) | Fixed |
| [Writes under O_DSYNC were undone by a mapping of other bytes](bug-mount-sync-write-lost-beside-mmap.md) | Fixed |
| [After a lock the kernel kept the old size, so confirmed stores were lost and mappings got SIGBUS](bug-mount-lock-leaves-old-size.md) | Fixed |
| [A reader that mapped a growing file got SIGBUS inside the size that fstat gave it](bug-mount-sigbus-within-fstat-size.md) | Fixed |
| [A mapping undid another mount's confirmed writes to bytes that it never touched](bug-mount-mapping-overwrites-other-mounts-writes.md) | Fixed |
| [Bytes that read() put into a shared mapping were lost if somebody ran ls -l](bug-mount-read-into-mapping-lost.md) | Open |
| [Two mappings on one mount lost each other's stores, after another mount had renamed the file](bug-mount-two-mappings-after-rename.md) | Fixed |
| [Old contents came back after an open with O_TRUNC](bug-mount-truncated-file-gets-old-bytes-back.md) | Fixed |
| [cp copied zeros where a mapping on the same mount had stored data](bug-mount-cp-of-mapped-file-gives-zeros.md) | Fixed |
| [Killing a reader threw away another program's mapped stores, and its fsync then gave EINTR for ever](bug-mount-killed-reader-drops-others-stores.md) | Fixed |
| [A fenced mapping's store was refused, and later saved through a new mapping](bug-mount-fenced-store-accepted-later.md) | Fixed |
| [RWF_APPEND overwrote another mount's bytes, RWF_NOAPPEND appended, and O_APPEND gives a false offset](bug-mount-append-goes-to-wrong-place.md) | A limit |
| [After a fence, a snapshot had the done marker without its frame, and no program saw an error](bug-mount-done-marker-without-frame.md) | Fixed |
| [A half-written file on a fenced node counted as finished](bug-tools-fenced-half-frame-counts-as-finished.md) | Fixed |
| [A fenced client went on writing under a lock that it had lost, and replaced the next holder's work](bug-mount-fenced-lock-holder-writes-on.md) | Fixed |
| [Two programs held one exclusive flock at the same time](bug-mount-flock-dropped-by-earlier-close.md) | Fixed |
| [Two programs held one exclusive open file description lock at the same time](bug-leads-ofd-lock-dropped-by-earlier-close.md) | Fixed |
| [When a mount was stopped, close gave EINTR for data that was then lost](bug-mount-close-says-eintr-for-lost-data.md) | Fixed |
| [After a fence, a write() that returned a count was lost, and later changes succeeded](bug-leads-short-write-counts-as-a-report.md) | Fixed |
| [A mount that was not fenced lost its open files that had no name](bug-leads-open-removed-file-lost-without-a-fence.md) | Fixed |
| [The library's `RemoveAll("")` emptied the whole file system](bug-library-remove-all-of-nothing-removes-everything.md) | Fixed |
| [`accept-recovery` gave up files that stores which were out could have saved](bug-fix-accepted-recovery-gives-up-decodable-files.md) | Fixed |
| [A mount on a paused virtual machine lost confirmed saves, and overwrote the wrong file](bug-reads-paused-vm-mount.md) | Fixed |
| [A meta node on a paused virtual machine let healthy mounts read replaced files](bug-reads-paused-vm-meta.md) | Fixed |
| [After a cluster was restored from a cold backup, `--cache-dir` gave one file another's bytes](bug-reads-disk-cache-gives-other-files-bytes.md) | Fixed |
| [Draining a healthy meta deleted the second copy of confirmed changes, so one lost disk lost them](bug-raft-drain-drops-second-copy.md) | Fixed |
| [Draining all three metas of a crew stopped the cluster for good](bug-raft-draining-a-crew-hangs.md) | Fixed |
| [After a forced recovery, one meta that returned with its old disk destroyed all that was saved since](bug-raft-lost-disk-returns-after-recovery.md) | Fixed |
| [Metas that all started on empty directories founded a new cluster, and told mounts that confirmed files did not exist](bug-raft-empty-metas-serve-an-empty-tree.md) | Fixed |
| [A forced recovery that lost nothing left a shot without any of its scheduled snapshots](bug-raft-recovery-deletes-all-scheduled-snapshots.md) | Fixed |
| [Metas that started on old disks made the stores delete confirmed data within seconds](bug-raft-old-disks-make-stores-delete.md) | A limit |
| [The timeline had a store's proof that events were lost, forgot it, and went on as healthy](bug-leads-proof-of-old-disks-is-forgotten.md) | Fixed |
| [After a crew started on old disks under running mounts, a write landed in another client's file, and a snapshot changed](bug-raft-old-disks-write-lands-in-other-file.md) | Partly |
| [On a shard with many hard links, a forced recovery never ended](bug-leads-hard-links-hang-a-recovery.md) | Fixed |
| [After one machine was added to a full cluster, new files had all three copies on it, under "Healthy"](bug-store-three-copies-on-one-machine.md) | Fixed |
| [Two machines that had been off deleted their sound copies on return, and left all three on the third](bug-store-returning-machines-delete-their-copies.md) | Fixed |
| [A copy that the disk could not read was never repaired, and `status` said Healthy](bug-store-unreadable-copy-counts-as-sound.md) | Fixed |
| [A store that returned with an intact copy of a given-up file deleted it, because it once had a read error](bug-store-false-damage-drops-the-last-copy.md) | Fixed |
| [A store whose two stamp files were damaged deleted all its data as it started](bug-store-lost-stamp-wipes-the-disk.md) | Fixed |
| [Rebuilding a store's index deleted intact files that had been appended to or patched](bug-store-index-rebuild-discards-sound-bytes.md) | Fixed |
| [A running store had the last copy, but reads hung, fsck called the copy needless, and `stores remove` let it go](bug-store-last-copy-on-a-replaced-store.md) | Fixed |
| [After one replica was lost, a confirmed file was unreadable for good if its other holder was slow](bug-store-slow-last-copy-is-never-read.md) | Fixed |
| [A frame was declared lost although each of its blocks was sound on two disks](bug-leads-copies-damaged-in-different-blocks.md) | Fixed |
| [A rollback that was resumed while it switched names ended half done, said ENOENT, and deleted its undo snapshot](bug-snap-resumed-rollback-refused-half-way.md) | Fixed |
| [An ordinary user destroyed files in a directory that she could not even enter, by rolling back her own](bug-security-rollback-destroys-protected-files.md) | Fixed |
| [Root held a snapshot and was told "Held", but an artist could still release and delete it](bug-security-second-hold-protects-nothing.md) | Fixed |
| [In a sticky directory, a user on another mount replaced somebody's saved file](bug-security-sticky-directory-across-mounts.md) | Fixed |
| [Through a read-only mount, a user could roll a shot back, clone, release holds and add schedules](bug-tools-read-only-mount-rolls-back.md) | Fixed |
| [`snapshot delete` asked about one snapshot and deleted another of the same name](bug-tools-delete-destroys-a-newer-snapshot.md) | Fixed |
| [`rollback` and `frames` silently used the newest ancestor's snapshot of a name, which anybody could plant](bug-tools-name-picks-another-snapshot.md) | Fixed |
| [After a directory was swapped in by renaming, `rollback`, `diff` and `frames` answered for the wrong directory](bug-tools-swapped-directory-wrong-source.md) | Fixed |
| [One truncation by a render node stopped a shard on all its replicas, and a restart did not help](bug-security-one-truncation-stops-a-shard.md) | Fixed |
| [A snapshot that an operator had deleted returned after a recovery, with files that nobody could read](bug-deleted-rescue-snapshot-returns.md) | Fixed |
| [A store that had been written back before a fence was lost in silence if another process that maps the file had an error](bug-mount-accepted-store-is-reported-to-the-wrong-process.md) | Fixed |
| [A store through a mapping was lost beside a copy_file_range to other bytes of the file](bug-mount-copy-loses-mapped-stores.md) | Fixed |
| [After a fence, the close of a later program counted as the report of an earlier one's loss](bug-mount-later-process-passes-for-the-writer.md) | Fixed |
| [An error to a later program with the same process id counted as the report of a lost store](bug-mount-lost-store-is-reported-by-process-id.md) | Fixed |
| [After a fence, a mapping's stores were lost in silence if another process that maps the file had had an error](bug-mount-lost-store-is-reported-to-the-wrong-process.md) | Fixed |
| [An fsync through another descriptor succeeded, though the mapped stores that it wrote back were refused](bug-mount-readers-fsync-confirms-a-refused-store.md) | Fixed |
| [After a fence, a script that closed its own redirection left a done marker without its frame](bug-mount-shells-close-counts-as-a-report.md) | Fixed |
| [A disk that gave wrong bytes for a moment spoilt a sound copy for good](bug-store-compaction-copies-a-wrong-read.md) | Fixed |
| [A store whose index fell back to an older state lost the versions that had been compacted since](bug-store-index-older-than-a-compaction.md) | Fixed |
| [Holes in a segment lost a version to an old index](bug-holes-and-an-old-index.md) | Fixed |
| [A client could be fenced while it waited for the only store that had its data](bug-placement-restart-is-missed.md) | Fixed |
| [Beside a dead store, one that kept pausing left their groups without writes in each pause](bug-placement-pausing-beside-a-dead-store.md) | Fixed |
| [A store that rebuilt its index while its disk gave wrong bytes deleted what it had not recognised](bug-store-rebuild-deletes-what-it-misread.md) | Fixed |
| [`stores remove` let a store go that was down and had the last copy](bug-store-replaced-store-removed-while-down.md) | Fixed |
| [A store that could not read a segment as it started deleted that segment, and the patches of what it held](bug-store-unreadable-segment-is-deleted.md) | Fixed |
| [A store whose disk gives wrong bytes just as it starts after a crash deletes its latest writes](bug-store-wrong-read-after-a-crash-discards-records.md) | Fixed |
| [Announcements kept a write lease that had been recalled or voided](bug-announcements-keep-a-lease.md) | Fixed |
| [A forced recovery on the latest disks repeats a whole rollback, and takes later saves out of the shot](bug-check-recovery-on-latest-disks-undoes-saves.md) | Fixed |
| [A late answer to a create brought back a lease, and the mount lost its writes](bug-lanes-bring-back-a-lease.md) | Fixed |
| [A store to a mapping was lost when other machines had taken the credential's write leases](bug-mapped-store-lost-when-leases-run-out.md) | Fixed |
| [One long write, or hundreds of stalled ones, got a mount fenced](bug-mount-long-write-gets-mount-fenced.md) | Fixed |
| [A page whose read an append had put off could lose stores to the appended bytes](bug-mount-page-read-during-an-append-loses-stores.md) | Fixed |
| [A mount loses its writes if they are below about a thousand quotas](bug-nested-quotas-lose-writes.md) | Fixed |
| [A write that patches lost bytes costs its whole mount the session](bug-patch-of-lost-bytes-ends-the-session.md) | A limit |
| [A write that was refused for given-up bytes lost the stores that it covered, in silence](bug-patch-of-lost-bytes-hides-lost-stores.md) | Fixed |
| [A shard that was put back to the middle of a recovery could get a loop in its tree, and hang](bug-lost-shard-makes-a-loop.md) | Fixed |
| [A meta put back on a backup could undo a forced recovery, together with the meta that it abandoned](bug-raft-backup-meets-abandoned-meta.md) | Fixed |
| [A healthy mount on a slow link is fenced, and loses its accepted writes, when another wants one of its files](bug-recall-fences-a-mount-on-a-slow-link.md) | Fixed |
| [Whoever takes over a site cache can give its mounts false bytes](bug-site-cache-gives-false-bytes.md) | Fixed |
| [A mount on a very slow link is fenced after 30 minutes](bug-very-slow-link-is-fenced.md) | Open |
| [A crew that misses the end of a recovery has the next one repeat a rollback again](bug-recovery-end-unheard-repeats-a-rollback.md) | Fixed |
| [A server passed on a stranger's refusal as its own, and the mount dropped its accepted writes](bug-server-passes-on-a-strangers-refusal.md) | Fixed |
| [A shard on old disks could make a wary store delete a last copy](bug-store-reassured-by-old-disks.md) | Fixed |
| [Another program at a dead meta's address made mounts drop their accepted writes, or hang](bug-stranger-at-a-dead-servers-address.md) | Fixed |
| [A long write that waited for room again and again got its mount fenced, or was cut short needlessly](bug-waiting-for-room-costs-a-fence.md) | Fixed |
| [A write that was refused for passing the largest size lost the stores that it covered, in silence](bug-write-beyond-the-largest-size-loses-stores.md) | Fixed |
| [A purge that might not delete snapshots removed the shot's files before it failed](bug-client-purge-without-the-role-empties-the-shot.md) | Fixed |
| [`sync --delete` destroyed its source if that was named through a second mount](bug-copy-sync-deletes-its-own-source.md) | Fixed |
| [`snapshot delete --match '[!a]*'` deleted exactly the snapshots that the pattern excludes](bug-field-delete-match-deletes-the-opposite.md) | Fixed |
| [`snapshot purge` removed a shot although a snapshot was held before the answer](bug-field-purge-removes-a-shot-held-meanwhile.md) | Fixed |
| [Mapped writes were lost when their file was moved out of the writer's subtree](bug-client-mapped-writes-lost-when-file-leaves-subtree.md) | Fixed |
| [`sync` without `--delete` removed a file that was saved at the destination during the run](bug-client-sync-deletes-a-file-saved-meanwhile.md) | Fixed |
| [A mapped write that msync had confirmed was partly lost](bug-limit-mapped-write-is-merged-away.md) | Fixed |
| [A mirror overwrote what was saved at its destination during a transfer, or after one was interrupted](bug-mirror-overwrites-writes-at-its-destination.md) | Fixed |
| [After a forced recovery a spare took the missing meta's seat, and the better disk deleted its data](bug-fix-spare-makes-the-better-disk-drop-its-data.md) | Fixed |
| [A recovery deleted what was left of users' snapshots, even held ones](bug-recovery-deletes-what-is-left-of-snapshots.md) | Fixed |
| [A recovery that repeated a rollback took later saves out of the live tree](bug-recovery-takes-later-saves-out-of-the-tree.md) | Fixed |
| [A short outage of the servers cost a sound mount its mapped write](bug-ledger-outage-fails-a-mapped-write.md) | Fixed |
| [A socket or a FIFO was cut off once another mount had renamed it 17 times](bug-fix-many-renames-cut-a-socket.md) | Fixed |
| [Shared appends beside a shared mapping stalled a mount's snapshots](bug-record-appends-and-mappings-stall-snapshots.md) | Fixed |
| [A killed program that had only read a mapped frame left it unfinished](bug-fix-killed-reader-spoils-a-finished-frame.md) | Fixed |
| [A page fault that waited for a paused mount held up readers, and saves of other files](bug-fix-waiting-page-fault-holds-up-readers.md) | Fixed |
| [Two mounts that wrote from a mapping into each other's file waited for each other](bug-fix-crossed-copies-from-mappings-deadlock.md) | Fixed |
| [A truncation passed the mapped writes to its file, if its thread had once had ESTALE](bug-fix2-truncate-skips-stores-after-an-estale.md) | Fixed |
| [In a container, a plain write failed after another mount had shortened the file](bug-fix2-rotated-log-fails-a-plain-write.md) | Fixed |
| [A worker that was killed while it filled a mapped frame left it finished](bug-fix2-killed-worker-leaves-a-finished-frame.md) | Fixed |
| [A pool that ended its idle workers left a finished frame unfinished](bug-fix2-pool-of-workers-spoils-a-finished-frame.md) | Fixed |
| [A mount's short pause costs a sound mount a mapped write](bug-promise-short-pause-costs-another-mount-its-write.md) | Partly fixed |
| [Two mounts' plain writes cost other programs their mapped writes](bug-check3-plain-writes-cost-a-bystander-its-mapped-write.md) | Partly fixed |
| [In an outage, a killed program stayed half a second for each file that it had written](bug-promise-killed-writer-waits-for-each-file.md) | Fixed |
| [Until an upgrade was finished, a load waited out a pause of the file's writer](bug-fix-load-waits-until-the-upgrade-is-finished.md) | Fixed |
| [A short outage beside a copy from a mapping lost mapped writes to another file](bug-fix-outage-beside-a-copy-loses-mapped-writes.md) | Fixed |
| [Two files that rollbacks had made from one shared their locks](bug-fix-two-restored-files-share-their-locks.md) | Fixed |
| [After a rollback, two machines hold a lock whose file was made again](bug-fix-rollback-frees-a-remade-lock-file.md) | Partly fixed |
| [After a reset, a background child of a lock's former holder changes the tree](bug-fix-background-child-passes-a-lost-lock.md) | Fixed |
| [A killed viewer leaves a frame unfinished that another program had rewritten through a mapping](bug-fix-killed-viewer-spoils-a-neighbours-frame.md) | Partly fixed |
| [A remount let go of the lease over dirty mapped pages](bug-admin-remount-lets-go-of-dirty-mapped-pages.md) | Fixed |
| [The upgrade's `remount` failed a mapping whose page another mount had written](bug-admin-upgrading-remount-fails-mapped-writes.md) | Fixed |
| [A refused mapped write was dropped in silence, and `done` was saved after it](bug-ledger-mapped-write-dropped-in-silence.md) | Fixed |
| [Going back to a better disk deleted it, if any meta remembered its removal](bug-fix-idle-spare-makes-the-better-disk-drop-its-data.md) | Fixed |
| [A repeated rollback took back a later chmod of a directory](bug-fix-repeat-takes-back-a-later-chmod.md) | Fixed |
| [A repeated rollback puts old copies where later saves were](bug-fix-repeat-covers-later-saves-with-old-copies.md) | Fixed |
| [A copy of a store's disk deleted the running store's index](bug-copy-of-a-disk-deletes-a-running-index.md) | Fixed |
| [Mounts that moved large files in at once passed a quota](bug-mounts-move-large-files-past-a-quota.md) | Fixed |
| [A recovery after a restore left a later shard's data on the stores for good](bug-recovery-after-a-restore-leaks-a-shard.md) | Fixed |
| [A leader kept its log for a stuck follower, whatever room was left](bug-leader-fills-its-disk-for-a-stuck-follower.md) | Fixed |
| [A user's 65th rollback, clone or diff on a mount failed](bug-the-65th-command-fails.md) | Fixed |
| [A patch of coded data left three copies in the trash for a week](bug-patched-coded-file-stays-in-the-trash.md) | Fixed |
| [After a recovery, an owner could roll back others' work that had been moved in](bug-recovery-forgets-that-a-tree-was-moved-in.md) | Fixed |
| [A repeated rollback undid a deletion that no disk had lost](bug-fix3-repeat-undoes-a-deletion-on-the-kept-crew.md) | Fixed |
| [A large rename and another mount's truncation both get a quota's last room](bug-fix3-large-move-beside-a-truncation-passes-a-quota.md) | Fixed |
| [The same old disks, started twice, served half a rollback](bug-old-disks-twice-serve-half-a-rollback.md) | Fixed |

| Wrong answers | State |
|---|---|
| [Ordinary spellings on the command line gave other results](bug-typed-input-is-misread.md) | Fixed |
| [Snapshots hold part of a single write()](bug-mount-write-cut-in-half.md) | A limit |
| [One unprivileged writer stops all saves and snapshots on a healthy mount, and gets it fenced](bug-mount-slow-writer-gets-mount-fenced.md) | Fixed |
| [A snapshot has a client's done marker without the mapped stores that came before it](bug-mount-mapped-store-missing-before-done.md) | Open |
| [Thousands of first writes beside one long write() make a step that the shard refuses, and the session is lost](bug-mount-many-writers-lose-the-session.md) | Fixed |
| [One user's writes to her own files end the session of the whole mount](bug-security-user-gets-the-mount-refused.md) | Fixed |
| [One meta with a wrong clock fences every mount whose credential can expire, and status says healthy](bug-raft-one-wrong-clock-fences-mounts.md) | Fixed |
| [When the cluster fills up, accepted writes hang for 90 s and are then thrown away](bug-mount-full-cluster-loses-accepted-writes.md) | Fixed |
| [Overwriters fill the stores with garbage that cannot be freed, hang for 90 s, and lose their accepted writes](bug-suites-garbage-blocks-accepted-writes.md) | Fixed |
| [On a full cluster, a store to space that posix_fallocate reserved is dropped in silence, and later writes succeed](bug-mount-full-cluster-drops-mapped-stores.md) | Fixed |
| [Every mount gets ENOSPC while a third of the space is garbage, on disks larger than the manual asks for](bug-suites-garbage-gives-enospc.md) | Fixed |
| [Rewriting one small file gives ENOSPC on a cluster that is 6% full](bug-leads-overwriting-fills-the-cluster.md) | Fixed |
| [Long after the cluster has room again, another program's write, read or cat gets ENOSPC](bug-suites-enospc-long-after.md) | Fixed |
| [Long after a full cluster has room again, a new descriptor gets ENOSPC for an earlier program's mapping](bug-leads-enospc-comes-later-with-room-free.md) | Fixed |
| [After another mount has moved the working directory, ../ reads, writes and deletes in the old parent](bug-mount-dotdot-acts-in-old-parent.md) | Open |
| [A listing of a snapshot that is being deleted ends early, and reports success](bug-reads-listing-of-deleted-snapshot-ends-early.md) | Fixed |
| [One listing shows half of a rollback](bug-reads-listing-shows-half-a-rollback.md) | Fixed |
| [On a mount that is limited to a subtree, a snapshot loses a file for good](bug-reads-snapshot-loses-names-on-limited-mount.md) | Fixed |
| [In a container, a harmless signal makes a stalled fsync and the following close fail](bug-mount-container-fsync-eintr.md) | Fixed |
| [A DPX or TIFF frame that is cut in half is "Safe to review"](bug-tools-cut-dpx-is-safe-to-review.md) | Fixed |
| [Unfinished shots are "Safe to review", and finished ones never are](bug-frames-misread-names-and-headers.md) | Fixed |
| [A shot with half a pass is "Safe to review" if that pass has mixed padding, a trailing version, or is behind a link](bug-tools-half-a-pass-is-safe-to-review.md) | Fixed |
| [A snapshot is "Safe to review" although the middle of a frame has been given up as lost](bug-leads-given-up-frame-is-safe-to-review.md) | Fixed |
| [After a forced recovery, half of a rollback was served as the live tree](bug-raft-half-done-rollback-is-served.md) | Fixed |
| [The undo that a rollback prints is refused, if the rollback brought back a removed file or directory](bug-tools-undo-of-a-restore-is-refused.md) | Fixed |
| [A clone that was refused when it was resumed left its hidden copies for good, and the shard's audit failed](bug-leads-refused-clone-leaves-its-copies.md) | Fixed |
| [After `shards add`, a supervisor with a subtree can no longer diff or roll back from older snapshots](bug-snap-diff-stale-after-shard-added.md) | Fixed |
| [`snapshot diff` of a mistyped path says "No changes." and exits 0](bug-leads-diff-of-a-typo-says-no-changes.md) | Fixed |
| [A schedule's pattern is accepted without a warning, and then snapshots other directories than the shell would](bug-tools-schedule-pattern-skips-shots.md) | Fixed |
| [An ordinary user makes a quota's usage wrap round, so that it shows 0 B and never fills](bug-leads-quota-usage-wraps.md) | Fixed |
| [A store whose disk gives EIO for everything stays Healthy for as long as nobody uses it](bug-leads-idle-store-with-dead-disk-is-healthy.md) | Fixed |
| [A store that was restarted more often than its scrub takes never checked its last groups](bug-leads-scrub-starts-over-at-each-restart.md) | Fixed |
| [fsck says "No problems" while two of the three copies of the metadata have rotted](bug-leads-fsck-skips-the-followers.md) | Fixed |
| [fsck says "No problems" with two disks, because it counts one of them twice](bug-store-fsck-counts-one-disk-twice.md) | Fixed |
| [The console goes on showing "Healthy" when its server and the whole cluster have fallen silent](bug-tools-console-stays-healthy.md) | Fixed |
| [A truncated file's count of blocks stayed too high on another mount](bug-blocks-stay-high-under-a-lease.md) | Fixed |
| [Files that were closed just before their mount stopped stayed "still being written" for good](bug-closed-files-are-taken-for-abandoned.md) | Fixed |
| [A diff called a file changed, where one was removed and another added](bug-diff-lacks-a-removal.md) | Fixed |
| [A cluster that filled up cut a `write` in two, and snapshots held its first part](bug-full-cluster-cuts-a-write.md) | Fixed |
| [An asynchronous read at a file's old end finds nothing, though another mount has lengthened it](bug-mount-asynchronous-read-ends-early.md) | A limit |
| [A file that was closed just before an unmount stays "still being written"](bug-mount-unmount-leaves-closed-file-unfinished.md) | A limit |
| [A mount that ends just after a close leaves the file "still being written"](bug-stopping-mount-overtakes-its-last-release.md) | Fixed |
| [A file that a stopping mount cuts off counts as finished](bug-stopping-mount-finishes-a-cut-file.md) | Fixed |
| [On a busy mount, a command's proof failed now and then with EIO](bug-proof-fails-on-a-busy-mount.md) | Fixed |
| [A recovery rolled a shot back to a snapshot of which a part was lost, and reported the rollback as repeated](bug-recovery-repeats-a-rollback-to-remains.md) | Fixed |
| [A recovery rolled back a shot again, and took later work out of it, though the shot's own crews had lost nothing](bug-recovery-repeats-a-whole-rollback.md) | Fixed |
| [After a recovery that began again, `status` named snapshots that did not have the later saves](bug-recovery-that-begins-again-names-the-wrong-snapshot.md) | Fixed |
| [A rollback that had succeeded was repeated, and gave EEXIST or the wrong undo snapshot](bug-rollback-repeated-after-success.md) | Fixed |
| [While a rename waits for the servers, `..` in a moved directory fails with ESTALE](bug-check-dotdot-fails-during-an-outage.md) | Fixed |
| [fsck misses the snapshots of a lost file that is rewritten while it runs](bug-fsck-misses-a-file-that-is-rewritten.md) | Fixed |
| [A mount could show a link count from before its own removal](bug-lanes-leave-old-link-counts.md) | Fixed |
| [Threads of one mount could overshoot a quota](bug-lanes-overshoot-a-quota.md) | Fixed |
| [A late answer to a question about a quota brought back room](bug-late-answer-about-a-quota-brings-back-room.md) | Fixed |
| [A late answer could hide a new quota on an open file](bug-late-answer-calls-off-a-question-about-a-quota.md) | Fixed |
| [Two listings seemed stale on machines whose clocks were 30 ms apart](bug-listings-stale-under-skew.md) | No bug |
| [With TLS, one long write gets ENOSPC though it fits](bug-long-write-exceeds-its-share.md) | Fixed |
| [A mount without a trusted clock took two system calls for one](bug-two-calls-are-taken-for-one.md) | Partly fixed |
| [After a rollback, a mapped writer's close gave EIO, and not ESTALE](bug-mapped-writer-gets-eio-after-a-rollback.md) | Fixed |
| [`link` said that its source was missing, when that had only been replaced](bug-mount-link-misses-a-replaced-source.md) | A limit |
| [A splice was taken for a part of its thread's next write](bug-mount-splice-taken-for-a-write.md) | Fixed |
| [A snapshot had half of a write that had waited for the top](bug-mount-wait-for-the-top-cuts-a-write.md) | Fixed |
| [A write that lengthened a file showed zeros in place of another mount's bytes](bug-mount-write-uncovers-false-zeros.md) | Fixed |
| [A running program's path said "(deleted)" after another mount had removed a different hard link](bug-mount-running-program-loses-its-path.md) | Fixed |
| [A change left stores out if their file was also mapped as another node](bug-mount-writes-back-another-node.md) | Fixed |
| [A flush and a rollback missed mapped writes, which then landed in the rolled-back file](bug-flush-skips-mapped-writes.md) | Fixed |
| [A counter in a mapping lost half of its increments under a lock](bug-unlock-leaves-mapped-writes.md) | Fixed |
| [A counter lost half of its increments under a separate lock file](bug-lock-file-stale-read.md) | Fixed |
| [A close moved the ctime, so git rebase stopped](bug-close-moves-the-ctime.md) | Fixed |
| [A recovery served half of a cloned directory that had been moved out after a later rollback](bug-moved-out-copy-is-half-made.md) | Fixed |
| [A recovery served half of a rollback in a directory that had been moved out of the target](bug-moved-out-of-a-torn-rollback.md) | Fixed |
| [A recovery served half of the first of two rollbacks, in a directory that had been moved out after both](bug-moved-out-of-an-earlier-torn-rollback.md) | Fixed |
| [Moving or removing a directory hides its deeds from a limited supervisor](bug-moving-a-directory-hides-its-deeds.md) | Fixed |
| [Without TLS, a new mount could join another cluster that had taken a meta's address](bug-new-mount-joins-another-cluster.md) | Partly fixed |
| [A recovery does not notice a torn rollback of the first releases](bug-first-releases-torn-rollback-is-unnoticed.md) | Open |
| [A snapshot between two quick truncations kept data that it did not show](bug-snapshot-between-truncations-keeps-data.md) | Fixed |
| [With `--kernel-cache`, a short pause gave old names, modes and bytes](bug-kernel-cache-is-wrong-after-a-pause.md) | Fixed |
| [A virtual machine that hid its hypervisor got read leases](bug-hidden-hypervisor-gets-leases.md) | Partly fixed |
| [A snapshot could have a later change without an earlier one](bug-snapshot-is-not-one-point-in-time.md) | Fixed |
| [One id rolled back twice, if the library had used it first](bug-library-one-id-rolls-back-twice.md) | Fixed |
| [After a recovery, `status` said that clients were served while mounts waited](bug-fix-status-says-served-while-mounts-wait.md) | Fixed |
| [After a pause that its clocks did not show, an open descriptor read bytes that were overwritten long before](bug-paused-vm-reads-old-bytes.md) | Fixed |
| [A user opened a file after another mount had closed its directory](bug-old-mode-of-a-directory.md) | Fixed |
| [`df` showed a size of 0 on a new cluster, and after a change of leader](bug-df-shows-no-space.md) | Fixed |
| [A write that fitted its quota could get EDQUOT](bug-question-about-a-quota-refuses-a-write-that-fits.md) | Fixed |
| [A mount missed a new quota when the answer to its commit was lost](bug-quota-missed-after-a-repeated-commit.md) | Fixed |
| [Through holes, each mount could take all the room of a quota](bug-quota-overshot-through-holes.md) | Fixed |
| [A snapshot that had been taken could be answered with EBUSY](bug-refused-wait-denies-a-snapshot.md) | Fixed |
| [A refused write under O_SYNC lost the unsaved stores to a mapping that it had covered](bug-refused-write-loses-the-stores-it-covers.md) | A limit |
| [After a second loss, a directory that had been moved out of a rollback was served half done](bug-second-loss-misses-what-was-moved-out.md) | Fixed |
| [After a second loss, a recovery repeated a whole rollback, or renamed a whole directory](bug-second-loss-takes-a-whole-rollback-for-torn.md) | Fixed |
| [A store that had moved to a dead store's address said for that one that it lacked a version](bug-store-answers-for-a-dead-one.md) | Fixed |
| [After two rebuilds of its index, a store could give one version's bytes for another](bug-store-rebuild-repeats-a-blob-id.md) | Fixed |
| [A recovery served half of a directory that had been rolled back by its name](bug-torn-rollback-by-name-is-missed.md) | Fixed |
| [On a full cluster, a snapshot held one page of a write that was waiting for room](bug-write-back-saves-part-of-a-waiting-write.md) | A limit |
| [A mapping that began just after a fence got EBUSY from its close](bug-mapping-after-a-fence-gets-ebusy.md) | Fixed |
| [A diff from a newer snapshot to an older one calls the wrong file changed](bug-check-backward-diff-blames-the-wrong-file.md) | Fixed |
| [`mirror` and `sync` through a `--no-acls` source stored wrong modes and ACLs, and succeeded](bug-client-mirror-through-no-acls-changes-modes.md) | Fixed |
| [In a user's pinned task, `realmfs` commands ignore her supplementary groups](bug-client-pinned-commands-lose-the-users-groups.md) | Fixed |
| [A mirror's copy lacked an empty directory called `.realmfs-sync-renames`](bug-copy-mirror-drops-directory-named-like-its-own.md) | Fixed |
| [A previous version of a folder gave another folder's files](bug-copy-previous-version-shows-another-folder.md) | Fixed |
| [`sync` took a snapshot with wrong bytes once the last common one was deleted](bug-copy-sent-snapshot-keeps-old-bytes.md) | Fixed |
| [After a rollback, two machines hold one exclusive lock](bug-core-rollback-lets-a-second-holder-take-a-lock.md) | Fixed |
| [A file that is renamed or linked while it is open is judged by its old size, so any amount passes a quota](bug-core-unsaved-file-passes-a-quota.md) | Fixed |
| [A used `--id` reports a rollback to another snapshot as done, if the two snapshots have one name](bug-core-used-id-reports-a-rollback-never-made.md) | Fixed |
| [A snapshot had one user's marker without another's earlier mapped write](bug-limit-done-without-other-users-mapped-write.md) | Fixed |
| [A mapped write from before a rollback landed in the restored file](bug-limit-stuck-mapping-writes-into-rollback.md) | Fixed |
| [Two nodes both win the same claim by `rename`](bug-limit-two-nodes-win-one-rename.md) | Fixed |
| [Mappings, sendfile and splice showed old bytes without limit](bug-mapped-pages-stay-old.md) | Fixed |
| [`du --snapshots` missed a shot that was moved in](bug-meta-du-snapshots-misses-a-moved-shot.md) | Fixed |
| [With `--kernel-cache`, `copy_file_range` from an open descriptor ends at the file's old size, long after 1 s](bug-mount-kernel-cache-copy-ends-at-old-size.md) | Fixed |
| [restic-snapshot kept a replaced directory's bytes if it was given the snapshots of an ancestor](bug-operator-restic-backup-has-another-directorys-bytes.md) | Fixed |
| [A stalled writev keeps its thread's finished writes out of a snapshot](bug-stalled-writev-takes-earlier-writes-along.md) | Fixed |
| [A user's parallel commands get a false "permission denied"](bug-stress-parallel-commands-lose-their-groups.md) | Fixed |
| [Two pinned tasks on one mount both get a directory's exclusive lock](bug-task-directory-lock-excludes-nobody.md) | Partly fixed |
| [A directory's lock is lost when another mount renames the directory](bug-fix-remote-rename-drops-directory-lock.md) | Partly fixed |
| [`realmfs pin` exits with 0 though a rollback has discarded its redirected output](bug-task-exits-0-after-rollback-drops-its-output.md) | Fixed |
| [A directory named through a link shows an outer snapshot's old files](bug-task-link-in-snapshot-hides-inner-directory.md) | Fixed |
| [Below `--live`, paths stay in a replaced directory, and frames are saved there](bug-task-live-path-stays-in-replaced-directory.md) | Fixed |
| [A pass with only one frame passes for a still](bug-fix-first-frame-passes-for-a-still.md) | Fixed |
| [A writer that is killed during an outage leaves a finished file](bug-fix-killed-writer-in-an-outage-is-finished.md) | Fixed |
| [Frames that are published by hard links mix nothing](bug-fix-linked-frames-hide-a-mixed-take.md) | Fixed |
| [A pass with gaps passes for temporary files](bug-fix-pass-taken-for-temporary-files.md) | Fixed |
| [A `sync` of half a second take onto the first makes it safe](bug-fix-sync-hides-a-mixed-take.md) | Fixed |
| [Half of a rollback was served to whoever reached it by inode](bug-half-done-is-served-by-inode.md) | Fixed |
| [The remains of a snapshot gave another file's bytes under a path](bug-fix-remains-serve-another-files-bytes.md) | Fixed |
| [In a half-upgraded cluster, remains gave older bytes with no error](bug-fix-half-upgraded-remains-serve-older-bytes.md) | Partly fixed |
| [A purge that was refused had already deleted the snapshots](bug-restricted-refused-purge-deletes-the-snapshots.md) | Fixed |
| [A diff left out changes that its user could read](bug-restricted-diff-says-no-changes-in-a-readable-directory.md) | Fixed |
| [A rollback's preview said "No changes.", and the rollback removed a colleague's work](bug-restricted-rollback-previews-no-changes-and-removes-work.md) | Fixed |
| [In a user namespace, `sync` gave files to another group](bug-restricted-pinned-sync-gives-files-to-another-group.md) | Fixed |
| [A confirmed rollback took back a directory's time that was set after its preview](bug-promise-confirmed-rollback-takes-unseen-times.md) | Fixed |
| [A slow link carries a mount's first read two or three times](bug-promise-slow-link-carries-a-read-twice.md) | Fixed |
| [On a container's mount, a diff from a user namespace misjudges its user's groups](bug-container-diff-misjudges-unnamed-groups.md) | Fixed |
| [Of two torn rollbacks, a recovery served the earlier](bug-fix2-recovery-serves-the-earlier-of-two-rollbacks.md) | Fixed |
| [With the right disks back, a whole shot stays set aside](bug-fix2-right-disks-leave-shots-half-done.md) | Partly |
| [With read leases, a container's mount could miss a new name at its top](bug-unseen-caller-misses-a-new-name-at-the-top.md) | Fixed |
| [A late read condemned a copy that had just been repaired](bug-late-read-condemns-a-repaired-copy.md) | Fixed |
| [Failing over twice brought back half a transfer](bug-second-failover-restores-half-a-transfer.md) | Fixed |
| [`mirror --once --overwrite` left the destination's changes](bug-mirror-once-does-not-overwrite.md) | Fixed |
| [`sync` could link a new file to the copy of a removed one](bug-sync-links-a-reused-inode-number.md) | Fixed |
| [Leaders whose clocks disagreed used up a schedule's hourly and daily places](bug-clocks-use-up-a-schedules-places.md) | Fixed |
| [The totals of a long rollback preview said the opposite](bug-console-totals-of-a-rollback-are-reversed.md) | Fixed |
| [`chmod -R g+s` made a mirror send every file again](bug-connector-setgid-resends-every-file.md) | Fixed |
| [In a container, `sync` gave an unmapped owner's file to nobody](bug-connector-sync-gives-unmapped-files-to-nobody.md) | Fixed |
| [The library's `Link` missed a name that was replaced](bug-connector-library-link-misses-a-replaced-name.md) | Fixed |
| [Beside a backup, deleting files or coding them filled the cluster](bug-upkeep-deleting-fills-a-coded-cluster.md) | Partly fixed |
| [After a reset, a program whose mapping had kept its lock went on without it](bug-connector-mapped-lock-holder-passes-a-reset.md) | Fixed |
| [A dead store that had been replaced could not be removed](bug-upkeep-replaced-store-cannot-be-removed.md) | Fixed |
| [A full cluster with a dead store could not accept its recovery](bug-upkeep-full-cluster-cannot-accept-or-remove.md) | Fixed |
| [After a restore with other stores, mounts waited and nothing said why](bug-upkeep-restore-hangs-after-stores-were-replaced.md) | Fixed |
| [A directory that came back was listed as empty](bug-fix3-returned-directory-is-dead.md) | Fixed |
| [An open directory that was renamed was listed as empty](bug-fix4-renamed-open-directory-is-dead.md) | Fixed |
| [After a chmod, reads waited for a paused writer on another mount](bug-desk-read-waits-for-a-paused-writer-after-a-chmod.md) | Fixed |
| [After a chmod, some calls wait behind a stalled truncation](bug-open-waits-for-a-stalled-truncation-after-a-chmod.md) | Open |
| [A task exits with 0 after writing a moved-in frame in a replaced live directory](bug-fix3-moved-in-frame-in-a-replaced-live-directory-exits-0.md) | Fixed |
| [On a container's mount, a task that only read fails for another's write](bug-fix3-reading-task-fails-for-anothers-write.md) | Partly fixed |
| [After a container's volume was renamed, every later task in it failed](bug-desk-moved-volume-fails-every-later-task.md) | Fixed |
| [On a container's mount, a task that root pins for a group's member is refused its show](bug-desk-pin-refuses-a-group-member-in-a-container.md) | Partly fixed |
| [On a container's mount, a diff by root of a user namespace misjudges its groups](bug-fix3-rootless-root-diff-misjudges-groups.md) | Fixed |
| [Many plain `ln` mark an open file as deleted](bug-fix3-ln-marks-an-open-file-deleted.md) | Fixed |
| [A full quota on files refused `O_TMPFILE`](bug-unnamed-file-is-refused-by-a-quota.md) | Fixed |
| [`status` said healthy until a meta stopped for lack of room](bug-full-meta-is-healthy.md) | Fixed |
| [The remains of a snapshot show directories that it never had](bug-remains-show-older-directories.md) | Fixed |

| Hangs and crashes | State |
|---|---|
| [A cluster stopped when its credentials expired, though their files had been renewed](bug-renewed-credential-is-not-read.md) | Fixed |
| [A mount by an automounter hung](bug-mount-on-demand-hangs.md) | Fixed |
| [One meta whose disk hangs keeps leading, and stops its shards for as long as it hangs](bug-raft-hung-disk-leader-keeps-leading.md) | Fixed |
| [With one meta gone, a mere restart of another stops the cluster until an operator forces it](bug-raft-one-dead-one-restarted-waits.md) | A limit |
| [One unreadable block makes a meta panic after every start, and it never refills itself](bug-leads-bad-sector-crash-loops-a-meta.md) | Fixed |
| [If a spare dies as `shards add` makes a crew of it, `shards add` and `metas remove` never end](bug-leads-dead-spare-blocks-shards-add.md) | Fixed |
| [A read over a slow link stops making progress, while the link runs at full speed](bug-store-read-collapses-on-a-slow-link.md) | Fixed |
| [Repair over a slow link goes on sending at full speed, and keeps nothing](bug-store-repair-collapses-on-a-full-link.md) | Fixed |
| [If the first of two name servers is silent, no new connection can be made to any server](bug-leads-dead-nameserver-blocks-every-dial.md) | Fixed |
| [Adding stores that nobody can call moves data onto them, and makes old files unreadable](bug-store-unreachable-stores-are-given-the-data.md) | Fixed |
| [An old disk and its replacement restart each other for ever, while status says Healthy](bug-store-two-stores-with-one-id.md) | Fixed |
| [A store that has repaired a missing segment exits soon afterwards, if clients are writing](bug-store-crash-after-a-missing-segment.md) | Fixed |
| [While one crew of metas is away, a new disk gets no copies of the files on the other crews' shards](bug-store-one-shard-away-stops-repair.md) | Fixed |
| [A read of a given-up file waits for ever while a dead store is still in its group](bug-store-given-up-read-hangs.md) | Fixed |
| [One truncation of a file with 60 links stopped its shard for 19 s](bug-snap-stall-many-links.md) | Fixed |
| [Deleting a snapshot of a deep tree that had been removed stopped the shard for 14 to 18 s](bug-snap-stall-trim-deep-tree.md) | Fixed |
| [The start of a rollback stopped the whole shard for 20 s if many deep files were open for writing](bug-snap-stall-rollback-start.md) | Fixed |
| [Closing many files at once stopped the shard for 10 to 15 s, and held up snapshots of other directories](bug-snap-stall-closing-many-files.md) | Fixed |
| [One rollback with hard links holds up every snapshot in the cluster, for 19 s with 10,000 links and about two minutes with 32,000](bug-snap-rollback-holds-up-all-snapshots.md) | Fixed |
| [A rollback waits for slow readers one after another, and holds up snapshots for as long](bug-reads-rollback-waits-for-each-reader-in-turn.md) | Fixed |
| [A paused reader delayed another mount's snapshot by half a second](bug-reads-paused-reader-delays-snapshot.md) | Fixed |
| [During an outage, `realmfs quota` ignores SIGTERM and the first Ctrl-C, and waits without a word](bug-tools-quota-ignores-sigterm.md) | Fixed |
| [In a container, a killed caller stays until the servers are back](bug-mount-container-killed-caller-hangs.md) | Open |
| [After `stores remove`, `realmfs up` fails and no longer restarts dead mounts](bug-leads-up-fails-after-stores-remove.md) | Fixed |
| [A meta that lost power during its first start never started again](bug-meta-stopped-in-its-first-start.md) | Fixed |
| [A stat or an open of a file that had grown could not be killed while the stores were away](bug-mount-killed-stat-waits-for-a-page.md) | Fixed |
| [A load from the last page of a file that another mount had shortened hung, beside fstat or write](bug-mount-last-page-of-a-shrunk-file-hangs.md) | Fixed |
| [The pruner could take a pinned task's binds away, once a live directory above them was removed](bug-pruner-drops-a-view.md) | Fixed |
| [A snapshot waited for a whole cp, if its target was renamed meanwhile](bug-mount-long-copy-holds-up-snapshots.md) | Fixed |
| [A distant mount without a trusted clock breaks the judge's time limits](bug-distant-walks-exceed-the-time-limits.md) | Open |
| [The steps of a path repeated their round trips, most of all in a container after a fence](bug-steps-repeat-their-round-trips.md) | Fixed |
| [A file with links below very many directories holds up its shard at each change](bug-one-search-is-never-split.md) | Open |
| [An overload of hundreds of stores went on after its load had ended](bug-overloaded-stores-never-recover.md) | Fixed |
| [Mounts that share an address and use up its budget wait minutes for a `stat`](bug-paced-calls-starve.md) | Fixed |
| [A drain never ended if its spare had once been given a dead meta's seat, and lost it](bug-raft-former-heir-never-copies-again.md) | Fixed |
| [Two dead metas of a crew of five were never replaced, though two spares had their seats](bug-raft-two-heirs-wait-for-each-other.md) | Fixed |
| [A rollback of one name could freeze a whole tree above it, and void its writers' leases](bug-rollback-of-a-name-freezes-a-tree.md) | Fixed |
| [Removing a small tree from a busy mount can take more than 5 s](bug-slow-removal-of-a-tree.md) | Fixed |
| [A store that died while it was full kept a cluster of three full, whatever was deleted](bug-store-died-full-keeps-the-cluster-full.md) | Fixed |
| [While a file is lost, stores that have crashed do not free the space of deleted files](bug-store-lost-file-holds-space-after-a-crash.md) | Fixed |
| [One version that a peer never delivered held up all of a store's repair](bug-store-slow-peer-holds-up-repair.md) | Fixed |
| [One store with another cluster's disk could keep a working cluster from serving new mounts](bug-stray-store-stops-new-mounts.md) | Fixed |
| [On a full cluster, the rest of a write through a mount waited behind new writes](bug-begun-write-loses-its-turn-for-room.md) | Fixed |
| [On a full cluster, one write to a mapped file held up every change of its mount, deletions included](bug-check-full-cluster-holds-up-deleting.md) | Fixed |
| [A call waits for as long as its mount's wall clock has been set back](bug-clock-set-back-holds-a-call.md) | Fixed |
| [A mount whose accepted writes have lost their room cannot delete](bug-deleting-waits-behind-writes-without-room.md) | A limit |
| [A program that ends with too many files open for writing can hang for good](bug-exit-waits-for-its-own-leases.md) | Fixed |
| [An append and a copy of a shortened file wait for each other](bug-append-and-copy-wait-for-each-other.md) | A limit |
| [Changes wait for the unreachable writer of a mapped file, with their directory locked](bug-change-waits-for-a-mapped-files-writer.md) | Open |
| [A write waited halfway for mapped writes, and a snapshot had part of it](bug-write-waits-for-mapped-writes-halfway.md) | Fixed |
| [One huge sparse picture holds up the check of a shot's frames](bug-frames-check-walks-every-hole.md) | Fixed |
| [`fsck` could run a meta out of memory](bug-fsck-fills-a-meta.md) | Fixed |
| [A farm that fills its share of a server's memory gets almost no answers](bug-full-share-answers-nobody.md) | Fixed |
| [With TLS, a busy client's heartbeats waited behind its paced probes and cancellations](bug-heartbeat-waits-behind-a-paced-frame.md) | Fixed |
| [When thousands of mounts start a job, other nodes' saves stall](bug-launch-stalls-saves.md) | Fixed |
| [A launch stalled others' saves, and cost leaders their majority and clients their sessions](bug-launch-overruns-the-metas.md) | Fixed |
| [Mounts that returned at once used up a meta's connections](bug-returning-mounts-use-up-connections.md) | Fixed |
| [With TLS, honest mounts on one address waited half a minute for idle stores](bug-one-address-shares-62-megabytes.md) | Fixed |
| [A read waited twice for a paused proxy](bug-silent-proxy-is-waited-for-twice.md) | Fixed |
| [One user's mappings slow every change on the mount](bug-one-users-mappings-slow-the-others.md) | Open |
| [A credential could not be renewed once one of its subtrees was removed](bug-no-renewal-after-a-subtree-is-removed.md) | Fixed |
| [A mirror took its own late close for a change at its destination](bug-mirror-takes-a-late-close-for-a-change.md) | Fixed |
| [A launch drowned undersized metas in probes for their leaders](bug-probes-drown-busy-metas.md) | Partly fixed |
| [On a very slow link, the first reads and writes stall](bug-first-objects-travel-three-times.md) | Open |
| [After a move, `du` waits for all of a shard's hard links](bug-du-waits-for-all-hard-links.md) | Open |
| [One step of files with very many links holds up a shard's other users](bug-step-of-much-linked-files-is-heavy.md) | Open |
| [A restart during the last pass of a drain stops a crew of three](bug-restart-in-a-drain-stops-a-crew-of-three.md) | Open |
| [A credential with over 20 KiB of paths is not renewed while its mounts run](bug-large-credential-is-not-renewed.md) | Open |
| [`realmfs up` waited for another cluster's hung file system](bug-up-waits-for-another-clusters-disk.md) | Fixed |
| [`upgrade finish` missed a server that had just gone back](bug-finish-misses-a-server-that-went-back.md) | Fixed |
| [Among 10,000 sessions, a silent leader got every idle client fenced](bug-heartbeats-of-a-crowd-never-leave-a-silent-leader.md) | Fixed |
| [A mount's lookups waited for seconds while tasks started on its machine](bug-lookups-wait-for-the-table-of-mounts.md) | Fixed |
| [Listing a directory in a snapshot holds up commits for all its names of other times](bug-listing-a-snapshot-stops-commits.md) | Fixed |
| [Naming the files of a lost version can take all of a meta node's memory](bug-locate-holds-every-use.md) | Fixed |
| [A meta behind a slow link never catches up, and an heir never gets its seat's data](bug-meta-copy-collapses-on-a-slow-link.md) | Fixed |
| [A `fallocate` and a cached read waited for each other, until the read failed](bug-mount-allocation-and-read-wait-for-each-other.md) | Fixed |
| [Callers can hang if a mount and its guard are killed together](bug-mount-callers-hang-without-the-guard.md) | A limit |
| [A change in the top waited for its own lock, 5 s for each mapped file](bug-mount-change-waits-for-the-top-that-it-has-locked.md) | Fixed |
| [A `chown` of many open files took a thread of the mount for each](bug-mount-new-owners-take-a-thread-each.md) | Fixed |
| [On a full cluster, a mount's writes waited for room the longer, the more there were](bug-queue-for-room-stretches-the-wait.md) | Fixed |
| [A recovery holds every directory in memory](bug-recovery-holds-every-directory.md) | Fixed |
| [A patch could go back and forth between its base and the stores for ever](bug-reservation-ends-during-a-question-about-a-base.md) | Fixed |
| [A large write could go back and forth between its lease and the stores while a slow rival writes](bug-reservation-ends-during-a-wait-for-a-lease.md) | Fixed |
| [A write could go back and forth between its quota and the stores for ever](bug-reservation-ends-during-questions-about-a-quota.md) | Fixed |
| [On a cluster with plenty of room, a write that had to reserve some stalled, or got ENOSPC](bug-reserving-stalls-with-room-free.md) | Fixed |
| [Slow callers that come all at once turn each other out, and none gets in](bug-slow-crowd-never-gets-in.md) | Fixed |
| [A copy of a store ousted the original while another store was down](bug-store-copy-ousts-the-original.md) | Fixed |
| [Adding stores that only the servers can call makes old files unreadable](bug-store-that-clients-cannot-call-gets-data.md) | A limit |
| [All writes stop while the metas cannot call the stores, though clients can](bug-stores-all-fall-silent.md) | Fixed |
| [A write waits for a store on a slow link, although other groups could take it](bug-write-waits-for-a-trickling-store.md) | Fixed |
| [A credential that is renewed during a `remount` leaves the mount refusing everything](bug-client-renewal-during-remount-loses-the-session.md) | Fixed |
| [One hard link in a deep directory stopped a mirror](bug-copy-deep-hard-link-stops-the-mirror.md) | Fixed |
| [A mirror stopped for good at the remains of a snapshot](bug-fix-mirror-stops-at-remains.md) | Fixed |
| [No mirror runs through a mount in a container](bug-fix-mirror-refused-in-a-container.md) | Fixed |
| [A read-only program hangs under a reservation, and no kill ends it](bug-fix-reservation-hangs-a-read-only-program.md) | Partly fixed |
| [A mirror with nothing to send leaves its destination reserved](bug-mirror-with-nothing-to-send-stays-reserved.md) | Fixed |
| [A mirror stopped after it had taken back a transfer](bug-fix-mirror-stops-after-taking-back.md) | Fixed |
| [`warm` refused a directory that it could not pin](bug-fix-warm-refuses-what-it-cannot-pin.md) | Fixed |
| [A supervisor could push a deletion out of the audit](bug-supervisor-floods-the-audit.md) | Fixed |
| [A user's `sync` of a read-only directory left its destination reserved](bug-library-read-only-copy-stays-reserved.md) | Fixed |
| [A mirror overwrote a hard link outside its destination](bug-library-mirror-overwrites-a-link-outside.md) | Fixed |
| [A mirror and a program that mapped a file of its destination waited for each other](bug-library-mirror-and-mapping-wait-for-each-other.md) | Fixed |
| [A reservation dropped a store to a mapping](bug-library-sync-drops-a-mapped-write.md) | Fixed |
| [`sync` with a render credential left its destination reserved](bug-library-render-sync-leaves-destination-reserved.md) | Fixed |
| [A mirror stopped for good once its credential was renewed under another name](bug-library-renewed-credential-stops-the-mirror.md) | Fixed |
| [One huge empty file stalled a mirror](bug-copy-sparse-file-stalls-the-mirror.md) | Fixed |
| [While the metas are away, SIGTERM does not end a `realmfs pin` that is starting](bug-core-pin-ignores-term-in-an-outage.md) | Fixed |
| [A mount with an address that can never be dialled succeeds, and every call then waits for ever](bug-field-impossible-address-mounts-and-hangs.md) | Fixed |
| [A killed program with many unsaved mapped writes stays until the servers are back](bug-killed-mapper-waits-for-the-servers.md) | Partly fixed |
| [A load from a file that is mapped for writing waits for an unreachable writer](bug-load-waits-for-an-unreachable-writer.md) | Open |
| [Two programs that turn a shared `flock` into an exclusive one wait for ever](bug-mount-flock-upgrades-hang.md) | Fixed |
| [With a hung cache disk, `remount` stops the mount and gets it fenced](bug-task-remount-hangs-on-a-hung-cache-disk.md) | Fixed |
| [After a threaded writer is killed, `remount` is refused](bug-fix-killed-writer-blocks-remount.md) | Fixed |
| [During a rolling upgrade, four of five metas did not come back from a power cut](bug-fix-mixed-crew-of-five-stays-down-after-a-power-cut.md) | Fixed |
| [A meta that booted again and its stand-in restarted each other for ever](bug-fix-two-runs-of-a-seat-restart-each-other.md) | Fixed |

| Security | State |
|---|---|
| [A user without any credential kills every meta node and store by opening connections](bug-security-stranger-stops-the-servers.md) | Fixed |
| [65 KiB of commits take 870 MiB on every meta node, and a render node may send twenty times as much](bug-security-sessions-fill-every-meta.md) | Fixed |
| [1 MiB of small writes takes 3.5 GiB of a store's memory](bug-security-small-writes-fill-a-store.md) | Fixed |
| [A read-only client fills a shard leader's memory with pins](bug-security-pins-fill-a-leader.md) | Fixed |
| [Replies that a client does not read stay in a server's memory, outside its budget](bug-security-unread-replies-escape-the-budget.md) | Fixed |
| [A call that goes by way of another meta node is not charged for its memory](bug-security-relay-escapes-the-budget.md) | Fixed |
| [A read-only client that repeats call numbers takes a server's memory outside every budget](bug-leads-repeated-call-numbers-leak.md) | Fixed |
| [A read-only client of one subtree shuts every mount out of any directory, the top one included](bug-security-reader-locks-everybody-out.md) | Fixed |
| [One machine with twenty addresses gets the machines that share its credential fenced](bug-security-one-machine-fences-its-credential.md) | Partly fixed |
| [A read-only client kept a whole shard from ever freeing removed files](bug-security-reader-stops-all-reaping.md) | Fixed |
| [A render client's writes of one byte all but stop repair while a store is silent](bug-leads-made-up-bases-starve-repair.md) | Fixed |
| [A render node can stop a schedule from ever taking a snapshot, by taking its names first](bug-snap-schedule-name-taken.md) | Fixed |
| [Any user can stop every listing of `.snap`, diff, clone and rollback in the cluster, in half a minute](bug-snap-many-snapshots-block-every-rollback.md) | Fixed |
| [Twenty snapshots by any user make `realmfs snapshot list-all` fail for everybody](bug-snap-list-all-fails-on-long-paths.md) | Fixed |
| [80 snapshots by an ordinary user put fsck, list-all and the console out of action](bug-security-deep-snapshots-stop-fsck.md) | Fixed |
| [One user's long paths make `schedule list`, `schedule remove` and `quota list` fail for everybody](bug-leads-long-paths-break-schedule-and-quota-lists.md) | Fixed |
| [A forced recovery showed the contents of private directories to every user](bug-raft-lost-found-shows-private-files.md) | Fixed |
| [After `force-recovery` at the surviving meta, its empty stand-in still waited](bug-raft-forced-survivor-leaves-stand-ins-waiting.md) | Fixed |
| [A comparison that met rot made several metas give up their data at once](bug-raft-comparison-meets-rot.md) | Fixed |
| [A limited credential learns names from outside its subtrees](bug-security-names-leak-from-outside-a-subtree.md) | Fixed |
| [Whoever deletes a snapshot can make `realmfs audit` show another name in place of their credential](bug-tools-audit-hides-who-deleted.md) | Fixed |
| [`realmfs up` takes a directory that another user may write to through an ACL](bug-security-up-trusts-a-directory-with-an-acl.md) | Fixed |
| [Any local user could make everybody's first `realmfs up` hang](bug-leads-any-user-stalls-up.md) | Fixed |
| [A fenced session could keep its locks for long, by telling of its closes one at a time](bug-fenced-session-keeps-its-locks.md) | Fixed |
| [After a `chown` on one mount, another let the former owner change the mode, and refused the new one](bug-former-owner-can-chmod.md) | A limit |
| [A client that claims a slow link keeps a file from its next writer](bug-claimed-slow-link-keeps-a-lease.md) | Open |
| [A client can have the timeline log that an operator fenced it](bug-client-forges-a-fence-in-the-log.md) | Fixed |
| [Control commands tell a user what modes hide](bug-control-commands-tell-too-much.md) | Fixed |
| [A user's diffs fill the memory of a shared mount](bug-diffs-fill-a-mounts-memory.md) | Fixed |
| [A glance at deep files cost a shard twelve times what it was charged](bug-glance-at-deep-files-is-undercharged.md) | Fixed |
| [A glance at a deep file with several links costs a shard more than it is charged](bug-glance-at-deep-links-is-undercharged.md) | Fixed |
| [A hostile writer can reserve all the room, and write nothing](bug-hostile-reservations-fill-the-cluster.md) | Fixed |
| [The audit, the list of clients, a diff and a refused deletion tell a limited credential of the outside](bug-limited-credential-learns-of-the-outside.md) | Fixed |
| [Listing schedules, deeds or snapshots in a deep tree holds up a whole group](bug-lists-of-a-deep-tree-stop-commands.md) | Fixed |
| [`fsck` fails, and nothing can be given up, if a lost file has many long paths](bug-long-paths-of-a-lost-file-stop-fsck.md) | Fixed |
| [One credential's sessions stop `realmfs clients`, so nobody can be fenced](bug-many-sessions-cannot-be-listed.md) | Fixed |
| [One credential takes a shard's lines, all running rollbacks, or all schedules](bug-one-credential-takes-a-whole-line.md) | Fixed |
| [A supervisor of one subtree can use up the numbers of rollbacks and clones](bug-one-supervisor-uses-up-all-rollbacks.md) | Fixed |
| [One user of a mount takes all the schedules](bug-one-user-takes-all-schedules.md) | Fixed |
| [A report of deep open files costs a shard far more than it is charged](bug-report-of-deep-files-is-undercharged.md) | Fixed |
| [Spilled pins kept other credentials' removed files, and an ended session kept its pins](bug-security-spilled-pins-keep-others-files.md) | Fixed |
| [A hostile machine can keep the stuck mounts of its credential from being listed or reset](bug-stuck-client-is-not-listed.md) | Partly |
| [A limited client can read what a truncation cut off a file before that was moved in](bug-permit-shows-what-was-cut-off.md) | Open |
| [An owner's rollback can undo others' work that the first releases moved in](bug-first-releases-moves-are-unknown.md) | Partly fixed |
| [One user's pinned tasks fill the memory of a shared mount](bug-one-users-tasks-fill-a-mount.md) | Fixed |
| [Any user could keep a restarted mount from ending its predecessor's session](bug-user-takes-the-directory-of-session-files.md) | Fixed |
| [Root's `sync` made a user's file setuid root](bug-sync-gives-a-planted-file-setuid.md) | Fixed |
| [Lists and diffs escaped a client's budget of time](bug-lists-and-diffs-are-not-charged.md) | Fixed |
| [A credential that was renewed after its expiry did not get its holds](bug-restricted-late-renewal-strands-holds.md) | Fixed |
| [On a limited mount, `du --snapshots` counted the hidden past of what was moved in](bug-du-counts-a-hidden-past.md) | Fixed |
| [`credential issue --subtree ""` gave access to the whole file system](bug-empty-subtree-allows-everything.md) | Fixed |
| [A pinned task read and deleted live files below a directory that was closed to its user](bug-access-pin-passes-a-closed-live-directory.md) | Fixed |
| [Root's `snapshot purge` followed a user's link, and deleted a file outside the shot](bug-access-purge-follows-a-users-link.md) | Fixed |
| [Through Samba, a user deleted others' files from sticky and read-only directories](bug-copy-samba-user-deletes-what-she-may-not.md) | Fixed |
| [With `realmfs pin --live`, a user changes and deletes files of a read-only volume](bug-access-pin-writes-to-a-read-only-volume.md) | Fixed |
| [In a user's pinned task, `sed -i`, `cp -p` and `shutil.copy2` drop ACLs, and let barred users in](bug-client-pinned-task-cannot-copy-acls.md) | Partly fixed |

| Others | State |
|---|---|
| [`go test ./client` hung once](bug-client-tests-hung-once.md) | Not found |
| [`FuzzConnection` hung about once in 300 runs](bug-fuzz-connection-hangs.md) | Fixed |
| [The simulation expected another link count after a file's second rollback](bug-link-count-after-a-second-rollback.md) | No bug |
| [The judge said that a schedule had let go one of its newest snapshots](bug-load-cuts-sequences.md) | Fixed |
| [A script of TestMounts failed though it had succeeded](bug-script-fails-on-a-late-pipe.md) | Fixed |
| [A test script sometimes exited with 141](bug-scripts-die-of-sigpipe.md) | Fixed |
| [Ten seeds of the simulation failed with "a flush counted as the report of a loss"](bug-sim-flush-counted-as-report.md) | No bug |
| [The fault test's final reading ran out of its two minutes](bug-slow-final-reading.md) | No bug |
| [CI refused a sound tree, because the fault test saw fewer than three rollbacks](bug-too-few-rollbacks.md) | Fixed |
| [Every directory that passed through a restored tree took room on every shard for good](bug-departures-fill-the-shards.md) | Fixed |
| [One failed read at a drained meta made its heir start empty](bug-heir-gives-up-on-a-refused-read.md) | Fixed |
| [A write that comes too late for a rollback is in neither the live tree nor the undo snapshot](bug-late-write-is-overwritten-by-a-rollback.md) | A limit |
| [A detached mount held, or unmounted, the file system that had its directory next](bug-mount-acts-on-another-mount-at-its-directory.md) | Fixed |
| [A call that fails as its mount dies may still take effect](bug-mount-death-leaves-a-call-in-doubt.md) | A limit |
| [`clients reset` succeeds, but a client that is silent just then stays stuck](bug-reset-of-a-silent-client-is-dropped.md) | Fixed |
| [A rollback or a clone that reported EIO, or was interrupted, might have happened](bug-rollback-with-an-unknown-outcome.md) | A limit |
| [A forced recovery cancelled a rollback that it could have finished](bug-recovery-cancels-a-rollback.md) | Fixed |
| [A repeated rollback named an undo that undid nothing](bug-repeated-rollback-loses-its-undo.md) | Fixed |
| [A rollback removed frames that its preview had not shown](bug-rollback-exceeds-its-preview.md) | Fixed |
| [The console went on saying what was no longer true](bug-console-says-stale-things.md) | Fixed |
| [The console carried a snapshot over from one view into another](bug-console-mixes-two-views.md) | Fixed |
| [Once root had started many clusters, other users could start none](bug-stale-claims-keep-users-from-ports.md) | Fixed |
| [The benchmark counted an unmounted directory's answers as wrong](bug-bench-blames-an-unmounted-directory.md) | Fixed |
| [`realmfs up` failed when a removed meta exited](bug-up-fails-when-a-removed-meta-exits.md) | Fixed |
| [An `up` that was killed could leave a node that `down` did not stop](bug-up-leaves-a-node-without-a-pid-file.md) | Fixed |
| [`up` waited for two minutes if only the first of two crews had lost its directories](bug-up-waits-for-an-empty-first-crew.md) | Fixed |
| [Accepting a forced recovery left the cluster without any backup](bug-accepted-recovery-expires-the-last-backup.md) | Fixed |
| [A read of a shared log gave this mount's append in place of another mount's bytes](bug-append-shows-at-a-former-end.md) | Fixed |
| [Another mount's append landed in the middle of one `O_APPEND` write](bug-check-append-is-split-by-another.md) | Fixed |
| [The documented failback never succeeded if a shot with snapshots of its own was renamed meanwhile](bug-client-failback-stops-at-a-snapshotted-shot.md) | Fixed |
| [One file with many extended attributes stopped a mirror](bug-client-many-xattr-names-stop-the-mirror.md) | Fixed |
| [With a limited credential, the library refuses `MkdirAll` and `O_CREATE` of what exists](bug-client-library-refuses-what-exists.md) | Fixed |
| [After a credential's renewal, `remount` is always refused, and a killed mount's files stay busy](bug-client-renewal-breaks-remount-and-restart.md) | Fixed |
| [On a limited mount, an open file goes stale when it is replaced, if it has a link outside the subtree](bug-client-replaced-shared-file-goes-stale.md) | Open |
| [A limited task loses its pin when the directory is moved out, if another task took that pin earlier](bug-client-shared-pin-goes-stale-for-a-limited-task.md) | Fixed |
| [A save could be confirmed with all its copies in one failure domain](bug-commit-in-one-domain.md) | Fixed |
| [Saves and deletions hung once only one of three failure domains had room](bug-upgrade-full-domains-hang-writes-and-deletes.md) | Fixed |
| [A store in a third failure domain stopped all writes](bug-ledger-new-store-stops-all-writes.md) | Fixed |
| [The manual said that a workstation can delete a snapshot](bug-copy-samba-cannot-delete-a-snapshot.md) | Fixed |
| [Any user could take setuid off anybody's file](bug-core-any-user-strips-setuid.md) | Fixed |
| [One mount in one shot passed a quota on files](bug-core-one-mount-overshoots-a-file-quota.md) | Fixed |
| [Under a new leader, a client that waits for the only copy of a base is fenced](bug-fenced-while-waiting-for-the-only-copy.md) | Fixed |
| [With a directory for each frame, a pass that has lost every frame is not missed](bug-field-frame-directories-hide-a-lost-pass.md) | Fixed |
| [A pass that is a link to nothing, or into an ignored directory, is safe](bug-field-link-to-nothing-passes-for-a-pass.md) | Fixed |
| [Two mixed takes are safe if the range has grown between them](bug-field-longer-range-hides-a-mixed-take.md) | Fixed |
| [A shot that has lost a pass is safe if its first frame has another name](bug-field-one-kept-frame-hides-an-emptied-pass.md) | Fixed |
| [An unfinished pass is safe if a word such as `slate` is in its name](bug-field-pass-named-slate-is-not-checked.md) | Fixed |
| [Two mixed takes are safe if the pass was renamed in between](bug-field-renamed-pass-hides-a-mixed-take.md) | Fixed |
| [A rollback to a mixed snapshot makes its frames safe](bug-field-rollback-makes-a-mixed-snapshot-safe.md) | Fixed |
| [An unfinished pass called `texture` is safe if the check starts at `render`](bug-field-texture-pass-unchecked-from-render.md) | Fixed |
| [After the rollback of any file, a pass that is then removed is not missed](bug-field-unrelated-rollback-hides-an-emptied-pass.md) | Fixed |
| [`--flush` waited without bound while the timeline kept changing its leader](bug-flush-begins-again-under-each-leader.md) | Fixed |
| [A recovery that forgets a stripe, together with one lost store, loses old files](bug-forgotten-stripe-and-lost-store.md) | Fixed |
| [A cache whose writer was killed after 4 KiB is safe to review](bug-limit-cut-cache-is-safe-to-review.md) | Fixed |
| [An `O_TMPFILE` file that had lost its writes in a fence could still be linked](bug-lost-unnamed-file-can-be-linked.md) | Fixed |
| [One mount puts 20 GiB under a quota of 1 MiB, through a file that it had open](bug-meta-open-file-passes-its-new-quota.md) | Fixed |
| [A shard's new leader took a full quota for empty](bug-meta-quota-forgotten-by-a-new-leader.md) | Fixed |
| [A restart during `shards add` left the new shard's replicas with different records](bug-meta-shard-added-beside-a-restart-diverges.md) | Fixed |
| [A snapshot waits for a shard that is down, though that holds nothing of it any more](bug-meta-snapshot-waits-for-a-shard-it-has-left.md) | Partly fixed |
| [After a recovery, a shard that had left a directory haunted its snapshots](bug-fix2-recovered-shard-haunts-a-snapshot.md) | Fixed |
| [A snapshot that had waited for a shard had saves from after its date](bug-fix2-waiting-snapshot-is-misdated.md) | Fixed |
| [After a pause of another crew, an undo snapshot blocked its parent's rollback](bug-fix2-moved-undo-blocks-a-rollback.md) | Fixed |
| [An older pin kept a new one waiting for a shard that had left](bug-fix2-pin-waits-for-a-shard-that-left.md) | Fixed |
| [With read leases and stopped clocks, `rm -r` and others still change things through an old name](bug-fix2-rm-follows-an-old-name.md) | Fixed |
| [With read leases, the top directory and root's descriptors were judged by an old mode](bug-leases-judge-by-an-old-mode.md) | Fixed |
| [A schedule stops while a shard that has left its directory is down](bug-fix2-schedule-stops-for-a-shard-that-left.md) | Fixed |
| [With no snapshot of the first take, frames that come in new directories mix nothing](bug-mixed-take-in-new-directories.md) | Fixed |
| [A moved shot's emptied pass is missed from its new parent](bug-user-moved-shot-hides-an-emptied-pass.md) | Fixed |
| [A limited mount calls a shot safe whose past it cannot see](bug-user-limited-mount-gives-a-kinder-verdict.md) | Fixed |
| [A limited mount misses a frame range that is set above its subtree](bug-user-limited-mount-misses-an-inherited-range.md) | Fixed |
| [Half a second take is safe if it overwrites frames in place](bug-user-frames-overwritten-in-place-mix-nothing.md) | Fixed |
| [On a render node, `--when-complete` leaves an unsafe snapshot under its name](bug-user-render-node-leaves-an-unsafe-snapshot.md) | Fixed |
| [A sequence stays mixed after a whole take](bug-user-whole-second-take-stays-mixed.md) | Partly fixed |
| [The console cannot judge frames that each have a directory](bug-user-console-cannot-judge-frame-directories.md) | Fixed |
| [A killed writer's file is finished if others write too](bug-fix-killed-writer-is-finished.md) | Fixed |
| [A pass is forgotten if the checked directory was removed and made again](bug-fix-emptied-pass-is-forgotten.md) | Fixed |
| [A safe snapshot is refused once its directory has taken the name of a removed one](bug-move-changes-an-old-snapshots-verdict.md) | Fixed |
| [A clone that takes a removed shot's name is safe without its pass](bug-clone-in-a-removed-shots-place-forgets-its-pass.md) | Fixed |
| [A removed closed directory keeps users from any safe snapshot below its successor](bug-fix4-closed-forerunner-refuses-every-new-shot.md) | Fixed |
| [A forerunner tells which directories a closed one had](bug-fix4-forerunner-tells-names-in-a-closed-directory.md) | Fixed |
| [Half a second take is safe if tasks have crashed](bug-crashed-tasks-hide-half-a-take.md) | Fixed |
| [Half a take is safe after a snapshot that a guess refuses](bug-refused-snapshot-hides-half-a-take.md) | Fixed |
| [A whole second take is mixed if the first began with smaller frames](bug-whole-take-after-a-fade-in-is-mixed.md) | Fixed |
| [A first take is mixed if a test frame's task crashes](bug-first-take-with-a-test-frame-and-a-crash-is-mixed.md) | Partly fixed |
| [A second sync gives a copy another verdict than its original](bug-copy-loses-the-order-of-its-frames.md) | Open |
| [Half a second take is safe if the old frames were renamed](bug-renamed-frames-hide-half-a-take.md) | Open |
| [A removed closed directory with subdirectories leaves the shots below its successor unchecked](bug-closed-forerunner-with-subdirectories-refuses-shots.md) | Open |
| [A first take is mixed if its tasks save twice and one frame ran ahead](bug-denoised-first-take-is-mixed.md) | Open |
| [A frame's directory that is put back after a trial mixes its take](bug-frame-that-is-put-back-is-mixed.md) | Open |
| [A whole take is mixed if a crashed task is retried in a new frame directory](bug-retried-frame-directory-mixes-a-whole-take.md) | Open |
| [A sync of the live tree leaves its copy mixed after half a take is rolled back](bug-sync-after-a-rollback-leaves-its-copy-mixed.md) | Open |
| [A mirror of the last release skips a snapshot that was being checked](bug-old-mirror-skips-a-checked-snapshot.md) | Open |
| [A finished shot such as `1001/beauty.1001.exr` is never safe](bug-fix-numbered-frames-in-their-own-directories-are-refused.md) | Fixed |
| [Half a second take is safe once every frame has been patched](bug-fix-stamped-headers-hide-half-a-take.md) | Fixed |
| [A first take is mixed if its frames are reopened and patched](bug-fix-patched-first-take-is-mixed.md) | Fixed |
| [Frames that are saved twice are mixed, and a copy gets another verdict](bug-fix-order-of-predecessors-misjudges-takes.md) | Fixed |
| [A killed writer's frame stays unfinished after a whole retry](bug-fix-retried-frame-stays-unfinished.md) | Fixed |
| [A new shot is refused for another directory's past](bug-fix-new-shot-is-refused-for-another-directorys-past.md) | Fixed |
| [A mirror fails `--when-complete`, and a render node names another's snapshot](bug-fix-provisional-names.md) | Fixed |
| [A writer whose death the mount does not see leaves a finished file](bug-unseen-death-leaves-a-finished-file.md) | Partly fixed |
| [A writer that dies just after its `munmap` leaves its finished frame unfinished](bug-crash-after-munmap-spoils-a-finished-frame.md) | Open |
| [The copy of a mixed take is safe once its frames have been patched](bug-stamped-copy-of-a-mixed-take-is-safe.md) | Fixed |
| [Half a second take is safe if its frames were removed first, or in a copy](bug-mixed-takes-without-a-snapshot.md) | Fixed |
| [A `chgrp` or a rename on another mount cut off a socket or a FIFO](bug-mount-chgrp-elsewhere-cuts-sockets-and-fifos.md) | Fixed |
| [A mount that was writing a file ignored another mount's `chmod`](bug-mount-chmod-ignored-while-file-is-written.md) | Fixed |
| [After a lock, `fstat` showed a removed file as linked](bug-mount-lock-leaves-old-attributes.md) | Fixed |
| [After a lock, another open file kept its old size](bug-mount-lock-leaves-other-files-old-size.md) | Fixed |
| [A user passed a working directory that another mount had just closed](bug-mount-old-mode-of-a-busy-working-directory.md) | Fixed |
| [A file that was opened while a write waited got a second inode for good](bug-mount-open-during-a-wait-splits-the-file.md) | Fixed |
| [A large `RWF_APPEND` overwrote another mount's bytes, if anybody called `stat` meanwhile](bug-mount-synchronous-append-overwrites-other-mounts-bytes.md) | Fixed |
| [A code that narrowed beside a backup filled the cluster](bug-upgrade-narrowing-fills-the-cluster.md) | Fixed |
| [`up` waited in silence on an older directory whose first crew was empty](bug-fix-up-hangs-on-an-old-empty-crew.md) | Fixed |
| [A founder that waited on an empty disk exited after the upgrade](bug-fix-waiting-meta-refuses-the-upgrade.md) | Fixed |
| [With `--kernel-cache`, a moved directory's name was sometimes never kept again](bug-moved-directorys-name-is-never-kept.md) | Fixed |
| [A write can get ENOSPC while there is room](bug-no-space-with-room-free.md) | Fixed |
| [A backup kept the wrong records of one follower](bug-operator-backup-keeps-a-followers-wrong-records.md) | Fixed |
| [A recovery that was forced beside a restored meta became a restore, and set the sound disks aside](bug-operator-forced-recovery-beside-a-restored-meta.md) | Fixed |
| [A removed store that turned up with given-up data was refused, and told to empty itself](bug-operator-given-up-store-returns-and-is-told-to-empty-itself.md) | Fixed |
| [A schedule on an old disk deleted snapshots before the recovery was accepted](bug-operator-old-schedule-deletes-kept-snapshots.md) | Fixed |
| [With the right disks back, new shows stayed in lost+found](bug-operator-right-disks-leave-shows-in-lost-and-found.md) | Fixed |
| [After a recovery, a rollback overwrote the wrong file](bug-operator-rollback-after-recovery-hits-wrong-file.md) | Fixed |
| [A recovery was accepted while a forgotten stripe's parity was down, and a file was lost](bug-operator-accept-passes-while-parity-is-down.md) | Fixed |
| [fsck failed for remains that a shard had trimmed](bug-operator-fsck-fails-for-returned-remains.md) | Fixed |
| [A flipped bit in an archive file's footer crashed the leader](bug-operator-one-bit-in-the-archive-crashes-the-leader.md) | Fixed |
| [An outvoted meta left a lagging one behind, and their group stopped](bug-operator-outvoted-meta-stalls-a-lagging-one.md) | Fixed |
| [A restore undid a revocation after stores had been added](bug-operator-revocation-undone-after-stores-were-added.md) | Fixed |
| [A backup that was restored a second time took the first restore's seats and shards, and did not start](bug-operator-same-backup-restored-twice-takes-lost-roster.md) | Fixed |
| [A second restore of one backup emptied the disks of a crew that had been added since the first](bug-operator-second-restore-deletes-a-later-crew.md) | Fixed |
| [A better disk that had once met the recovered crew was discarded again when it was put back](bug-ops-better-disk-cannot-be-put-back.md) | Fixed |
| [A crew that was restored alone served, but ignored every later roster](bug-ops-crew-restored-alone-ignores-the-roster.md) | Fixed |
| [Crews that were restored from different backups served a mixed tree, and called it healthy](bug-ops-crews-restored-from-different-backups.md) | Fixed |
| [After a second restore, stores with live data were refused, and told to empty themselves](bug-ops-live-store-is-told-to-empty-itself.md) | Fixed |
| [A restore undid a revocation that had succeeded while a recovery awaited acceptance](bug-ops-revocation-undone-by-a-restore.md) | Fixed |
| [When the lost disks turned up after a restore, a spare made every meta discard them](bug-ops-spare-makes-returned-disks-unusable.md) | Fixed |
| [A drained meta reported rot that was not there](bug-raft-drained-meta-reports-rot.md) | Fixed |
| [In a crew of five, an old disk vouched for an empty one](bug-raft-old-disk-vouches-for-an-empty-one.md) | Fixed |
| [A meta that was only cut off voted again after an empty one had stood in for it](bug-raft-replaced-meta-returns-and-votes.md) | Fixed |
| [`status` called it safe to stop a meta though the others could not reach each other](bug-raft-safe-to-stop-beside-a-broken-link.md) | Fixed |
| [A reader's mapping can miss this mount's stores](bug-second-inode-of-a-reader.md) | Open |
| [`--since 02:30` takes the wrong time when summer time ends](bug-since-in-the-repeated-hour.md) | Fixed |
| [A mapping can show an append that has stalled in place of another mount's bytes, for an instant](bug-stalled-append-shows-at-a-former-end.md) | Open |
| [A write can uncover false zeros in a last page that takes over a second to drop](bug-slow-drop-uncovers-false-zeros.md) | Open |
| [Crossed copies on mounts in containers put parts of writes into snapshots](bug-fix3-ring-of-copies-puts-half-a-write-in-a-snapshot.md) | Open |
| [`status` said healthy beside a disk that failed all reads, a segment that was cut short, or a wrong clock](bug-status-misses-unreadable-disks-and-wrong-clocks.md) | Fixed |
| [A disk and its copy take an id from each other while the metas can call neither](bug-store-and-its-copy-trade-an-id.md) | Fixed |
| [The writers of one file waited twice as long for ENOSPC](bug-shared-file-stretches-the-wait-for-room.md) | Fixed |
| [With TLS, a store that restarted while the timeline was down served no reads](bug-restarted-store-needs-the-timeline.md) | Fixed |
| [A drain of the stores with the last pieces of coded data was accepted](bug-store-drain-of-last-pieces-is-accepted.md) | Fixed |
| [A drain was accepted, and never ended, if the room was in the wrong failure domains](bug-store-drain-without-room-in-its-domain.md) | Fixed |
| [After coded data was given up, replacing one more disk left the cluster unhealthy](bug-store-given-up-stripes-stall-later-repairs.md) | Fixed |
| [After a give-up the cluster was healthy while sound files had one copy](bug-store-healthy-with-one-copy-left.md) | Fixed |
| [After dead stores were removed, coded data was healthy but no longer survived two domains](bug-store-healthy-with-pieces-in-one-domain.md) | Fixed |
| [After a coded cluster was shrunk, its stores were never safe to stop](bug-store-never-safe-to-stop-after-shrinking.md) | Fixed |
| [A stripe was lost if more pieces than it has parity had one bad block each](bug-stripe-lost-to-scattered-bad-blocks.md) | Fixed |
| [A pinned task that is ended during an outage leaves the whole node stuck](bug-task-killed-in-an-outage-leaves-mount-stuck.md) | Fixed |
| [A failed task's moved directory gives everybody EIO, and no reset helps](bug-task-moved-directory-gives-everybody-eio.md) | Fixed |
| [In a pinned task, `sync` refused trees that are apart](bug-user-pinned-task-cannot-sync.md) | Fixed |
| [A supervisor's credential can release anybody's hold in its subtrees, and delete the snapshot](bug-supervisor-releases-any-hold.md) | Fixed |
| [Open directory listings make a `remount` hold all calls for seconds](bug-task-remount-stalls-on-open-listings.md) | Fixed |
| [`warm` exited with 0 and left out files whose directory was renamed](bug-task-warm-succeeds-and-skips-renamed-files.md) | Fixed |
| [An `RWF_APPEND` that the mount cannot trace lands beyond the end, after another mount's truncation](bug-unseen-append-after-a-truncation.md) | Partly fixed |
| [A container's `RWF_APPEND` landed beyond the end, beside a write through another mount of its host](bug-append-is-judged-by-another-mounts-write.md) | Fixed |
| [The path of an open file with over 17 links in use says "(deleted)"](bug-file-with-many-links-loses-its-path.md) | Partly fixed |
| [After `clients reset`, a program that has lost its lock goes on as if it had it](bug-lock-holder-goes-on-after-a-reset.md) | Partly fixed |
| [After a reset on a busy host, a new program was refused as the holder of a lost lock](bug-stranger-is-taken-for-a-lock-holder.md) | Fixed |
| [For ten seconds after an ACL is removed, a caller that the mount cannot trace reads a made-up one](bug-removed-acl-shows-in-a-container.md) | Partly fixed |
| [A task that read in its renamed live directory unmounted what others had there](bug-connector-displaced-task-unmounts-for-everybody.md) | Fixed |
| [On a container's mount, a bystander made reads fail in a removed directory](bug-connector-bystander-fails-reads-in-a-removed-directory.md) | Partly fixed |
| [After its live directory was moved away and back, a task could not pin again](bug-connector-task-loses-its-path-after-an-undone-move.md) | Partly fixed |
| [A task that wrote its open frame in a replaced live directory exited with 0](bug-connector-frame-in-a-replaced-live-directory-exits-0.md) | Fixed |
| [`getxattr` gives the former ACL of a mount's top or a `--live` directory](bug-connector-mount-point-keeps-an-old-acl.md) | Open |
| [A write by a member of a supplementary group clears setgid](bug-second-group-clears-setgid.md) | Partly fixed |
| [A mount that cannot reach itself lets a snapshot hold half a write](bug-unreachable-mount-cuts-a-write.md) | Partly fixed |
| [In a container, a root without `CAP_FOWNER` can change a file that it has just lost](bug-unseen-root-passes-for-the-former-owner.md) | Fixed |
| [On a mount that waited for its servers, the second program to look up a name could not be killed](bug-second-lookup-cannot-be-killed.md) | Fixed |
| [A task wrote into a moved live directory, and exited with 0](bug-task-writes-from-below-a-moved-directory.md) | Fixed |
| [Remounts in a row kept a new owner from the kernel](bug-remounts-put-off-a-new-owner.md) | Fixed |
| [After a fence, `linkat` of an `O_TMPFILE` gave ENOENT](bug-link-after-a-fence-says-missing.md) | Fixed |
| [A meta whose disk takes just under 5 s for each call keeps leading](bug-meta-with-a-crawling-disk-keeps-leading.md) | Fixed |
| [The last founder could not refill itself once the other two had been replaced](bug-raft-last-founder-cannot-refill.md) | Fixed |
| [Replicas that differ without a majority go on serving](bug-replicas-without-a-majority-go-on-serving.md) | Fixed |
| [Rot that a meta meets beside a dead one stops their crew](bug-rot-beside-a-dead-meta-stops-the-crew.md) | Partly |
| [Servers stopped when they ran out of descriptors](bug-servers-stop-when-out-of-descriptors.md) | Fixed |
| [A forced recovery forgets a revocation until a store has joined](bug-recovery-forgets-a-revocation-until-a-store-joins.md) | Fixed |
| [A hung task that is killed after its retry on the same mount spoils the frame](bug-fix-killed-task-spoils-its-retry.md) | Fixed |
| [A frame that was removed before its sequence was complete mixes it](bug-fix-missing-frame-is-called-mixed.md) | Fixed |
| [`--when-complete` waits for a directory whose frames were moved](bug-fix-when-complete-waits-for-a-safe-shot.md) | Fixed |
| [One lost file made a mount list nothing of its directory in remains](bug-fix-remains-hide-their-kept-directories.md) | Fixed |
| [While a shot had remains, no later snapshot of it could be checked](bug-fix-remains-break-the-check-of-later-snapshots.md) | Fixed |
| [A user's name for a directory locked out limited credentials](bug-ledger-name-of-a-directory-locks-out-a-credential.md) | Fixed |
| [An overloaded meta fences a dead client late](bug-overloaded-meta-fences-late.md) | Open |
| [In a container, a program must hear of a lost store on each of its descriptors](bug-unseen-mapper-must-hear-on-each-descriptor.md) | Open |
| [On a container's mount that waits for its servers, the second program to look up a name cannot be killed](bug-unseen-early-lookup-cannot-be-killed.md) | Open |
| [A paused meta can delay a save for over a second](bug-paused-leader-delays-a-save-past-a-second.md) | Open |
| [A context can have more than seven bytes](bug-context-has-over-seven-bytes.md) | Open |
| [Empty groups gathered on the store that held least](bug-empty-groups-gather-on-one-store.md) | Fixed |
| [The advised repeat of a revocation revoked the replacement](bug-ops-repeated-revoke-revokes-the-replacement.md) | Fixed |
| [A restore advised missing data beside a whole backup](bug-ops-restore-advises-missing-data-beside-a-whole-backup.md) | Fixed |
| [After a restore, `status` waited for a drain that waited for the operator](bug-ops-restored-drain-blames-the-spare.md) | Fixed |
| [On a container's mount, a nested task exited with 0 without its frame](bug-fix5-nested-task-exits-0-without-its-frame.md) | Fixed |
| [`backup create --keep 1` did not free what was removed just before it](bug-ops-new-backup-keeps-deleted-data.md) | Fixed |
| [A credential cannot be renewed once a subtree has been removed and rolled back](bug-ops-no-renewal-after-a-subtree-is-restored.md) | Open |
| [The end of a pool's idle workers leaves a whole file unfinished](bug-desk-python-pool-leaves-a-whole-cache-unfinished.md) | Open |
| [What a workstation makes in a new show is writable by everybody](bug-desk-samba-makes-shows-writable-by-all.md) | Open |
| [The library's `Sync` succeeded after the writes of an interrupted `Close` were lost](bug-lib5-library-sync-confirms-a-lost-write.md) | Fixed |
| [A task exited with 0 though its frame was in a replaced directory inside a live one](bug-lib5-frame-in-a-replaced-inner-directory-exits-0.md) | Fixed |
| [A task wrote frames in a replaced pinned shot, and exited with 0](bug-fix5-frames-in-a-replaced-pinned-shot-exit-0.md) | Fixed |
| [A directory that left a staging directory under its own name was refused for another shot's pass](bug-fix6-staged-directory-that-keeps-its-name-is-refused.md) | Fixed |
| [A shot that is moved out of a remade directory is unchecked for all who cannot see that one](bug-fix6-published-shot-is-unchecked-for-others.md) | Open |
| [On a container's mount, an open for writing can give ESTALE after a `chmod`](bug-fix8-open-goes-stale-after-a-chmod-in-a-container.md) | Open |
| [After a chown, an append beside a stalled truncation held up its whole directory](bug-appender-locks-the-directory-after-a-chown.md) | Fixed |
| [After the restore of a drain, `metas remove` and `metas drain` waited in silence](bug-fix9-metas-remove-hangs-after-a-restored-drain.md) | Fixed |
| [After a refusal of a term, a walk could use an older answer](bug-walk-uses-an-answer-that-a-refusal-overtook.md) | Fixed |
| [`sync` lost an edit at its destination if the source renamed its directory](bug-lib5-sync-loses-an-edit-in-a-renamed-directory.md) | Fixed |
| [A mirror overwrote a hard link outside its destination if the source had one outside too](bug-lib5-mirror-overwrites-a-link-outside-again.md) | Fixed |
| [`pin` ran its command in another directory than its caller's](bug-lib5-pin-runs-in-another-directory.md) | Fixed |
| [A directory's rename waits for its ancestors' shards](bug-check5-rename-waits-for-an-ancestors-shard.md) | Open |
| [A snapshot waits for its mount's write to a shard that holds nothing of it](bug-check5-snapshot-waits-for-a-write-on-another-shard.md) | Open |
| [A cut between two crews got a sound mount fenced](bug-check5-cut-between-crews-fences-a-sound-mount.md) | Fixed |
| [Running stores forgot the new metas](bug-ops5-running-stores-forget-the-new-metas.md) | Fixed |
| [Metas of the old release stopped every upgraded store](bug-ops5-old-metas-stop-every-upgraded-store.md) | Fixed |
| [A finished upgrade was undone by a restore](bug-ops5-finished-upgrade-is-undone-by-a-restore.md) | Fixed |
| [Repair skips the backup that a recovery keeps](bug-ops5-repair-skips-the-backup-that-a-recovery-keeps.md) | Partly fixed |
| [A task that has remade its inner live directory is no longer checked there](bug-fix11-task-that-cleans-its-inner-directory-is-never-checked.md) | Open |
| [A recovery waited for ever for a clone that was under way](bug-recovery-waits-for-a-clone-for-ever.md) | Fixed |
| [An expired backup was restored without a word](bug-ops5-expired-backup-is-restored-without-a-word.md) | Fixed |
| [A sent snapshot was recorded as another shot's](bug-lib5-sent-snapshot-gets-another-shots-origin.md) | Fixed |
| [`sync` failed where a directory took the place of an unfinished file](bug-lib5-sync-fails-where-an-unfinished-file-changes-type.md) | Fixed |
| [A valid rename gives EINVAL after another mount has moved a directory above the working one](bug-check5-rename-gives-einval-after-a-remote-move.md) | Open |
| [After a code has narrowed, `status` never calls its dead stores replaced](bug-check5-dead-stores-are-never-called-replaced.md) | Open |
| [Sound mounts were fenced when the metas' hung disks came back](bug-check5-hung-meta-disks-fence-sound-mounts.md) | Fixed |
| [A mended frame hides half a take](bug-mended-frame-hides-half-a-take.md) | Open |
| [Metas' disks that hang for just under 5 s at a time get a sound mount fenced](bug-fix13-crawling-meta-disks-fence-sound-mounts.md) | Open |

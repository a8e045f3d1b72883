# Reading the changes for speed

A second reader (a model) who had not written them read the changes since b948df68, each before its merge, and tried to break them. The runs had four cores of a crowded machine with Linux 6.18.

## Found

| What | State |
|---|---|
| A strict task passed without a program, on a mount that cannot see calls | [Fixed](fixed/bug-take-is-safe-without-a-refused-program.md) |
| `accept-recovery` did not count a forgotten stripe whose first verdict was "staged" | Fixed in 83fbf7e4 |
| In the Python module, a timeout of 0 waited for ever | Fixed in 593c1506 |

## Missed

The reader accepted that a deleted snapshot's listings stayed readable for 5 s, since they were its own. That weakened N12, and a test of `realmfs pin` then failed on the same change. The reader had not run that test. [The listings now end at once](listing-blobs.md).

None of the runs below met the page of names that mixed two states, which the simulation found.

## What was run

Most changes were tried with read leases and without. No run gave a wrong answer, but for the doubtful one below.

| Load | What it demands |
|---|---|
| Random changes on three mounts, as root and as a user, with ACLs, snapshots and pins | Each is probed at once, mostly on another mount, and must equal a local file system. |
| Threads that take turns to write, beside another mount's snapshots | Each snapshot is a prefix, and each write is whole. |
| 20 processes that exclude each other by `rename`, `O_EXCL`, `mkdir` and `link` | One is inside at a time, and reads the counter that the last has saved. |
| Remote changes of mode and owner, while nine threads pass through the same directories | No [lent attributes](lending-attributes.md) are old, also by `..` from a working directory that was moved. |
| Rollbacks of up to 3,600 files beside readers, with paused metas, and on 16 shards | No old answer follows a new one. |
| Nine things that can happen to a task's live directory | The task fails unless the directory is in its place. |
| A recorder with a judge of its own, under faults of metas, stores and mounts, and remounts | Every promise that it checks. One run of five failed only because it expected the old exit status of a refused purge. |
| pjdfstest, fsx and fsstress, on b948df68 and af1bc202 | 8,798 tests passed both times. So did fsx beside snapshots and kills, and `fsck`. |

The first six loads were not tried against a planted bug, so their sharpness is not known.

Three answers beside rollbacks belonged to neither state. Each call spanned the rollback's end. One reached a directory by its old name and saw its new count of links, as a path beside a rename may.

**The other two listed a directory as empty that never was.** It had been opened, and the rollback removed it before the first read. That repeats every time, also on bd3f0ca6: open a directory, roll its parent back to
a snapshot without it, and list it. A listing that has begun gets ESTALE instead. A removed directory is empty on any file system, but there it was empty before it went. So S35 is doubtful here,
and a copier that deletes what its source lacks could be misled. ESTALE for a directory that a rollback has removed would end it. That has not been tried.

## Leads

- A search's reader (`records/catalog.go`) lacks five of the tables that a shard keeps in memory. No search uses them yet, and one that did would find them empty.
- `realmfs who`, and a take's look at its frames, can call a file missing in the instant in which a rename replaces it. This is by reading.
- The rest between a store's routine reviews also counts the pages of its repairs, so it can reach two days after a large one.

Not tried: a real old kernel, a remount beside many callers, credentials with subtrees, and how evenly light writers fill many stores.

# A quicker purge

**The problem.** `snapshot purge` removed 244 files a second, so a show of ten million took half a day. The target is 5,000, as safely, and without slowing saves.
For each file it made a `stat` in the survey, another before the removal, and an `unlink`, one after the other. That is one commit and several renewals.

**The limit.** A shard applies a removal in about 50 µs, so one shard can take some 20,000 a second if they come in batches. That is an estimate from the cost of a create.

| Option | Verdict |
|---|---|
| Many threads that unlink | The kernel holds a directory's lock for the whole call, so one directory stays at 350 a second. Each file still costs its trips through the kernel. Not built. |
| The servers remove the tree | They know nothing of a user's groups or of a read-only bind, and the survey would have to travel. Not built. |
| **The mount removes a page of names, if they are still as listed** | Kept (`mount/control_remove.go`). |

The survey and the checks use the mount's listing, which has each file's inode, size and mtime. Up to nine directories are in hand at once. Snapshots still go one directory at a time, after all files.

**Why it is as safe.** The new operation is only a short cut. The mount lists the page again, checks the caller's right to the directory, and leaves all that is unusual to the old way:
a sticky directory, a task's call, a file that is being written. The command unlinks the first file of each directory itself, so the kernel judges it too, and it keeps possible mount points from the short cut.
Holds are looked for after each page, where it was after 256 files. As before, a file is compared and then removed in two steps. They are now a page's commit apart, and were a single one's.

At first a page went the old way if any of its names was that of a mount point. Mounts are often called `0` or `1`, and so are files, and a test of such a tree ran at a quarter of the speed. Now only that name does.

**Giving way.** Only one page is under way at a time, whatever the number of directories. A slower cluster therefore gets fewer.

## Figures

The whole cluster had four cores of a machine with a load of 70. Each is one run, of the whole command, with empty files.

| Directories, files | Files a second |
|---|--:|
| Before: 16, 1,600 | 283 |
| 1, 20,000 | 5,128 |
| 200, 20,000 | 5,379 |
| 500, 5,000 | 1,107 |

On a quiet machine with 32 cores, in three alternating runs:

| Directories, files | Files a second |
|---|--:|
| Before: 16, 800 | 261, 262, 265 |
| 1, 30,000 | 5,050, 4,617, 4,718 |
| 300, 30,000 | 5,259, 4,820, 4,927 |
| 300, 3,000 | 1,058, 862, 944 |

So **the medians miss the target by 2 to 6%**. More cores gain nothing, which points to the one page at a time. Two at a time were not tried.

A tree of small directories is bound by those: each takes three listings of its snapshots, one ordinary unlink, and an `rmdir` through the timeline.

| Saves of 64 KiB by rename, beside a purge of 30,000 files: p50, p99 in ms | Before it | During | After |
|---|--:|--:|--:|
| On another mount | 11, 43 | 12, 46 | 12, 56 |
| On the same mount | 11, 28 | 17, 45 | 12, 27 |

# A file that another mount was saving again was read with zeros that it never had

**State** Open. It was filed as a limit, but a wait or an error may end it.

**Known issue** Wrong answer, by a race: `sendfile` or `splice` of a growing file's last page can copy zeros that the file never had.

**Seen** With no fault, up to 380 KB of zeros in 0.3% to 3% of a crowd's readings.

**Cause** The mount answered a read for the page cache short. The kernel fills the rest with zeros, and takes the end for its new size,
but not if any other answer or notification has crossed the request.

**Fix** One design for this and the other bugs of reads and mappings, stated at the top of `internal/mount/pages.go`. Live files are read past the
kernel's cache, and their attributes last for no time. That settles `read` from Linux 6.6 on.

The cache still serves mappings, `sendfile`, `splice`, `O_RDWR|O_SYNC`, readers of a file whose writable mapping is in use, and all reads before 6.6, where
a direct handle cannot be mapped. For those there are two rules.

*No page is answered short until the kernel's size is known to be no greater* (`shortread.go`). No message of FUSE tells or lowers that size, so the mount becomes its own caller (`gauge.go`). It looks up a
secret name and answers with the file's node. `statx` with `AT_STATX_DONT_SYNC` on that descriptor shows the kernel's size, and a second lookup lowers it. That needs no procfs and no privilege.
It replaced the guesses at whether a short answer would be taken, and the page that was given on suspicion after 250 ms.

*The size is not raised while a thread may still be acting on a smaller one* (`cuts.go`). `fuse_change_attributes` sets the size, drops its lock, and then calls `truncate_pagecache`, which clears the
rest of the last page in place. If the file has grown again by then, a whole crowd finds those zeros. A read that brings newer bytes voids such an answer first.

| Tried | Result |
|---|---|
| Taking two equal answers in a row as accepted | Still 450 KB of zeros: in a crowd both are discarded. Only one thread's successive requests prove anything. |
| Telling a smaller size with the old pages in place | The kernel clears the rest of the last page while a pipe still refers to it. |
| Trusting a short answer that nothing seems to have crossed | Zeros in 2 of 3 runs of 20 s, with 24 readers by `sendfile` on six busy cores: 14 readings of 19,000. |
| The first rule alone | Still 13 readings of 4,200 in such a run, all at one moment. A file that only grew had none in 11,600, which pointed to the late clearing. |
| Both rules | No zeros and no errors in 9 such runs, with 48,000 readings. |

**What no fix can reach.** `filemap_splice_read` and `filemap_read` take a page, and then read the size, with no lock and no request between. A page at the end has zeros beyond it. If the thread is
preempted just there, and the file grows meanwhile, it gives those out. Dropping the page does not wait for its holders, and the true bytes cannot be put in first, since `fuse_notify_store` raises the size
before it copies. The only other ways are never to raise the size of an open file, which gives a mapping SIGBUS inside it, or to refuse every last page. `fuse_splice_read` uses the pages even for a direct handle.
A patch that makes it copy instead has been posted, and would end all this for `sendfile`.

**The guess of 250 ms stays, and is no fix.** A thread that has an answer and makes no further request is taken to have acted on it after that long. Of the writes on the same mount, only an append that a truncation has overtaken waits for a cut.
The guess stands in for three things that the kernel does not report:

- *A caller has cleared the pages for a smaller size.* The mount can take that over: void every ordinary answer that changes the size of a file with pages, and lower it by its own lookup, whose end it sees. That was built and run
  beside the present code, four times for 25 s each. With 12 readers beside saves, neither had zeros (11,080 and 12,716 readings). With an appender too, it had them in 2 of 330 readings against 2 of 2,870,
  and made a third of the appends. Nor would it end the guess, since the kernel takes the size from a truncation's answer whatever has crossed. It was not kept.
- *A writer has raised the size.* Waiting for proof [can deadlock](fixed/bug-mount-write-uncovers-false-zeros.md), since the writer may be waiting for the very page.
- *A reader has looked at the size.* That is the race above, which also comes with a page that the kernel already has, and then with no request at all.

Procfs cannot replace the clock. It says only "running" of a thread that is preempted in the kernel and of one that computes for an hour. So the guess narrows a race that a shorter hold-up, in a thread unknown to the mount, loses anyway.

The mount answers `copy_file_range` itself (`copy.go`), which takes `cp` off the cache, unless the target is mapped, has `O_SYNC`, or [has bytes in the pages that the copy touches](fixed/bug-mount-copy-loses-mapped-stores.md).

**Test** `TestRacesWithTheKernelsCache` ("a file that is saved again has no zeros") in `internal/lab/e2e/mounts/races_test.go`. It fails without direct reads. Its case "and beside writes" ends with a `sendfile`, which has
3,996 zeros without the first rule. `internal/mount/length_test.go` has both rules. The reproducer says "right". `TestPaddingIsDroppedBeforeTheSizeRises` and its neighbours pin the mount's part.

**Cost** In a trial of direct reads alone, a warm render task went from 760 to 920 ms, a cached 4 KiB read from 1.5 to 75 µs, and large reads from 4.6 to 1.9 GB/s.
Each `mmap` of a live file, and so each start of a program, drops that file's pages. The last page of a file that has shrunk takes a few lookups more, and a write to the file, or word of its growing
again, can then wait 250 ms. A mount that cannot reach its own directory, as after `umount -l`, goes by an estimate of the kernel's size, and gives a last page regardless, so zeros and ESTALE are likelier there.
Direct reads also bring [one new bug](limits/bug-mount-asynchronous-read-ends-early.md) and [widen another](bug-mount-read-into-mapping-lost.md). Both are far rarer than this one, which was worse.

**What is left** If a thread is preempted at one spot in the kernel while `sendfile` or `splice` takes the last page of a file, and the file grows meanwhile, the copy can get zeros up to the end of that page. So can a `read` before Linux 6.6, or of a file that is mapped for writing on that machine. Publish by renaming.

**Attack** A second reader read the fix and reran the reproducer, which says "right". Crowds with `copy_file_range` had no zeros in three runs, once the mount answered it ("a copy goes past the kernel's pages" in `TestReadsOfChangingFiles` fails without that).
Crowds with `sendfile` still got up to 3,104 zeros in the middle of a file, in 5 of 42 runs at a load near 170. Dating a short page by the attributes after its read, and voiding a `stat`
that a truncation had overtaken, did not lower that, and were taken out again.
A third reader ran the crowd with plain reads of a file that was mapped for writing, which are cached. Six runs at a load above 180 had no zeros, which is too few to rule them out.
All that was before the two rules above. A fourth reader found that [a write on the reader's own mount broke both](fixed/bug-mount-write-uncovers-false-zeros.md), and that the mount's own lookup
[needed the guard on every kernel](limits/bug-mount-callers-hang-without-the-guard.md). Crowds with `sendfile` beside saves and `mkdir`, `link` or writes in place had no zeros and no errors, on root's mount and on a user's.
The tests of a shrunk file pass on Linux 6.1. By the code, a secret name gives nothing to one who could not trace the mount.

**Since then** [Package pagecache](page-cache.md) has replaced the files named above, and the guess of 250 ms. A mount that cannot reach itself gives ESTALE until a `stat` or an open, and then trusts the size. What is left is the reader that is preempted between taking the last page and looking at the size. It has not shown in 158,000 readings.

**Why the rest is a limit** The reader takes the page and reads the size with no request between, and FUSE cannot put bytes into a page before it raises the size. Only a change to the kernel can end that.

**Programs are read directly again** With [the kernel's cache](kernel-cache.md), a file that began like a program got cached handles on any mount with leases, and so had this race without anybody having asked for it.
Now only the handle that `execve` opens is cached, and no `read` can use that. The loader's open of a library looks like any other, so each start drops a live library's pages again, as in the last release.
`TestAProgramIsReadPastTheKernelsPages` fails without this.

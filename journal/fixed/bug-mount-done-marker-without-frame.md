# After a fence, a snapshot had the done marker without its frame, and no program saw an error

**State** Fixed.

**Seen** A node was paused for 38 s during `render >frame && touch done`. The job's status was 0, and the snapshot had `done` beside an empty `frame`.

**Cause** The release of a handle counted as the report of its loss. At an exit the kernel throws the error of that close away.

**Fix** A release reports nothing (`File.Release`). The mount stays stuck, `realmfs clients` names the file, and a reset frees it. Two cases are spared the reset:

- The process that last wrote, which is no shell, received EIO from `close`, and let go of no duplicate after that. The mount reads `/proc/PID/syscall` to tell `close` from an exit,
  an exec or a `dup2` (`internal/mount/fenced.go`). "Any living caller" would not do: a shell closes spare duplicates without looking, and ends a redirection with `dup2`.
  A program that ignores the error of its own last `close` is like one that does so on a local disk.
- The file has no name, and its last handle has gone. Nobody can miss its bytes.

A writer that was killed, or exited with a failure, is not spared: `timeout 60 sim >cache; touch done` is ordinary.

Stores through a mapping had the same hole, since their loss shows only at the write-back. A write-back that is refused because of a fence now makes the mount stuck too, even in a later session.
The kernel is told that it succeeded, or it would fail the next `msync` or `close` by itself, and the mount could not see that a program has heard. The client fails those calls.

**Test** `TestAnErrorThatNoProgramReceivesReportsNoLoss` in `internal/lab/e2e/mounts/fence_test.go`; `TestALossThatIsReleasedUnheardNeedsAReset` and its neighbours in `client/holdups_test.go`. The first two fail when a release counts again. The original reproducer failed before, and passes now.

**Cost** Availability: a fence that costs a program's unconfirmed writes, even to its log, leaves the mount refusing changes until a reset if that program exits or is killed without another call on the file. A mount that may not read its callers' `/proc/PID/syscall` (in a container, or an ordinary user's under Yama) needs the reset after a failed `close` too. An exec by a fenced writer waits 5 s for each such file. Each open for writing reads one file in procfs; that was not measured. Wire 4.

**Attack** A second reader reran the reproducer, which passes, and broke the fix in five ways. Each has been fixed, with a test that was seen to fail first:
[a shell's own close](bug-mount-shells-close-counts-as-a-report.md), [a later process's close](bug-mount-later-process-passes-for-the-writer.md) (and the converse, for a thread that has ended),
[two processes that map one file](bug-mount-lost-store-is-reported-to-the-wrong-process.md) (and one that maps it twice), [a reader's fsync](bug-mount-readers-fsync-confirms-a-refused-store.md),
and, by reading alone, [a splice](bug-leads-short-write-counts-as-a-report.md). On Linux 7.3 the test of an exec takes 2 s in all, so the wait of 5 s did not show there.

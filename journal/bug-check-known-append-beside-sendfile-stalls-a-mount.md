# On old kernels' paths, `sendfile` of a log beside `RWF_APPEND` stalls the mount's other saves

**State** Open.

**Known issue** Hang or false error, by an unusual program: Before Linux 6.6, `sendfile` of a log beside `RWF_APPEND` stalls the mount's other saves.

What follows is its finder's report. Its lines of code are those of the commit at which it was found.

This is [the stalled append](bug-stalled-append-holds-up-other-files.md) with a wider trigger, and a test for it. Nothing is mapped.

- **Harm:** hang. A save in another directory took 7 to 15 s, and 18 s under `breadth`. The copy and the appends took up to 21 s.
- **Promise:** Y2 and Y9.
- **Needs:** plain use by an unusual program, with no fault, and `REALMFS_TEST_OLD_KERNEL=1`. Two mounts append through `O_RDWR` with `RWF_APPEND`, and one of them copies the file with `sendfile`.
- **Showed:** in 3 of 3 runs at ebf2288e. It did not with `CONTROL=1`, which uses `O_APPEND` (0 of 1, saves of 0.2 s), nor with `OLD=`, on the new kernels' paths (0 of 1).

**Cause.** Not traced to its end. The mount's log has a fill of the page cache (`internal/mount/pagecache/fill.go:163`) and a rise of the size (`rise.go:82`) both inside the kernel, and an open behind them.
That fits the journal's account of that: the append has the inode's lock, and other changes wait for that file's pages in `internal/mount/held_back.go`.

**Proposed fix.** Let no change of another file wait for an inode that has no writable mapping.

**Test** `internal/lab/e2e/reproducers/testdata/check-known-append-beside-sendfile-stalls-a-mount`, which is expected to fail.

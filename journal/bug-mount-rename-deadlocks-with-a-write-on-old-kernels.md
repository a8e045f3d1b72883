# On the paths of older kernels, a rename and a write wait for each other for ever

**State** Open.

**Known issue** Hang or false error, by plain use: Before Linux 6.6, a rename and a write can wait for each other, and hang all changes of their mount.

What follows is its finder's report. Its lines of code are those of the commit at which it was found.

Found by an independent tester (a model), at ebf2288e, with `REALMFS_TEST_OLD_KERNEL=1` on Linux 7.3.

**Harm** Hang. The cluster is healthy, and one mount is enough. The write and the rename never return, and every other change on that mount waits behind them, in any directory.
So does a snapshot from that mount. One such hang lasted 9 minutes, until the writer was killed. The log says only that a request has waited for over 5 s.

**Promise** Y2 (no call takes 5 s), Y9 and B6. It is not [the stalled append](bug-stalled-append-holds-up-other-files.md), which needs `RWF_APPEND` and ends by itself. It may be the stall that its file calls unexplained.

**Needs** Plain use. A file is renamed over another that is being written, while it has a page that is dirty, locked or being written back.
`run` maps it. The first hang came from plain calls on two mounts, with no mapping.

**Runs** 2 of 2, in the fourth and fifth rounds. With `CONTROL=1` (a rename to a free name) 60 rounds returned, and so did 60 without the variable.
**No true old kernel was run.** Every kernel before 6.16 takes this path. From memory, their probe takes the lock only while a copy of a page is being written back, so it should be rarer there.

**Cause** A cycle of three:

1. The kernel's rename locks both files, in the order of their addresses. It has the new file's lock, and waits for the old one's. It has sent no request yet.
2. The write has the old file's lock, and waits for the mount's mapped writes (`internal/mount/mappings.go:89`), and so for the new file's `syncAll`.
3. That waits for a probe (`internal/mount/held_back.go:56-76`), whose direct read needs the new file's lock. `holdsNothingBack` knows only of holders that have sent a request.

**Fix** Give that wait an exit that needs no lock. For example, once the probes have stalled, ask procfs whether the lock's holder is a rename, which holds no write-back back.
Or give a rename a stand-in for a file that is open for writing, so that it locks no node that writers use.

**Test** `internal/lab/e2e/reproducers/testdata/mount-rename-deadlocks-with-a-write-on-old-kernels`, which is expected to fail.

# Finding the end of a write

**Problem** FUSE does not mark the last piece of a `write`, and a snapshot must hold all of the call or none. The mount [read two files in procfs at each write](bug-mount-write-cut-in-half.md).
That made small writes several times slower, and did not work in a pid namespace of the mount's own. There, 146 of 186 snapshots held part of a `writev` of 1,000 scan lines, with no fault.

**Decision** The kernel keeps the inode locked for a whole call. So the mount treats consecutive pieces as one run, and looks for a call's end only when a commit needs one (`internal/mount/runs.go`, `marker.go`).
It then removes a made-up extended attribute through [a descriptor of its own](private-copy.md). That request, the marker, needs the same lock. The same test now gives 0 of 97.

A marker cannot say "still under way", and a stalled write must hold up no other file. For that, the log must know where in the run the present call began:

- The kernel raises its size of a file as a call ends. If the run lengthens the file, `statx` with `AT_STATX_DONT_SYNC` gives that place, for any caller. A `stat` in the middle of a call spoils this, so the mount notes each size that it tells.
- Otherwise `/proc/PID/syscall` and `fdinfo` give the call's offset. They are read only while a marker waits. A later call can go back to the same offset, so the mount believes this only
  while it holds one of the call's pieces, or after 50 ms of silence, and only if the call has enough buffers to explain the short pieces since that offset.

**What a save pays** A close by the thread that wrote ends the run, so an ordinary save sends no marker. In a container the mount cannot tell threads apart, and each close takes one: two lookups and the marker.
The file's bytes go to the stores meanwhile (`stageAhead`), so the commit waits for the longer of the two and not for their sum. The same holds for a save beside another file's open run.

| Option | Why not |
|---|---|
| `fchownat(fd, "", -1, -1)` as the marker | By the kernel's code it first asks for `security.capability`. And the mount could know the request only by its thread. |
| A marker after every write | Three more requests for each call. |
| The marker alone | A stalled write holds up every commit. And by the kernel's code, a writer in a tight loop can take the lock again for 4 ms before a waiter gets it. |
| Taking every FLUSH for a marker | A forked child closes its copy in the middle of a write, and newer kernels take no lock for that. |
| inotify, which reports each call's end | The watch must exist before the first piece, which costs each save two lookups. The event comes after the lock has gone, so it can fall into another thread's call. |

**A wrong guess** Runs looked like a change to the mount alone. But the client treats the rest of a begun write kindly: it does not yield to saves, and it may use space that new writes may not.
A run of small writes would have kept those rights until the next commit. So those two places ask for the run's end too.

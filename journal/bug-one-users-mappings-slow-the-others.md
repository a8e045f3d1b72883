# One user's mappings slow every change on the mount

**State** Open.

**Known issue** Hang or false error: A user who maps hundreds of files for writing slows every change on that mount.

**Found by** Reading (a model), and [then measured](weaknesses-and-promises.md#measured).

**Seen** With 500 files mapped for writing, root's `mkdir` on that mount took 380 ms instead of 4.

**Cause** A change must not overtake earlier mapped writes (S60), so it first looks at every file that is mapped for writing.

**Fix** None has been tried.

**Test** The reproducer of this name in `internal/lab/e2e/reproducers`. It needs mappings that have been written once: 300 took a `mkdir` from 8 to 220 ms.

# With a hung cache disk, `remount` stops the mount and gets it fenced

**State** Fixed.

**Found by** An independent tester of pinned tasks and remounts (a model). Line numbers are those of ced2b657.

A mount serves on while the disk of its `--cache-dir` hangs. `realmfs remount` then neither refuses nor finishes. Every call waits for as long as the disk hangs, and no heartbeat is sent. After 30 s the mount is fenced: another mount takes a render's lock, and the render gets EIO.

**Kind** Hang.

**Promise** O33 (no error or fence, calls wait under 1 s, or the old program serves on) and O10.

**Needs** `--cache-dir` on a disk that hangs, here by `fsfreeze`, and one remount.

**Seen** 3 of 3: "Calls waited for 43.01 s", until the thaw. The control (the same disk, no remount) is right.

**Cause** Two, each seen in the threads' stacks:

1. The exec (internal/mount/remount.go:117) waits in the kernel for all other threads to end. A writer of the disk cache cannot. Nothing checks for those before the exec.
2. With no write under way, the new program waits in `diskcache.Open` (client/internal/diskcache/cache.go:118) before it serves. The rehearsal leaves the cache out (internal/cli/remount.go:98).

**Fix** All of the cache's work on its disk passes a gate, which a remount must close. If a call stays under way, the remount is refused. The new program waits half a second for the cache to open, and then serves without it until it has.

**Test** `TestARemountWaitsForNoHungCacheDisk`. The reproducer says "right".

**Cost** A remount waits for the cache's present calls.

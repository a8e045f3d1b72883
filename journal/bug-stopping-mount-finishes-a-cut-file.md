# A file that a stopping mount cuts off counts as finished

**State** Fixed.

**Found by** A developer (a model), while fixing [the opposite error](bug-stopping-mount-overtakes-its-last-release.md).

**Seen** A program wrote half a cache and synced it. The mount got SIGTERM, and waited for paused stores to take another file. The program's next write failed, and it closed the cache.
`snapshot frames` found nothing wrong with that half. ced2b657 does the same.

**Cause** A client that is closing refuses writes, but still took a file's mark back at its release. It did so too if it had refused to record a writer's death.

**Fix** The files that are being written when `Client.Close` begins keep their marks, so the session's end abandons them (`leaveUnfinishedLocked`).

**Cost** A whole file that is closed during a mount's last 5 s stays unfinished too. Before, that depended on how long other files took.

**Test** `TestAFileThatAStoppingClientCutsOffStaysUnfinished` and `TestAFileWhoseWriterDiesAsItsClientStopsStaysUnfinished` in client. Both fail without the fix. The case above was repeated on real processes, before and after.

# A file that a stopping mount cuts off counts as finished

**State** Fixed.

**Found by** A developer (a model), while fixing [the opposite error](bug-stopping-mount-overtakes-its-last-release.md).

**Seen** A program wrote half a cache and synced it. The mount got SIGTERM, and waited for paused stores to take another file. The program's next write failed, and it closed the cache.
`snapshot frames` found nothing wrong with that half. ced2b657 does the same.

**Cause** A client that is closing refuses writes, but still took a file's mark back at its release. It did so too if it had refused to record a writer's death.

**Fix** The files that are being written when `Client.Close` begins keep their marks, so the session's end abandons them (`leaveUnfinishedLocked`).

That was not enough. The mount fails the writes that wait before it closes its client, and the release of a blocked `dd` came in between in 2 of 22 runs, or 4 of 4 with a sleep there.
So the mount ignores releases from before it fails any write (`beginStopping`). Then all 50 runs were right, and all 10 with the sleep.

A whole file was then left unfinished in 1 of 75 runs in which SIGTERM followed its `close` at once, on busy cores. That race with the RELEASE is [older](../limits/bug-mount-unmount-leaves-closed-file-unfinished.md),
and had grown a little. So the mount first serves on until nothing is open, for 250 ms at most. A release that takes longer still gives that false alarm.

**Cost** A mount with open files takes 250 ms longer to stop. A whole file that is closed after that stays unfinished too. Before, that depended on how long other files took.

**Test** `TestAFileThatAStoppingClientCutsOffStaysUnfinished` and `TestAFileWhoseWriterDiesAsItsClientStopsStaysUnfinished` in client, and `TestAStoppingMountFinishesAFileOnlyBeforeItFailsWrites` in internal/mount. Each fails without the fix. The case above was repeated on real processes, before and after.

**Its testers** (models) found the gap before the client closes, and then a new one in 8 of 8 stops. The mount was detached before its wait, so a writer whose input had gone closed half a cache, which counted as finished.
It now detaches afterwards (`TestAStoppingMountLeavesUnfinishedWhatItsDetachCutsOff`).

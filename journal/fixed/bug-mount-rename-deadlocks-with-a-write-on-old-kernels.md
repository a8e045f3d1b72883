# On the paths of older kernels, a rename and a write wait for each other for ever

**State** Fixed.

**Found by** An independent tester of the mount (a model), at ebf2288e, with `REALMFS_TEST_OLD_KERNEL=1`. No true old kernel was run, then or for the fix.

**Seen** A mapped file was renamed over one that was being written. Neither call returned, nor did any later change on that mount.

**Cause** The kernel's rename had one file's lock, and waited for the other's. The write had that one, and waited for the mount's mapped writes. Before Linux 6.16 those wait for a probe, which needed the first lock.

**Fix** On such a kernel, a rename's target gets a stand-in if both files are open for writing on this mount. The rename then waits for no lock while it has the source's.
A stand-in for the source would also do, but `/proc` would call each file deleted that is renamed before its close.

**Cost** On those kernels, inotify does not tell of the end of such a target. A file that is first opened after the rename's lookups is not covered.

**Test** `TestOnAnOldKernelAMappedFileReplacesOneThatIsBeingWritten`, which hangs without the fix.

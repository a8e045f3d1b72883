# While a rename waits for the servers, `..` in a moved directory fails with ESTALE

**State** Fixed.

**Kind** Wrong answers.

**Breaks** S18.

**Seen** In `realmfs torture --wide` (seed 940010, at fd6abf4), on root's mount: opening `../notes` gave ESTALE after 4 s, while a meta and a store were faulted. Calls are to wait then, and not fail.

**Cause** It came with [the fix of the old parent](bug-mount-dotdot-acts-in-old-parent.md), which was worse. The kernel moves a dentry only if it gets the mount's lock on renames at once. Any rename between two directories holds that lock for as long as it
waits for the servers. `statInPlace` gives up after `maxGuides` tries, which take about 2 s, and the kernel asks only twice.
A change in the new parent that waits for the servers did the same, since the shell then waits for that directory's lock, and was taken for stuck.

**Fix** The mount counts the lookups and changes that have waited for 0.5 s, since the kernel may hold those locks for them. While there is one, a failed move does not count, and the caller waits.
To count every rename that is under way, as first proposed, would keep a caller waiting for ever on a mount that is only busy.

**Test** `TestTheParentOfAMovedDirectoryIsWaitedForDuringAnOutage` in `internal/lab/e2e/mounts/moved_test.go`. Its cases all failed without the fix. The run of `torture` was not repeated.
The save that waits is another process's. While it was the test's own, programs that other tests started waited to close their copies of the file, and `TestPageCache` failed.

**Cost** If the move cannot be made for another reason, its ESTALE comes only once no such request is stalled. A caller whose paths are not known, as on a user's mount, waits too, though it may not climb.

**Attack** A second reader saw both cases fail without the fix, and broke it. The kernel also keeps a directory locked while it changes its attributes and during its `fsync`, and neither was counted.
With the stores paused, a `chmod` of the new parent and an `fsync` of the old one each gave the same ESTALE. They are counted now (`begin` in `internal/mount/request.go`), and are two more cases of the test, which failed first.
By reading, no counted request waits for a move, so none waits for itself. Two stalls are still not counted, and neither was tried: a rename's check of a directory's mode after it has taken the lock, and a listing with a change queued behind it in the kernel.
A third reader read the counting of `chmod` and `fsync`, ran nothing, and found no fault. The flag is set before the request can first wait, and `SetAttr` never calls `statInPlace`, so it does not wait for itself.

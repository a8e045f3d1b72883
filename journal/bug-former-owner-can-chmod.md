# After a `chown` on one mount, another let the former owner change the mode, and refused the new one

**State** Partly fixed.

**Seen** Every time, if the other mount had looked at the file before. [The refused work](refused-work.md) found it, by comparing several users' calls with a local disk.

**Cause** A lookup that finds new attributes invalidates the kernel's first, and the kernel then discards the lookup's answer. It asks again before most checks, but `chmod` and `chown` use the owner that it has.

**Fix** A file that is not open gets a new node when its owner has changed. A directory or an open file gets the answer without the invalidation (`internal/mount/owner.go`).
The kernel still discards that answer if another one crosses it, and this one call is then judged by the old owner. Not tried: the mount could check the owner itself, but FUSE does not tell it whether a caller has `CAP_FOWNER`.

**Test** The last case of `internal/e2e/mounts/testdata/users.sh`, in `TestMounts`, failed without the fix. `TestReproducers` runs `internal/e2e/reproducers/testdata/former-owner-can-chmod/run`, which
showed the remaining race in two runs of two. It is expected to fail.

**Cost** The kernel's cached pages of a closed file go when its owner changes.

**Known issue** Just after a `chown` on one mount, the former owner of a directory or an open file can still change its mode on another, if other programs there are looking at it. Check the mode after giving such a thing away.

**Attack** A second reader only read the change and its test, and found no further bug.

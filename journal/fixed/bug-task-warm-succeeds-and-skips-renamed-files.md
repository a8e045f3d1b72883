# `warm` exited with 0 and left out files whose directory was renamed

**State** Fixed.

**Found by** An independent tester of pinned tasks and remounts (a model). Line numbers are those of ced2b657.

While `realmfs warm assets` runs, another mount renames `assets/incoming` to `assets/v2`. All 600 files are below `assets` the whole time. `warm` says "Warmed 128 files", names no failure, and exits with 0. The rented nodes then start on a cold cache. Renaming `assets` itself does the same.

**Kind** Other broken promise: false success.

**Promise** C4, docs/sites.md: "It exits with 0 only if every file reached their disks."

**Needs** Plain use: a rename during a run. The script pauses the cache for 1 s in place of a long link.

**Seen** 2 of 2. The control (the rename comes afterwards) is right.

**Cause** The walk and every piece go by absolute path, and `visit` (internal/mount/control/warm.go:97) takes each ENOENT for a removed file. By the code, deleting a snapshot that is being warmed, or renaming a directory above it, also ends in success.

**Fix** `warm` reads a directory from a pin, which no rename changes, and takes everything that it cannot find for a failure. Walking by descriptors would still miss a directory that moves into one that has been listed already.

**Test** `TestSiteCaches`.

**Cost** A pin for the length of the run. Other mounts below the directory are no longer entered.

# With a limited credential, the library refuses `MkdirAll` and `O_CREATE` of what exists

**State** Fixed.

**Found by** An independent tester of the clients (a model). Line numbers are those of ced2b657.


**Kind** false errors, of little harm.

**Promise** S47, and `FS.MkdirAll`: "unless they exist". `mkdir -p` and `flock FILE` work on a read-only mount.

**Needs** plain use. `MkdirAll` of a subtree's top gives EACCES, and of any directory under `--read-only` EROFS. There `O_RDONLY|O_CREATE`, as for a lock file, gives EROFS, but succeeds once the client has seen the name.

**Seen** 2 of 2, and once by hand. The control has no limits.

**Cause** client/fs.go:194 looks at the path only after EEXIST, and `Open` (client/file.go, by `mayExist`, line 130) likewise. `scope.allow` (internal/meta/shard/scope.go:197) refuses before that.

**Fix** `MkdirAll` and `Open` look the name up after such a refusal too.

**Test** `TestALimitedClientMayAskForWhatExists` in `internal/lab/hostile`, which failed without the fix.

**Cost** A lookup after each refusal.

# On a mount that is limited to a subtree, a snapshot loses a file for good

**State** Open.

**Kind** Wrong answer.

**Promise** A snapshot's contents never change, across renames too (P3). "A directory's own snapshots go wherever it goes" (docs/security.md).

**Needs** TLS, and a credential with `--subtree`. A shot is moved out of the subtree and back. In between, a program that is inside one of its snapshots asks for a name. That is rare.

**Seen** Every time. After the shot has come back, `.snap/review/2.exr` gives ENOENT on that mount, by its full path. Its neighbours are there, and so is the file on other mounts.
The kernel was told to keep that answer for a year.

**Cause** `Lookup` (internal/mount/lookup.go:34 to 47) treats ESTALE like ENOENT, and in a snapshot tells the kernel that the name is absent for ever.
But ESTALE is also how a shard hides what is outside the subtree at present (internal/shard/scope.go:23 and 92). (Line numbers are those of 34e1abb.)

**Fix** None yet: worse bugs came first. This is proposed, and not proved. Let the kernel keep an absence only if the shard has said that this name is absent. After ESTALE, answer with an error, which the kernel does not keep. With that, this reproducer passes.
The trap: `client.lookup` also passes on the ESTALE of a file on another shard (client/lookup.go:85), so decide by the error and not by the directory.

**Test** `TestReproducers`, which runs `internal/e2e/reproducers/testdata/reads-snapshot-loses-names-on-limited-mount/run`. It is expected to fail.

**Known issue** If a shot leaves a limited mount's subtree and returns, names in its snapshots can stay missing on that mount. Mount again.

# `snapshot diff` of a mistyped path says "No changes." and exits 0

**State** Fixed.

**Seen** `snapshot diff shot/rendr approved` said "No changes.", while `shot/render` had changed.

**Cause** PATH may be gone, and a name that is absent on both sides has no differences.

**Fix** When a diff of one name is empty, the command looks for the name on both sides, and fails unless it finds it. `Client.Diff` is unchanged: no
other caller takes a name from a person.

**Test** `TestMounts`, which runs `internal/lab/e2e/mounts/testdata/diff-of-a-typo.sh`. It fails without the fix, and the original reproducer passes.

**Cost** An empty diff of a file needs the right to search its directory in the snapshot.

**Attack** A second reader only read it, and found no fault. An error other than ENOENT on either side is passed on, so no doubt ends in "No changes."

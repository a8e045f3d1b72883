# A comp that misses a layer is safe if the kernel already knows those names to be absent

**State** Fixed.

**Seen** A plain `pin` of the same snapshot had looked for the frames first, so the task's lookups never reached the mount.

**Found by** An independent tester of the new verdict (a model).

**Cause** Only a take's own misses were kept out of the kernel's cache, which all of a user's views of a snapshot share.

**Fix** The kernel keeps no absence of a numbered name in a snapshot, whoever asks. See [recording what tasks read](../recording-what-tasks-read.md).

**Cost** One request to the mount for each such miss. No server is asked again.

**Test** `TestCases/reads`, in `internal/lab/e2e/takes`.

# Through a bind mount, a take's task reads its input live

**State** Fixed.

**Seen** A scene named its texture by a second bind. A publish in mid-job gave two looks in a safe take.

**Found by** An independent tester of render pipelines (a model).

**Cause** `pin` covered only the mount points in which a directory was named.

**Fix** A strict task gets a view at each further bind of those mounts, which refuses what is not named there. Binds of a single file or of a snapshot stay, and so do those of a task around it. See [One rule for strict tasks](../strict-tasks-by-one-rule.md).

**Cost** A script that relied on such a bind must name it, as an input or with `--live`. Each bind costs a task of its own at the mount, and a round trip at the end.

**Test** `TestCases/strict`, in `internal/lab/e2e/takes`.

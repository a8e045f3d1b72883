# In a user namespace, `sync` gave files to another group

**State** Fixed.

**Found by** An independent tester of the clients with restricted credentials (a model).

**Seen** A user's pinned task copied files of mode 0640 into another group's setgid directory. That group could read them, and `sync` exited with 0 (I4).

**Cause** All groups that the namespace does not map read as one number, so the two seemed equal.

**Fix** Where both files show that number, for owners too, `sync` asks their mounts for the true ones. Unless those agree, it names the group as not kept, narrows the mode, and exits with 1.

**Test** `sync-in-a-user-namespace.sh` in `internal/lab/e2e/mounts`.

**Cost** Two more calls for each such file. If one side is another file system, the group counts as lost even if it is the same.

**Its tester** found that the first fix narrowed a local copy that was already right, and refused 65534 where a container maps it. It also found the same mistake in ACLs, whose unmapped ids all read as -1.
All three are mended, and are in the test: the mounts vouch for ACLs too, and what may be right is reported but left alone.

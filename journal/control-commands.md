# What a user can do with a mount's control commands

Every operation of `internal/mount/control` was read for what an ordinary user of a shared mount can learn, change or use up. Nothing was run.

**Change.** No way was found to change anything without the right. Each change needs the proof of a writable mount, for that very directory, and checks the directory's latest mode or owner.
A user owns the made-up file of such a proof, but it has the node of a `.snap` or of a snapshot, so `chmod`, `truncate` and `link` refuse it. Proofs and the desk's folders are kept by user.

**Learn.** `exclusive`, a diff's progress and the list of snapshots [told too much](fixed/bug-control-commands-tell-too-much.md), which is fixed.
Quotas and frame ranges are inherited, so they show through a bind mount of a directory below. That breaks no promise: they govern that directory too, and no mode hides them.

**Use up.** A message has 16,000 bytes, and a user has 64 proofs and 64 folders. [The memory of diffs](fixed/bug-diffs-fill-a-mounts-memory.md) and [the schedules](fixed/bug-one-user-takes-all-schedules.md) are now shared out by user.
One user can still keep the credential's running rollbacks and long reads busy. That was left, since it breaks no promise: the others wait for work that ends by itself, and lose nothing.
security.md says that a client can slow others down.

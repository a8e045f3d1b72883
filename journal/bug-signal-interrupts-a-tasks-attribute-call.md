# A signal can interrupt a call that waits for a task's listener

**State** Open.

**Known issue** Hang or false error: In a user's pinned task, `getxattr`, `setxattr`, `getgroups`, some `chmod` and `chown`, and a `flock` that would not wait can give EINTR, on a local disk too, if a signal arrives just then whose handler lacks `SA_RESTART`.

**Found by** A developer (a model), while measuring [the listener](task-listener.md).

**Seen** 4 to 10 times in 20,000 calls from Python, under a timer of 100 Hz, and never without signals. It shows too rarely for a test.

**Cause** The kernel lets a signal end the wait until the listener has received the call, and before Linux 5.19 until it has answered.
Root's tasks have a listener only if a `--live` directory has a bind inside it, and then only for `flock`.

# The write log as a package

The client's one type had over 160 methods under one lock. The log's state was spread over the client, the session and the
inodes, and its rules could be tested only on a whole simulated cluster. One method, `restage`, gave up the lock in the middle of
taking in a commit's answer, and its caller did not show that.

`client/internal/writelog` now owns the open stretch, the queue, split writes, the backlog, staging jobs, commits in flight and the floor
of settled version numbers. It does no I/O, never waits and has no lock. It asks its host to start a job or a commit, and the host
reports the end. Its tests play the host, and take a few milliseconds. The client keeps what needs servers or other state:
leases, quotas, marks, pins and the inodes' records. The pause before restaging is now a visible step of `runCommit`.

We weighed three other forms, and built none of them:

- **A lock of the log's own.** A write must check its lease and enter the log in one step, and an answer must move the inode's record
  and the log in one step. Both would hold two locks, so nothing would be gained.
- **Returning work to do, as etcd's `Ready` does.** Every caller of the log would have to remember to collect it. Callbacks keep the
  order of events as it was, which mattered in a change that was meant to alter no behaviour.
- **Type parameters for inodes, handles and operations.** They would appear on every type of the package, to spare the client
  about ten type assertions.

One thing did change. The window of unstaged bytes belonged to the client, and now belongs to the session's log. So it starts afresh after a lost session.

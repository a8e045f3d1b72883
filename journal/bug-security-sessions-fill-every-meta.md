# 65 KiB of commits take 870 MiB on every meta node, and a render node may send twenty times as much

**State** Open.

**Kind** Crash (out of memory on all replicas at once), security.

**Promise** docs/security.md: a render node cannot "take the memory that servers need for other credentials"; one credential gets 512 MiB at most.

**Needs** A render credential that may write one directory, and the raw protocol.

**Seen** In every run 750 sessions, with one commit of about 90 bytes each, left about 870 MiB of live heap on each of the three metas, and 1.7 GiB resident. No call was in progress. The limit of 16,384 sessions would give 19 GiB live for each shard in the subtree. That was not run.

**Cause** A shard remembers each session's last answer, with whole inodes, in the replicated session record (internal/shard/commit.go:84, machine.go:283). Nine empty SetAttr steps on a file with 126 KiB of extended attributes make that 1.1 MiB. It stays until the session's next commit or its end, and is loaded again at a restart. Budgets count only calls in progress. (Line numbers are those of 34e1abb.)

**Fix** None yet: worse bugs came first. This is proposed, and not proved. Remember only what a repeat cannot work out again: the errno, the new inode's number, the conflict and the overtaken files. Fill in the inodes when answering. Or keep the answer on disk only, and read it for a repeat.
Lowering `maxOutcomeBytes` is not enough, since one inode can be 400 KiB. All that a session holds (answers, claims, pins, read leases and their recalls, write leases) needs a bound for each credential. See security-pins-fill-a-leader.

**Test** `TestSessionsHoldNoMoreThanABudget` in `internal/lab/hostile/attacks/sessions_test.go`. It is expected to fail.

**Known issue** A hostile client that may write can fill every meta's memory through its sessions. Revoke its credential.

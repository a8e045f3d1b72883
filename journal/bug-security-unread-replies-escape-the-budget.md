# Replies that a client does not read stay in a server's memory, outside its budget

**State** Open.

**Kind** Crash (out of memory), security.

**Promise** docs/security.md, Budgets: one address has 64 MiB for calls "and their replies", and 128 MiB for file data.

**Needs** A read-only credential that may read one file, and the raw protocol.

**Seen** In every run 1,500 requests of 78 bytes held about 1.5 GiB at one store. One address may have 8,000 such calls in the control lane. Meta nodes use the same code, and their replies have up to 8 MiB; that was not run.

**Cause** internal/wire/transport/server.go:188. If the account has no room for a reply, a small failure is sent in its place. But the real reply stays referenced until that has been sent, and the client can put that off by reading slowly. The client also chooses the lane, so a read is admitted for 8 KiB (budget.go:318). (Line numbers are those of 34e1abb.)

**Fix** None yet: worse bugs came first. This is proposed, and not proved. Let go of the reply as soon as its charge has failed. That made this reproducer pass. Sounder still, take the lane from the method, and reserve the largest reply before the handler runs.

**Test** `TestRepliesThatAreNotReadStayWithinTheBudget` in `internal/lab/hostile/attacks/unread_replies_test.go`. It is expected to fail.

**Known issue** A hostile reader can fill a server's memory with replies that it does not read. Revoke its credential.

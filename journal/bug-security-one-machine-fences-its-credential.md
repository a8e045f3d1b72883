# One machine with twenty addresses gets the machines that share its credential fenced

**State** Open.

**Kind** Security; loss of other machines' unconfirmed writes and locks.

**Promise** docs/security.md: a client cannot take the memory that servers need "for heartbeats", and "thousands of machines may share one credential". P5 fences only a client that cannot be reached.

**Needs** Root on one render node, so that it can add addresses on its subnet, and a credential that the farm shares. The reproducer uses addresses on loopback, and about 50 connections.

**Seen** In four runs of four the honest client was fenced as "silent for 30s", and its open frame gave EIO. Holding the memory with frames that are slow to end, instead, did so in one run of two.

**Cause** internal/wire/transport/budget.go:228 limits a credential as a whole, first come, first served. Sixteen addresses fill its 256 MiB for heartbeats, and eight its 512 MiB for calls, with small calls whose replies they do not read. Nothing limits how long a reply may wait. Every other address of that credential is then turned away. Revoking it locks out the farm too. (Line numbers are those of 34e1abb.)

**Fix** None yet: worse bugs came first. This is proposed, and not proved. Give each live session a small reserve for its heartbeat that no other account can take, or let each connection always have one small frame outside the pools. Close a connection whose replies have waited for some seconds, and when a share is full, take room from the account that holds most.
A smaller limit for each address is the trap, since addresses cost nothing. Also, a session whose heartbeats a server has turned away should not count as silent.

**Test** `TestOneMachineCannotFenceThoseThatShareItsCredential` in `internal/lab/hostile/attacks/shared_credential_test.go`. It is expected to fail.
For a while it passed without attacking: it sent one call number again and again, and a server now hangs up on that. With a number for each call, the honest client is fenced as before.

**Known issue** One hostile machine can get all that share its credential fenced. Give untrusted machines credentials of their own.

# A read-only client that repeats call numbers takes a server's memory outside every budget

**State** Fixed.

**Kind** Security (denial of service).

**Promise** docs/security.md: a render credential cannot "take the memory that servers need for other credentials, for heartbeats or for revoking it".

**Needs** Any credential, a hostile client, and one connection that stays open.

**Seen** Real processes with TLS. After a million empty calls (27 MiB) were over, the meta's live heap had grown by about 125 MiB. With distinct numbers it grew by 6. By the code there is no bound; no server was driven out of memory.

**Cause** `receiveCall` (internal/wire/transport/server.go:184) overwrites the cancel function of a running call that has the same number. That call's context then stays a child of the connection's until the connection ends. (Line numbers are those of 34e1abb.)

**Fix** A server hangs up on a caller that uses the number of a running call. A call keeps its number until its handler has ended, even once it is cancelled, so the end of one call cannot cancel another.
In the original reproducer the heap no longer grows.

**Test** `TestACallerThatRepeatsTheNumberOfARunningCallIsHungUpOn` in `internal/wire/transport/place_test.go`.

**Cost** None: no node of ours repeats a number on a connection.

**Attack** A second reader read it for other ways to keep a context or a bill: a cancellation before its call or after its end, a refused call, a reply that is dropped, and the hang-up itself. Each releases both.
A number is freed only after its reply has been sent, so a caller that reused one at once could be hung up on. None of ours does. The original reproducer was not run again.

# Replies that a client does not read stay in a server's memory, outside its budget

**State** Fixed.

**Kind** Crash (out of memory), security.

**Promise** docs/security.md, Budgets: one address has 64 MiB for calls "and their replies", and 128 MiB for file data.

**Needs** A read-only credential that may read one file, and the raw protocol.

**Seen** In every run 1,500 requests of 78 bytes held about 1.5 GiB at one store. One address may have 8,000 such calls in the control lane. Meta nodes use the same code, and their replies have up to 8 MiB; that was not run.

**Cause** internal/wire/transport/server.go:188. If the account has no room for a reply, a small failure is sent in its place. But the real reply stays referenced until that has been sent, and the client can put that off by reading slowly. The client also chooses the lane, so a read is admitted for 8 KiB (budget.go:318). (Line numbers are those of 34e1abb.)

**Fix** A reply for which there is no room is let go at once. Three smaller gaps of the same kind are closed too. Buffers are charged at their real size, which is a power of two.
A large request in the bulk lane no longer gets 256 KiB of reply for nothing. And a stalled connection no longer keeps 128 KiB for sealing a small frame.
The client still chooses the lane, but that only decides which of its two limits pays. Reserving the largest reply first would leave an address eight calls, so a reply is still built before it is charged.

**Test** `TestAReplyThatTheBudgetHasNoRoomForIsLetGo` in `internal/wire/transport/share_test.go` finds 200 MiB kept without the fix. With real processes, `TestRepliesThatAreNotReadStayWithinTheBudget`
in `internal/lab/hostile/attacks` (build tag `heavy`) held 1,550 MiB before, and 88 after. The original reproducer passes. The three smaller gaps have `TestABillCoversTheBuffersOfItsRequestAndItsReply` and `TestAStalledConnectionKeepsNoBufferForASmallFrame` in `bills_test.go`.

**Cost** File data whose size is not a power of two counts for up to twice its size.

**Attack** A second reader found no other reference to a refused reply, wrote the tests of the three smaller gaps, and saw them fail with each taken out.
That a reply is charged only once it is built led to [another bug](bug-full-share-answers-nobody.md).

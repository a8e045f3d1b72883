# Lists and diffs escaped a client's budget of time

**State** Fixed.

**Found by** developers (models), by reading, as what [an earlier fix](bug-lists-of-a-deep-tree-stop-commands.md) had left.

**Seen** On a real cluster with 256 snapshots at a depth of 2,000, one supervisor ran `snapshot list-all` in four loops. The meta used 1.4 processors, and another mount's median save went from 10 to 18 ms.
With the fix those were 0.2 processors and 10 ms. That was one run each, on four busy cores.

**Cause** Such a call paid a fixed price, though it can take seconds. Only the two turns of its credential bounded it.

**Fix** While others save, an account pays for the time that its long reads took, and waits without a turn until it has earned that (`internal/wire/transport/searches.go`). Cancelling a call gives nothing back.
They have a bucket of their own. In the ordinary one, a user's diff would hold up her mount's saves and its answers to recalls.

**Test** `TestLongReadsGetAnAccountsShareOfTimeWhileOthersSave`.

**Cost** With TLS, while others save, a machine's diffs and long lists get a quarter of a processor on each meta after their first second, where they could have two. Administrators are not slowed.

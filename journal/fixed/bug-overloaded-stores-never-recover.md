# An overload of hundreds of stores went on after its load had ended

**State** Fixed.

**Seen** During [the refused work](../refused-work.md), with 4,000 mounts and 608 stores on one-core machines. Five minutes after 50 s of too many large frames, commits had all but stopped.
In the simulation, a save never finishes if each of 40 stores takes 5 s to answer.

**Cause** A write that has no quorum after 0.4 s moves to another group, and throws its work away. Among hundreds of stores each move also costs three to six TLS handshakes, which alone kept the stores busy.

**Fix** A client whose writes are stuck in three groups assumes an overload (`client/internal/stores/overload.go`). It then waits 8 s for each write, keeps to the groups that it has been using, and tries
another at gaps that grow to 20 s. It forgets this after 30 s without a stuck write. Among fewer than ten stores nothing changes.
In the refused work that brought the median save back under 100 ms, 30 s after the load. We did not repeat that run.

**Test** `TestAClientDoesNotDeepenAnOverloadOfManyStores` in `client/overload_test.go`. It failed without the fix.

**Cost** Once three groups have been stuck within half a minute, a write whose group has really failed waits 8 s before it moves.

**Attack** A second reader only read the change. A write is never sent to a used group that is full, and a new group gets a turn at least every 20 s, so used groups that have all failed hold up no client for good.

# A mount that ends just after a close leaves the file "still being written"

**State** Fixed.

**Found by** `TestAUsersMountKeepsTheOrderOfStoresAndFinishesAFileThatIsClosedLast`, in one of three whole runs under `-race`.

**Seen** A mapped file was closed, its mount was unmounted, and the file stayed unfinished for good. Six copies of the test on four cores showed it in 7 of 240 runs.
With a sleep of 40 ms before each commit, it showed in 5 of 5.

**Cause** The end of a session abandons each file that still has its lease. `Client.Close` waited for a barrier, and a barrier waits only for writes.
A file that keeps its lease past its last flush, as a mapped one does, gives it up in a commit that has none. The session's end overtook that commit.
A release that left a mark, and a word of a close that took over 2 s, were lost likewise.

**Wrong guesses** That the kernel had discarded the RELEASE [again](../limits/bug-mount-unmount-leaves-closed-file-unfinished.md), or that the script's exit had been taken for a mapper's death.

**Fix** `Close` waits until no closed file has a lease, and the shards have heard of each close (`awaitClosesLocked`). Making barriers wait for releases would have slowed every `fsync`.
The same stress then failed in none of 420 runs, and the sleep in none of 5. The longer wait would have widened [the opposite error](bug-stopping-mount-finishes-a-cut-file.md), which was fixed with it.

**Cost** While such a file's shard is down, a mount takes its whole 5 s to stop. `Client.Close` waits for up to 30 s, or until its context ends. Both then log a warning.

**Test** `TestAClientThatStopsWaitsUntilItsClosesAreKnown` in client. Each of its three cases fails without the fix.

**Not tried** By the code, a leader that crashes between the word of a close and the session's end forgets that word, as it does when a mount is killed. The file would stay unfinished.

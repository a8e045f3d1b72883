# The steps of a path repeated their round trips, most of all in a container after a fence

**State** Fixed.

**Kind** Hangs and crashes.

**Found by** CI, under the race detector.

**Seen** In `TestWritersThatWakeAfterAFence`, one reading of a snapshot took 5.35 s, where 5 s are allowed. Its record is lost, and the violation has not been repeated.

**Cause** The fenced mount of that test runs in a container, so each step of a path takes it a round trip. Under the test's load it needed 60 to 100 ms for each entry, and the tree has about 150.
The judge excuses it for 10 s after its fault. That ends 2.3 to 3.5 s before the load does, so only the tail of its slowest readings counts. Some of the round trips were needless:

| Repeat | Fix | Test |
|---|---|---|
| All hidden callers shared the latest walk, so a lookup waited for the renewal of another's. | Each node keeps the newest walk that has ended there. | `TestAHiddenCallerDoesNotWaitForTheWalksOfOthers` |
| A fenced mount has no session, and so no leases, until its writers have been told. That took 1 to 6 s. A lookup of `.snap` then read its directory a second time. | The node keeps that walk as it ended, with its record. | `TestAHiddenCallerOfAFencedMountReadsADirectoryOnceForAStep` |
| With terms, a directory with old times was renewed and then read, even for a call that shows no times. | It is only read, and only if the times are needed. | `TestAStepThroughADirectoryWithOldTimesTakesOneRead` |
| One late answer sent all renewals the slow way for 250 ms. | It takes two. | `TestOneLateAnswerDoesNotRestTheShortCut` |
| A renewal without a term was refused, and sent again at once, until the poll had acknowledged a recall. It also prolonged the term for which changes wait. | The shard answers it, and leaves the term alone. | `TestAWalkDoesNotWaitForARecallToBeAcknowledged` |
| A late holder's ban took all its leases for 30 s. This one was found by reading. | It takes leases without a term at that shard, and asks for a term every 5 s. | `TestABannedHolderStillWalksWithOneRead` |

**Figures** `realmfs torture --rounds wake --duration 13s`, built with `-race`, on six cores. Three runs each, in turn. These are the whole readings that began after the mount had come back, excused or not.

| | Before | After |
|---|--:|--:|
| The fenced mount: median ms for an entry | 102, 81, 81 | 78, 46, 66 |
| Its longest reading, s | 7.0, 5.7, 4.1 | 5.1, 4.2, 3.7 |
| The mount without faults: median ms for an entry | 26, 28, 20 | 25, 20, 28 |
| Its longest reading, s | 3.5, 2.6, 2.2 | 3.0, 2.3, 3.3 |

**The margin is still narrow,** which is [an open bug](../bug-distant-walks-exceed-the-time-limits.md). An entry takes about 11 requests of the kernel and one round trip, or four in a container.
Before these fixes, the same load without any fault had readings of 3.2 s on 32 virtual cores. While the host kept those cores waiting, it had some of 9 and 13 s.

**What failed** These gained nothing that the noise did not hide: answering queued lookups side by side, eight processors from the start, one or two renewals at a time in place of four, and not asking the next shard in advance for hidden callers.
Reads of procfs take about 7% of the time, at 20 µs each.

**Not chosen** Giving hidden callers the attributes of `.snap` by the term would halve their round trips. After a pause with stopped clocks, they could then be judged by an old mode.

**Cost** A silent meta costs two brief waits for each rest of the short cut, where it cost one.

**Its tester** (a model) checked about 600,000 reads against 22,000 changes on four kinds of mount, with pauses, fences, remounts and mixed releases, and found nothing.

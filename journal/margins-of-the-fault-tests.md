# How near the fault tests come to their limits

## The problem

CI failed `TestPromisesHoldUnderFaults` under the race detector with "the final audit failed: context deadline exceeded", and kept nothing else. The limit is two minutes.

That error means that the audit ended well, but late. One that hangs is killed, and says so. It also refused to begin a mount after the limit, so the first two of three were done in time.
That fits 40 to 60 s for each mount. A stall that ended by itself would fit too, but we saw none.

The audit read one name at a time, on one mount after another, and so used 2.3 cores however many there were. The load uses them all, and with more it leaves both more snapshots and larger ones.
All runs here were on a machine that others used, and never on 32 idle cores.

| Run of 40 s | Cores | Snapshots | Their names | ms a name | Audit, s |
|---|---|--:|--:|--:|--:|
| bd3f0ca6, detector | 5 | 44 | 1,237 | 4.9 to 8.1 | 29 |
| 8092d99e, detector | 5 | 43 | 1,733 | 3.3 | 21 |
| 8092d99e, no detector | 5 | 60 | 3,249 | 1.1 | 13 |
| 8092d99e, detector | 32, about half of them idle | 86 | 4,290 | 3.8 | **56** |

So level 4 is no slower, and the margin was thin on a fast machine. The longest reading in those audits took 2 s.
The profile is flat, and the detector's own work leads it. In the stores a fifth of the samples print stacks, which no code of ours does on that path. We did not find which library does.

## The options

| Change | Gain by itself | Taken |
|---|---|---|
| A longer limit, or one on progress | | No. Either is looser. |
| Nine readers, on all mounts at once | 56 s became 19 s, for 4,062 names. But the longest reading of a snapshot took 2.8 s in place of 1.0, and has a limit of 5 s. | With six readers, and one for every two cores on a smaller machine. Six were not timed. |
| Walk the path to a snapshot once, and not twice for each file | 2.1 ms a name in place of 4.5 to 5.7, on five cores | Yes. |

With both, the audit took 7 s on five cores, where it had taken 21. It reads the same names on the same new mounts, and the live tree still comes first on each.

A step that is late now says how many calls the audit had recorded and when the last ended, where the mounts' requests wait, and each node's last line. It leaves all stacks beside the logs.
We tried that by pausing the stores for 128 s: it showed two mounts in `reader.await`, for two minutes.
Every run also prints the audit's time, and the longest waits that counted against the limits of 5 and 20 s.

## What is still thin

**Reading a snapshot during the load, under the detector.** A whole tree counts as one call. In `TestWritersThatWakeAfterAFence` on five cores the longest took 2.8, 3.4 and 3.6 s of 5, and 3.1 s at bd3f0ca6.
A run with a profiler and a timer on each file broke the limit, with 5.6 s. Nothing stalled in it: some 130 files took about 40 ms each, empty ones too, on busy cores. No file took over 0.3 s.

If the load walked each snapshot's path once, as the audit does, a name would take 17 ms in place of 51, and the longest wait was then 2.1 s. We did not take that.
It changes the workload, and leaves far fewer walks through `.snap` during faults, so it is not plainly as strict. It is one word in `client.review`: `scanWithin` for `scan`.
Whatever makes a step of a path dearer narrows this margin.

**Three rollbacks of full stages.** Under the detector five cores are too few: there were 2 before and after this change, which fails the test, and 1 at bd3f0ca6. With more cores there were 6 and 11.

**Deleting everything** took 26 s of its two minutes on the most cores. It is still done one name at a time.

## The other tests

They run without the detector. One run of each, on five cores, the last three in pairs:

| Test | Longest wait of 5 s | Of 20 s | Audit, s |
|---|--:|--:|--:|
| `TestPromisesHoldWhileDataIsCoded` | 0.5 | 0.5 | 4 |
| `TestPromisesHoldWithoutReadLeases` | 0.9 | 1.0 | 4 |
| `TestPromisesHoldThroughAnUpgradeWithKills` | 1.1 | 2.6 | 26 |
| `TestPromisesHoldWithTLSPinsAndCoding` | 2.4 | 2.4 | 26 |
| `TestWorkGoesOnWithoutAMetaAndAStore` | 0.7 | 4.9 | 11 |
| `TestNobodyWaitsForASilentClient` | 2.0 | 2.0 | 4 |

The two audits of 26 s follow a light load. By our reading they wait 25 s for a schedule that such a load never makes.

# A distant mount without a trusted clock breaks the judge's time limits

**State** Open.

**Known issue** Hang or false error: At 70 ms from the servers, each file that is read by a live path takes 0.3 to 1.8 s.

**Kind** Hangs and crashes.

**Seen** `realmfs torture --site --no-read-leases --tls --erasure --tasks --seed 2 --duration 50s` found 13 violations of P5 and of progress, and no wrong answer.
Ten were readings of a whole tree and three were removals of one. They waited 5 to 38 s while nothing was faulted, where 5 s are allowed. All were on the two mounts that were 70 ms away.
With leases, seed 1 passed with TLS, and seed 3 with coding and tasks too.

**Cause** The judge times such a reading as one call. Without a trusted clock, each of its system calls waits for a round trip, since the way to `.snap` is live.
The time went with the size: 0.30 s for each entry, of 134 and of 157. On the mount in a container, which [asks at every step of a path](one-round-trip.md), it was 0.94 s for each, of 51 and of 57.
The mount at home took 2.8 s at most.

**What would help** Fewer round trips for each call would give a factor of about three in a container. But 157 entries at even one round trip each take 11 s.
So the limit can be kept only by a reader who pins or mounts the snapshot. The judge could instead time each system call, which would change a test, and has not been done.

**On busy cores** The same happens with no long link: a reading is hundreds of calls, one after another, and each waits its turn for a processor.
`realmfs torture --tasks --rounds leaders,wake --duration 50s --seed 1` was run twice with each release, side by side, on three cores each of a crowded machine.

| | ced2b657 | Level 3 |
|---|--:|--:|
| Violations | 2, 1 | 5, 13 |
| Calls of the load | 9,558, 10,916 | 7,404, 8,062 |
| Median `open`, ms | 143, 138 | 266, 238 |
| Median reading of a tree, ms | 274, 376 | 571, 609 |

So the failure is not new, but it has become more likely. Each release played its own load, with its own options for the mounts. Which fix costs that time was not traced.
[Some needless round trips](fixed/bug-steps-repeat-their-round-trips.md) have gone since. Under the race detector the margin is still narrow.

**Test** `TestADistantReaderWithoutClocksWalksASnapshotInFiveSeconds`, in the simulation. No test in the suite runs the command above.

# Over how many groups a frame is spread

**Problem** With 10,000 mounts and 1,000 stores, a save of 4 MiB took 1.6 s at the median, and its largest wait was for connections: 620 ms, for ten TLS handshakes. The farm made 4,900 a second, and stores another 1,060 among themselves.
A save sent 18.6 writes where 12 would do. Even on the idle farm, 22 dials were 85 ms of a cold 10 MiB save's 260.

Three things added up:

- Each object went to the next of 16 groups. So every MiB of a mount's first 16 needed three new connections. A node with over 16 closes idle ones after a minute or two, and then had to dial again.
- A store has about 48 fellows in its groups, so it too closed its connections. It then had to dial its forwarder, which took 550 ms in that run, and it gives a forwarder 90.
- Those 90 ms ran on while the bytes were arriving. When they were over, the client sent two more copies, and avoided that forwarder.

**Roofline** A mount that saves a few MiB now and then needs three connections, once.

## Options

| | Why not |
|---|---|
| One or two groups for each mount | One frame would have a single disk's speed. All that a mount publishes would lie on three disks, for thousands to read. |
| Take another group only while 4 MiB are in flight to the first | A dial itself keeps bytes in flight, so a cold frame would spread. A slow publisher would still fill only three disks. |
| Runs of 8 MiB of a file | Small files would all share one group, and a stream would use only as many disks as its window has runs. |
| Keep all 48 connections | That is 480 at each store, and a mount's first 16 MiB would still dial them all. |
| **One favourite, and another for each 8 MiB that the mount has written of late** | Chosen. A handshake is then spread over several MiB, and a busy writer still has 16 groups. |

## Decision

That rule is in `client/internal/stores/spread.go`. Bytes count half after 30 s, and a small file counts as 32 KiB. Among fewer than ten stores, and behind [a long link](long-links.md), nothing changes.
A client still moves on once each favourite has had a thousandth of a store.

- It dials the first favourite while its open waits for the shard, and reserves room there too.
- A server with up to 128 connections keeps idle ones for ten minutes.
- A store waits up to 360 ms for a forwarder whose bytes are arriving. One that is silent still costs 90 ms.

One mount's connections after saving these in a row, with 30 stores and TLS on one machine. Three are to metas.

| | An empty file | 4 MiB | 10 MiB | 50 MiB |
|---|--:|--:|--:|--:|
| Before | 3 | 14 | 28 | 29 |
| Now | 6 | 6 | 8 | 20 |

In the simulation, with stores on links of 100 Mbit/s, a client sent 3 MiB for a frame of 1 MiB, and now sends 1.

In the farm's next run, with the favourites, the dialling ahead and the servers' idle connections, the median save took 140 ms, and dials were no longer among its waits.
But those machines were faster, and had other changes too. So only the dials can be credited to this.

**A wrong guess** was that nothing else rests on the spread. A client tells [an overload](fixed/bug-overloaded-stores-never-recover.md) from a failure by getting stuck in three groups. With all four objects of a frame in one group,
all four moved twice before it knew, and `TestAClientDoesNotDeepenAnOverloadOfManyStores` counted 36 writes for its 18. Now the first write to get stuck in a group moves alone, and the others follow when it has ended (`overload.go`).
Beside a group that has failed, that costs them one more write's time.

**It costs** parallelism at the start. A rested mount's first 8 MiB go to three disks, which takes spinning ones about 50 ms, and a reader finds them there. A forwarder on a crawling link delays one write by 360 ms in place of 90.
We had no spinning disks to time that.

**Left** A client whose bytes reach the forwarder slowly still [tries the other members](../internal/wire/flow.go), one write at a time, since it cannot tell whose link is full.

`TestCodedDataSurvivesThreeOfFourteenStoresAndNotFour` failed once in about 130 runs with this change, and in none of 53 without: four wiped stores lost nothing. Stripes choose their sets at random, whatever group a version was in,
and the number of lost files is spread alike with and without it. All six full stripes miss one of the four about once in 2,000 runs, which is [the cause](test-changes.md#wiped-stores-that-shared-no-stripe).

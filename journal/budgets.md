# Budgets for clients

## The problem

A review of `d6cd3c2` stopped a cluster with a read-only credential. It sent a 28-byte header on each of 71
connections to each meta node. A server reserved memory on the header alone, from 512 MiB that all callers shared.
So stores were marked down, every session was fenced, and revoking the credential failed with "overloaded".

The size of a request also said little about its cost. Two bytes decode to a struct of over a hundred, so sixteen
requests of 8 MiB took 4.9 GiB. A commit's list of pending claims was kept on every replica, however long it was.

## Memory

A server now has separate pools for servers, for their heartbeats, for the calls that they pass on for clients, for
administrators, for clients, and for clients' heartbeats. The code is `internal/wire/transport/budget.go`.

A fixed limit for each credential does not work. A studio may give one credential to 4,000 machines, whose polls alone
hold hundreds of MiB, and a limit that large lets two credentials fill the pool. So a credential may hold as much as it
leaves free, which is the dynamic threshold that switches use for their buffers. Alone it gets 512 MiB, as before, and the
next one can still get 256. Within a credential each IP address has a small fixed limit, so that one address cannot shut
out the others that share its credential. A machine with many addresses [needed more](bug-security-one-machine-fences-its-credential.md).

We considered allocating a request's memory as its bytes arrive. That only makes the attack cost 512 MiB of traffic,
which is half a second on a render node's network, so the budget is needed anyway.

## Decoding

| Option | Why not |
|---|---|
| A check in each handler | It comes after the allocation, and the next field that somebody adds will lack one. |
| A smaller limit on a request's size | An honest commit has up to 2 MiB, which can still decode to 100 MiB. |
| A limit on the ratio of decoded to encoded size | Honest lists of extents already reach 10, and a refused commit loses writes. |

So `internal/wire/weigh.go` walks over the encoded bytes with the message's descriptor, before the decoder runs. Every list
and every string has a default limit, and the estimated memory is charged to the caller's budget. A message that
occurs twice in a single field is refused, because the decoder would merge the two and join their lists.

`TestAbsurdRequestsTakeLittleTimeAndMemory` inflates each list and string of the clients' requests in turn. Without the weighing, single
requests allocated up to at least 644 MiB. The test allows 192 MiB for the sender and all replicas together.

## Time

Memory limits keep a cluster alive, but they do not keep saves fast. Each pair of a credential and an address therefore has a
token bucket of estimated work. A plain rate limit would slow down an honest client on an idle cluster. So the bucket counts
only while another client, which is well within its own bucket, is saving on that server.

The first version was not enough. These are the honest clients' p99 saves in `realmfs bench --scenario hostile`, over that of
the phase before the floods. They are single runs of 4 s on a busy machine, so only the large differences mean anything.

| Flood | First version | `16fde73` | What changed |
|---|--:|--:|---|
| Commits of 256 steps | 5.9 | 1.2 | A call was charged after it had started, so 32 started at once. Now it waits for its turn. |
| Writes of 1 MiB | 38 | 2.5 | The bucket held a second's earnings, and now holds 0.2 s. Bytes cost twice as much. |
| Reads at a position that never comes | 4.5 | 1.7 | Every commit woke every waiting call. Now each is woken once. |

Our wrong guess was that the average rate matters. For the slowest 1% of saves, it is the size of a burst that does.

[past-measurements.md](past-measurements.md#beside-a-hostile-client) has the figures from a quiet machine.

## The price

A server cannot tell a flood of writes from an honest stream. With six stores, a stream beside other clients' saves got 120 MB/s at 4 ns of
work for each byte (`16fde73`) and 85 MB/s at 6 ns, against 480 MB/s for an administrator. The limit is for each store, so it
rises with their number. The run at 6 ns was no better for the honest clients: beside the floods of commits and of everything,
their p99 was 2.06 and 2.07 times that before, while the host was holding the machine's processors back.
At 2 ns (`7ade41f`) the stream got 276 MB/s. But beside the flood of writes the p99 was 1.74, 2.17 and 1.60 times that before, which
misses the target of 2 in one run of three. So we went back to 4 ns. On loopback all six stores share one disk, and a cluster with a disk
for each store could probably afford more.

## Room for a frame

The bucket holds 12 MB of file data, so a frame of 100 MiB was paced from its start. But a render node is quiet for minutes between two frames.
Earnings that overflow the bucket are now saved up, to 128 MiB of writes on each server, and those bytes cost an eighth.

Our first version let such a burst queue at the stores, and covered reads too. In one run the honest p99 was then 4.3 s beside the flood of writes,
and 331 ms beside that of reads, against 58 ms before. So the allowance is only for writes, and counts only while the client has at most 4 MiB under way at that store.

These runs were on six stores with one disk, on a machine whose load was between 100 and 280, so they show only large differences. Times are in ms.

| | Without the allowance | With it |
|---|---|---|
| Saving 100 MiB with a render credential, beside small saves | 673, 800, 687 | 285, 301, 247 |
| The same for an administrator | 276, 222, 214 | 278, 321, 260 |
| Honest p99 beside the flood of writes, over that before | 1.95, 2.24, 2.19, 1.52 | 2.10, 1.05, 1.16, 0.96 |
| The same with no flood, at the end of the run | 2.11, 0.85 | 0.83, 0.54 |

The target of 2 has therefore not been confirmed on a quiet machine since this change.

## Many mounts on one address

With [30 busy mounts on one address](fixed/bug-paced-calls-starve.md) (seed 216747436), reads and writes still wait, which breaks T5. The cause is pacing, and not busy cores.
Scratch counters showed a paced store sending about 50 MB/s,
with up to 28 connections asleep in `pace`. These are single runs of 40 s with faults, on five reserved cores. The modest mount is the one with an address of its own.

| Design | Longest read, write (s) | Idle, or waiting for the disk | The modest mount's p90 `close` (ms) |
|---|--:|--:|--:|
| As it is, twice | 31.5, 16.7 and 21.7, 21.9 | 25%, 17% | 28, 40 |
| No pacing | 5.0, 5.4 | 1% | 523 |
| A read pays only for the time that it takes, down to 1 ns a byte (4f221b50, reverted) | 29.9, 17.9 | 17% | 69 |

Only the run without pacing passed, and it did so at the modest mount's cost. On a quiet machine with 32 cores, the first and the last design took turns for three runs of 13 s without faults. All six failed.

| | As it is | With the discount |
|---|---|---|
| Longest read (s) | 14.0, 11.7, 11.4 | 14.0, 12.2, 14.2 |
| Calls over 5 s | 120, 64, 60 | 102, 80, 68 |
| Honest p99 beside the flood of reads, over that before | 1.55, 1.36, 1.16 | 1.80, 1.10, 1.17 |

The roofline is the budget. An address gets 62 MB/s at a store, so each of 30 mounts gets 2. Three copies of a 24 MB frame on four stores then take 9 s, in any order of serving.

We had expected the discount to triple that rate on idle cores. The likely reason why it did not is from reading, and was not measured: a read is charged only with its reply. So all waiting connections wake together
when the debt is paid, and start all of their reads at once. Those are slow, pay in full, and leave a new debt. A write is charged beforehand, and waits for one such round for each MiB,
which fits the longest waits being on the mounts that save frames. The next thing to try is to charge a read for its length before the connection's next frame is read, together with the discount.
[Spare turns](fixed/bug-one-address-shares-62-megabytes.md) ended it instead.

## What is left

- A stream with no pauses is still paced. A hostile client that pauses gets a burst every two seconds, as an honest one does, and no flood of the benchmark does that.
- An attacker with many IP addresses gets a bucket for each. Its memory is still limited to half of a pool.
- A TLS handshake comes before the credential is known, so nothing paces handshakes.
- A call that is cancelled while it waits gets its work back, or an honest client's retries would pile up debt. An attacker
  can use that to line up a larger burst, though not a higher rate.
- The work of a call is an estimate from its method and its size. A diff or a listing of snapshots can take much longer.

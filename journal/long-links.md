# Clients behind a long link

## How it was measured

`internal/lab/longlink` delays IP packets in a TUN device, so handshakes and slow start cost what they would. Its packets have 9,000 bytes, and the kernel used BBR.
With packets of 1,500 bytes, a new connection takes two or three more round trips to get going. All figures are at 70 ms and 1 Gbit/s, with TLS and a VM's defaults.
The task searches 30 directories for 60 libraries, and then reads 200 textures. Each file has 16 KiB.

## What a task and a save wait for

These are round trips, from a log of each call's time.

| | Before | Now |
|---|--:|--:|
| `realmfs pin`: a cold path of two steps over three shards | 5 | 5 |
| Finding the pin, holding it, and reading its top | 3 | 2 |
| Two `open_tree` calls, each of which looks at the mount's top | 2 | 2 |
| Listing the pinned tree, whose three levels lie on different shards | 3 | 0 |
| Its data, with [warm caches](site-cache.md) | about 15 | 0 |
| A save below `pin --live`: the open | 4 | 4 |
| The close of 128 KiB | 2 to 3 | 2 to 4 |
| The rename | 5 | 5 |

The aim for a save was six. It takes 11 to 13, or 6 to 8 without the rename. Outside `pin`, five levels deep, it took 25.
Only four are its own: the create, the bytes, the commit and the rename. The rest are the kernel's requests for attributes. A mount without a trusted clock
[cannot tell that those belong to one call](one-round-trip.md) if that call changes something, and an earlier try at it gave wrong answers.

## What was changed

A node's round trip is the shortest of its recent calls to servers. A mean would take a busy server for a long link, and the kernel's figure does not see through a proxy.

| Change | What it gave |
|---|---|
| Limits for hedging, forwarding and probing grow by four round trips | A cold task had made 274 reads for 260 files, and a first save of 1 MiB had given up its forwarder and sent 3.0 MiB. It now sends 1.02. |
| A distant client forwards all writes over 4 KiB | 128 KiB put 140 KB on the link, where they had put 405. The close got slower: 179 to 306 ms, from 165 to 233. |
| It pings no forwarder first | The first close of 1 MiB takes 417 to 422 ms, from 559 to 582, with the first row's change. Later ones take 204 to 375, from 272 to 420. |
| It dials its stores during the open, and keeps small files on the same connections | With forwarding alone, a close of 128 KiB took about 450 ms on a busy machine, and with this 190 to 310. Reads no longer open those connections once there is a cache. |
| The window of writes allows for the round trip | Not measured alone. Writing and closing 24 MiB takes 398 to 480 ms, from 449 to 674, of which the link needs 200. |
| It lists a pinned directory while the task starts | Four round trips, as above |

Ranges are over three alternating runs on a quiet machine, unless they say otherwise.

## What was left alone

- **`promptTime`** still denies read leases to a holder that takes over 100 ms to acknowledge recalls. Allowing for its distance would make savers at home wait for it.
- **A mount with leases renews one shard after another,** three times for a path here. Renewing ahead would keep distant terms running, with the same cost at home. Rented machines have no such leases anyway.

## Wrong guesses

- We expected data to be most of a first task. It was about half.
- We expected sending once to be quicker too. Three copies had warmed three connections with each save, and one copy warms one.

# Hot data

## The problem

In [a launch on one-core stores](the-whole-farm.md#the-third-round), the three stores that held the assets were at 100% while the
rest were idle. It is tempting to think that 200 textures spread by themselves. They do not spread far: a writer moves on to
another group only after 1 MiB or 32 files, so 200 small textures lie in seven groups. And all nodes read them in the same order, so
those groups take their turns one after another.

Three facts limit what can help.

- Each client reads each version once. Whatever it learns about one version comes too late for that version.
- A TLS handshake costs a store about as much as twenty small reads. A design may not add connections for each version.
- A shard no longer sees each open, because of read leases, so it cannot tell which files are hot.

## The options

| | Connections for each client | Why not |
|---|---|---|
| Deal small files out to more groups | one for each group | It costs every small save its warm connections, and does nothing for one hot file. |
| Extra copies of each version, on stores ranked by a hash of the version | one for each version | 260 versions would cost a client up to 260 handshakes, which is far more than the reads. |
| More members for a hot group | as before | It copies hundreds of gigabytes to spread a few megabytes, and is too slow for a launch. |
| Clients serve each other | many | A version's digest is keyed, so a client cannot check a peer's bytes. |
| **Each client reads all hot data through one store, its proxy** | **one more** | Every proxy has to fetch every hot version. |

Only the last was built. The others were ruled out by the arithmetic.

The proxy belongs to the client and not to the version. So a hint about one version helps with the next, and a client that has its
hint dials no further groups. A member serves each version once for each proxy, where it served it once for each client.
With 4,000 clients that is 67 times less among 60 stores, and 7 times less among 600.

A client learns of heat in three ways. A member marks a reply as hot. A proxy does so when another client has read the same
range. And a shard that [sees a crowd](job-launch.md#the-stores-collapse) makes a client start with its proxy. For a range of 256 KiB or more, a member sends only the
hint, because the bytes would cost it more than the client's new connection costs the proxy.

`internal/process/cache` was the client's memory cache. It already fetched each piece once however many waited, so a proxy needed no library.

## The counts

Reads that each store answered with data, in the simulation, with 1,000 clients and 60 stores. A client starts every millisecond,
which crowds no shard, so only the stores' hints are at work. One run each.

| | Stores that served any | The busiest store | The mean |
|---|---|---|---|
| 200 textures of 4 KiB, without proxies | 19 | 21,824 | 3,333 |
| With proxies | 60 | 5,916 | about 3,500 |
| One asset of 1 MiB, without proxies | 3 | 347 | 17 |
| With proxies | 60 | 47 | 18 |

What remains uneven is the first 16 reads of each version at each member, and the chance in the choice of proxies. Both matter less with more clients.

On real processes, with TLS and 12 stores, 120 mounts read 30 textures at once. The three members served 632 to 719 reads each, where they would have
served 1,200, and the other nine stores 150 to 276. These are counts. The stores' CPU in a launch of thousands was not measured here.

## What went wrong

- At first a client whose proxy was silent picked another for its next read. When all were silent, each read cost half a second.
  A client now stays with the groups for three seconds after a failure.
- A store's map can be a heartbeat old. A proxy that had not heard of the group failed, and its clients went back to the members.
  A read now carries the position of the client's map, as a write does.

## What it does not solve

- If a task reads one small file and nothing else, and no shard is crowded, each client asks a member. The handshake is then
  most of the cost, and no hint from that member can save it.
- A client has one proxy, so it reads hot data no faster than one store can send. It does not prefer a proxy in its own rack.
- Hot data that is larger than a proxy's memory gains only while the readers keep roughly in step. Otherwise it is spread over many groups anyway.
- Clusters of fewer than ten stores use no proxies. There each object already goes to the next group.

# A cache for a distant site

## The problem

Rented render nodes sit behind one link. Four mounts that read the same 256 MiB made it carry 4.1 times that, and a first pinned task of 260 small files took
2.0 s at 70 ms, where it takes 0.2 s at home. [Long links](long-links.md) has the method, and the part that is not about data.

Versions never change, so a cache of them needs no invalidation. What had to be decided was who may read, and how a mount tells a hung cache from a full link.

## Checking permits without the secret

Only the last was built. The costs of the others are reasoned.

| Option | |
|---|---|
| Give a cache the cluster's secret | A rented machine could read and forge everything. |
| Ask a store about each new pair of credential and version, and remember the answer | A round trip for each file, for each credential, after each restart. A site that an operator had warmed would still be cold for the farm's credential, and always for nodes with credentials of their own. |
| The mount sends its listings' permits ahead, in a batch | Every node's listings cross the link twice. |
| Sign permits with a private key | Tens of microseconds at the shard for each object, where a MAC takes a fraction of one. |
| One key for all caches | It would be a second secret of the whole cluster. |
| **A second, short tag on each permit, under a key that is derived for its credential** | 8 bytes and one SHA-256 for each object. A cache fetches the key when a mount first connects, and then asks nobody. |

The tag covers the permit's first part too. Otherwise a caller could spoil that part of its own permit, and fail a fetch for all who wait for it.
We had planned to make a cache show a permit before it gets a key. That proves nothing: a key is of use only with that credential, whose holder has permits anyway.

## Other choices

- **A cache answers "pending" every half second.** A timeout on the read itself would send the whole site past its caches just when the link is full.
  In `TestNodesWaitForACacheOnAFullLink` an object takes 10 s, and no node leaves.
- **A probe brings a failed cache back, and no read does,** so a hung one costs each mount 2 s once. One that is cut off from the stores still answers probes, so it also rests for twice the time that it has cost.
- **Without any cache, a mount reads from the stores as fast as any mount.** A bound of a few reads would let one dead group hold up all the others.
- **The window goes by the time of a small call,** where the plan had an option for the link's rate. Timing the fetches themselves would take TCP's slow start for a queue.
  The price is a ramp: warming 256 MiB at 1 Gbit/s takes 3.6 s, where the link needs 2.2.
- **`warm` is a request to the mount, and reads nothing itself.** The mount's own cache would hide reads, and every byte would pass through one machine.
- **No listings are cached.** That task's metadata is 54 KB, so 5,000 nodes would take 0.2 s of a 10 Gbit/s link.

## Figures

Three alternating runs on a quiet machine of 32 cores, at 70 ms and 1 Gbit/s, with TLS, render credentials, a VM's defaults and three caches. The caches were warmed under another credential.

| | Before (`44671b78`) | With caches | At home, in the same runs |
|---|---|---|---|
| First task on `mount --snapshot`, ms | 1,258, 1,281, 1,245 | 316, 453, 524 | 141, 172, 223 |
| First task under `realmfs pin`, with its start, ms | 1,969, 2,021, 2,239 | 809, 1,000, 1,121 | 182, 208, 292 |
| Four mounts read 256 MiB: bytes on the link, over the scene's | 4.18, 4.14, 4.12 | 1.008 each time | |
| and seconds | 11.7, 10.6, 10.8 | 6.7, 6.6, 6.6 | |
| Another mount's slowest `stat` meanwhile, ms | 468, 375, 564 | 163, 127, 135 | |

The aim for a task was 1.5 times its time at home and three round trips. A mounted snapshot meets that in each run, narrowly in two.
`realmfs pin` misses it by five to seven round trips, which go to its start.

In single runs on a busy machine, six mounts made a link of 100 Mbit/s carry 1.08 times the scene. The slowest `stat` took 0.55 s beside reads, warming or four large saves.
We did not measure the window's own share of these gains.

# Comparing the replicas

**Problem.** One meta of three was restarted with `spreadDepth` 4 in place of 3. `status` said "Healthy" and `fsck` "No problems".
When that meta came to lead the timeline, five of six snapshots failed. Checksums cover the disk, and nothing covered what `Apply` had computed.

## What is hashed

| Option | Verdict |
|---|---|
| A running hash, updated at each write | It needs the old value of every key that is written, on the save path. It also misses what changes behind its back. |
| Freeze the whole state at one command | 30 GB at 8 MiB/s would pin a Pebble snapshot, and all that is overwritten meanwhile, for an hour. |
| **One command for each slice of 8 MiB** | Chosen. Slices are from different moments, which does no harm. A state stays frozen for about a second, and a group has at most two. |

The command belongs to package `replica`, but the machine counts it in its digests (`Machine.Skip`). Otherwise a crew that is put back with its memory
could use a lost command's index for a comparison, and a witness of that index would prove nothing.

A state transfer removes keys even from a Pebble snapshot, so a hash is dropped if one has begun meanwhile. Hashes are matched by a random id, since a forced recovery uses indexes again.
A replica that cannot hash is absent, and never differs. The guard on the schemas found one key missing at once: the records of rollback ids.

## What becomes of an outvoted replica

| Option | Verdict |
|---|---|
| Set its data aside and refill, as after rot | The same program or memory goes wrong again, and leads until the next comparison. The alarm clears itself. The majority may also be a wrong leader and its copy. |
| Stop the process | Its log and its other groups are sound. Two nodes that are outvoted in different groups would stop the crew, and a false alarm would cost a node. |
| **Keep the log and vote, but serve nobody** | Chosen. Nothing is destroyed, and the alarm stays until an operator has refilled the node. |

An outvoted replica's hash counts for nothing afterwards, so a majority always stays able to serve. Without a majority the group at first went on:
stopping the farm for what may be one harmless record seemed worse than a loud alarm. [It now stops.](fixed/bug-replicas-without-a-majority-go-on-serving.md)

The finding is a key beside the group's state. In the replicated state, a refilled node would replay an old verdict on itself. In a file, a drain would leave it behind.

**A wrong guess.** At first an outvoted replica never stood for election. But after a power cut it may have the longest log, and by R15 the others cannot stand until they have that.
So it may win, and then only passes on its log and hands over.

## Limits

- A difference that is overwritten between two comparisons is never seen. Nor is one in a machine's memory that has not reached its records.
- A change of leader starts a pass from the first key.

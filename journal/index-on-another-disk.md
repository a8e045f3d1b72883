# A store's index on another disk

On a spinning disk the index competes with the data for seeks. No such disk was at hand, so the gain is not measured. The risk is clear: two disks can be put back apart.
With an old index a store takes live segments for garbage, and with one that is too new it claims copies that it lacks.

| Option | |
|---|---|
| The store's salt in the index | It tells a foreign index, but not an old one. It names the directory. |
| A number for each run, and a look for missing segments (6374c5b) | It trusts a copy from earlier in the run, which may lack what a checkpoint had promised, such as a version's return from the trash. |
| A counter | Two copies of one store count alike. |
| **A random token for each checkpoint** | Chosen. The index keeps the last two, and the file `paired` beside the segments gets the new one once the index is durable. |

The token costs one more sync of the data disk for each checkpoint. Pebble also flushes unasked, so an index can be ahead of segments that have its token.
The file therefore names the first segment that was unfinished, and a start reads the blobs from there on. Rot in those costs a needless rebuild.
An earlier release knows no tokens, but builds an index beside the segments. Finding one there means a rebuild too.

**Checked.** `pairing_test.go` has each mishap, and a power cut at every sync of a move. 45 seeds of `TestIndexElsewhere` passed, though there both directories are on one simulated disk.
On real processes, while a mount copied and deleted trees, three stores were killed and given an old index, another store's, and then none at all. Each was rebuilt, a plain kill and a move were not,
all files compared equal, and `fsck` found nothing.

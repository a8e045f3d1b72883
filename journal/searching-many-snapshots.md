# Searching among many snapshots

**The problem.** `snapshot list-all` took 14 s for 20,000 snapshots, and 0.37 s for 2,000. It asks each shard what 256 snapshots at a time would free.
Each such page runs on a frozen state, so that commits go on, and began by loading all snapshots from that. The cost was the square of their number. A diff's pages paid the same.

| Option | Verdict |
|---|---|
| Larger pages | It stays a square, and a page is what bounds a caller's work. |
| Copy the machine's tables while the state is frozen | Commits would wait for a time that grows with the snapshots, whenever a client likes. |
| Keep the loaded copy until a snapshot changes | A farm makes several a second, so it would seldom be of use. |
| **Keep it, and bring it up to date from a list of the last 2,048 changes** | Kept (`records/catalog.go`). A page that finds changes copies the tables, outside the View, and reads only those snapshots. |

The counts of what is filed under each snapshot change with every commit, so searches now read the ones that they need from the frozen state. The leader drops the copy when no search has used it for a quarter of a second.

On four cores for the whole cluster, with 20,000 snapshots in 32 directories, each of which holds one old file: **4.6 and 5.5 s before, and 1.7, 1.4 and 1.4 s after.** The 14 s were from two cores.
What is left was not profiled.

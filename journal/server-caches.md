# The servers' caches

A meta had 192 MiB for what may be hundreds of gigabytes, and a store 24 MiB for an index of gigabytes. A shard emptied its cache of 131,072 directories all at once.
These came from reading the code, and the gains of what follows have not been measured.

| Choice | Why | What else was considered |
|---|---|---|
| A meta takes an eighth of the memory, and a store 1/256 | Five metas, or 60 stores, fit on one machine. The kernel caches the rest, compressed | A quarter (6374c5b) does not leave that room. Counting the machine's nodes is guesswork |
| The cgroup's limit is the only setting | Units and containers have it already | A flag for each cache |
| A full cache forgets one directory at random | A hit needs no bookkeeping | Least recently used |
| The leader reads a request's records once before it takes the lock, and throws them away | A miss under the lock stalls the whole shard | Reading a frozen state, but leases are granted in the same step and need the present one |

Reading twice costs CPU, so it begins only when the state on disk exceeds a quarter of the cache. A smaller state is still read under the lock while the cache is cold.
Old records in snapshots, a directory's ancestors, followers and background work are not covered. 45 seeds of the simulation passed with the reading ahead forced on.

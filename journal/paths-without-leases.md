# The round trips of a path, without leases

[Leases without a term](one-round-trip.md) have since replaced these.

Two fixes ([a directory's mode](fixed/bug-old-mode-of-a-directory.md), [a paused machine](fixed/bug-paused-vm-reads-old-bytes.md)) made every request for attributes ask a shard.
`TestPromisesHoldWithoutReadLeases` then ran out of its 120 s for the final reading, twice, and once more was stopped after 132 s. Its limits and load were kept.
Nine tenths of that reading are paths into snapshots. Each change below is exact after any pause.

The times are of one `stat` from a directory's descriptor, in ms, from one or two runs of 400 on a busy machine. They only guided the work.

| | `a/.snap/s/b/f` | `a/b/f` |
|---|--:|--:|
| 5a6ff27, with both bugs | 4.1 to 4.9 | 5.5 to 6.1 |
| The request after a lookup takes its record, if procfs shows the same call | 6.7 | 7.3 |
| And `.snap` takes its directory's record | 4.4 to 5.2 | 7.0 to 7.6 |
| And the two below | 3.2 | 4.7 |

- **A snapshot's name is not asked for again** while the client has heard of no later event. The directory's shard has just given its position, and only events change such a name.
- **A directory on another shard is fetched beside the lookup of its name**, if the name led there last time. Its record counts only if it shows that name.

Rejected by reasoning:

| | Why |
|---|---|
| Ask for all the steps of the last path side by side | A later step could be older than an earlier one, and miss a file that was made before its directory was published. |
| Skip the lookup if the parent's revision is unchanged | Only a lookup waits for a rename that is prepared and that another mount may have seen already. |
| Put off the check of the first directory until its lookup | `..` sends no lookup. |

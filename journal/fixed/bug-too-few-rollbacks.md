# CI refused a sound tree, because the fault test saw fewer than three rollbacks

**State** Fixed.

**Seen** `TestPromisesHoldUnderFaults` said "too little happened for this to prove anything", with 26 faults, 156 snapshots and no violation.
It ran under the race detector, beside the other packages. The same run, under the race detector and on fewer cores:

| Cores | Rollbacks before | Snapshots | Rollbacks after |
|--:|--:|--:|--:|
| 8 | 18 | 251 | |
| 3 | 4, and 5 with the refused tree | 147, 126 | 20 |
| 2 | **2** | 89 | 16, 14 |
| 1 | | | 2 |

**Cause** The load, not the system. Only three directors made rollbacks, and each takes one step at a time. With seed 1 their first rollbacks are
steps 41, 48 and 63, and the next ones 62 to 69. One director's mount is killed after 20 s, the disks are filled after 32 s, and a director
whose step fails starts a new stage from nothing. So the third rollback took 62 steps within 30 s, and on a starved machine a step takes half a second.
No rollback starved or stalled: in those runs each took 0.1 to 3 s, among faults, and the only one that failed had lost its mount.

The test's other demands have more room. On two cores the smallest counts were 10 changes of a library after quiet, 13 children and 19 refused deletions, where it needs one of each.

**Fix** Each mount has one more director, `rehearse`, whose stage is small. Its first rollback comes after about a dozen steps, and then one after each change.
The old jobs, their random numbers, the seed, the 40 s and all demands are as they were ([the record of changes](../test-changes.md#the-load-rehearses-rollbacks)).

One core for twelve processes under the race detector is still too little. That run also read no library, and reading a snapshot's tree broke the 5 s limit five times.
The test judges time, so it should not share its machine with much else.

**Test** `TestPromisesHoldUnderFaults` in `internal/lab/faults`. The table's runs are its command, `realmfs torture --duration 40s`, under `taskset`.

**Cost** The load is a little heavier.

**Attack** A second reader found the test **looser**: three rollbacks of one change each, on a small stage, would do. The judge now counts those of full stages apart, and
the test demands three of them, as it always did. On two cores such a run had 21, of 82 in all. Under the race detector it [now does too](../test-changes.md#the-load-rehearses-rollbacks).

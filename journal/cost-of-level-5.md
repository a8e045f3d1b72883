# What the fixes of level 5 cost

ebf2288e and 7d634892 took turns, three times each, on a virtual machine with 32 cores that ran nothing else:

    RUNS=1 SYSTEMS="new-vm pinned moosefs" SCALE=0.2 SETTLE=0.5 scripts/compare DIR burst tasks saves

Times are in ms, in the order of the runs, on default mounts. No run had a wrong answer or an error.

| | ebf2288e | 7d634892 | Ratio of medians | MooseFS, all six runs |
|---|--:|--:|--:|--:|
| The main job's p99 | 34, 31, 30 | 41, 39, 34 | 1.27 | 26 to 34 |
| Its longest save | 44, 40, 46 | 59, 50, 56 | 1.28 | 30 to 48 |
| A first task | 909, 918, 928 | 1,024, 1,040, 954 | 1.12 | 469 to 507 |
| A third task | 811, 886, 962 | 920, 944, 990 | 1.07 | 338 to 372 |
| A first task, pinned | 171, 154, 198 | 171, 169, 188 | 1.00 | |
| **A third task, pinned** | 42, 54, 46 | 104, 110, 102 | **2.3** | |
| 24 MiB, as an EXR | 82, 119, 96 | 91, 92, 104 | 0.96 | 193 to 231 |
| 1 MiB by rename | 15, 15, 16 | 15, 15, 15 | 1.00 | 13 to 19 |
| 16 MiB in 4 KiB writes | 227, 213, 193 | 193, 188, 205 | 0.91 | 359 to 452 |

Tasks and saves make as many calls to the servers as before.

**A warm pinned task takes over twice as long.** By reading, that is the price of [seeing a missed frame](fixed/bug-takes3-cached-absence-hides-a-missed-layer.md).
The kernel no longer keeps the absence of any name with a digit in a snapshot, and a search along `PYTHONPATH` misses thousands. That was not measured by itself.
A narrower rule is untried: keep such absences except below a directory with takes, or give a take's tasks views of their own there.

**The main job may be a quarter slower.** In the two slower new runs the machine's processors waited 3.7 and 1.7 s for their host, and in all others under 0.7 s.
The quiet new run had 1.17 times MooseFS's p99, and the old ones 0.99 to 1.15. So three runs do not settle it, and no cause has been looked for.

Not timed here: takes, `sync`, renames and removals, read leases, and TLS. The files of their decisions have rough figures. The verdict has not been timed at 50,000 frames.

# What the fixes of level 4 cost

bd3f0ca6 and d35e80c2 took turns, four times each, on a virtual machine with 32 cores that ran nothing else:

    RUNS=1 SYSTEMS="new-vm pinned" SCALE=0.2 SETTLE=0.5 scripts/compare DIR burst tasks

Times are in ms, in the order of the runs, on default mounts. No run had a wrong answer or an error.

| | bd3f0ca6 | d35e80c2 | Ratio of medians |
|---|--:|--:|--:|
| The main job's p99 | 95, 181, 57, 156 | 82, 54, 67, 58 | Shows nothing |
| Its longest save | 138, 261, 70, 226 | 118, 72, 100, 85 | Shows nothing |
| A first task | 1,427, 1,243, 1,654, 1,693 | 1,801, 1,706, 1,823, 1,788 | 1.16 |
| A third task | 1,270, 1,351, 1,345, 1,372 | 1,459, 1,628, 1,527, 1,976 | 1.17 |
| A first task, pinned | 160, 133, 161, 144 | 141, 151, 144, 136 | 0.94 |
| A third task, pinned | 43, 44, 45, 47 | 48, 45, 46, 74 | 1.05 |

The old build's three slow runs of the main job are those in which the machine's processors waited 4 to 7 s for their host. All other runs waited under 2 s. So we claim no gain.

Unpinned tasks are a sixth slower, and each new run is slower than every old one. They make no more requests, and fewer calls to the servers.
We suspect [the look at a call's path](fixed/bug-two-calls-are-taken-for-one.md), which reads the caller's memory and asks `statx` at each step. It was not measured by itself.

An earlier attempt is void: it removed the results between rounds, which `scripts/compare` counts on, and its host was busy. Its one whole round gave the counts above.

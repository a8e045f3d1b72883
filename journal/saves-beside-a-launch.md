# Saves beside a job launch

## The problem

When 4,000 mounts began [a task](job-launch.md) at one instant, the p99 of other nodes' saves rose from 58 ms to 4.1 s. The busiest meta process used
2.6 of its 8 cores, so we suspected its machine's network, or new connections.

## Finding the cause

We repeated the run, and sent each meta machine a UDP packet every 20 ms, which a separate small program echoed. That measures the network and the machine without realmfs.
We also read each machine's TCP counters once a second. The stall was smaller on these machines, with a p99 of 827 ms. It had two parts.

| Second of the launch | Saves: median, slowest | Echo from that second's busiest meta: median | New connections there | Calls a second there |
|---|--:|--:|--:|---|
| 1 | 206, 1,442 ms | 3 ms | 0 | 16,000 first reads |
| 2 | 143, 884 ms | 4 ms | 1 | 16,000 first reads |
| 12 to 19 | 44 to 141, up to 551 ms | 20 ms | 0 | 8,000 renewals, 2,000 polls, 4,000 heartbeats |

**In the first two seconds the network was free, and the queue was inside the process.** A shard let 256 clients read each inode at once, and the task passes about 50 directories. So thousands of
reads were runnable together, each holding or wanting the read lock of the shard's state. Applying a commit needs the write lock, and so waits for all the readers that have been let in.
A save needs that twice, and its other steps queue for the processors behind the same readers. We did not trace the lock itself. The evidence is that the echo stayed fast, and that the change below removed the stall.

**Later the machines were slow.** The host took up to 49% of one meta machine's time, and even the echo took 20 ms. Each packet costs a virtual machine dearly, so there only fewer calls can help.

## What we changed

**Readers of the same inode wait in line** (`shard/crowds.go`). Two may read an inode at once. A reader with others behind it also needs the shard's one shared turn, so the whole
launch runs one read at a time. That is still about 15,000 a second. A read that nobody else is making, such as a save's lookup in its own shot, needs no shared turn.

**One call renews all of a client's terms** (`shard/renewals.go`). A path crosses up to four shards, and a client renewed with each in turn. It now asks the first, which passes the other renewals on in batches.
Each leader still starts its own terms, and a client still counts them from when it asked. If another shard has not answered in 0.1 s, the client asks that one itself. A render node that has been idle
also gains: its save begins with one renewal, and not with four in a row.

**Each session has its own moment** for its heartbeats, and for the end of its polls. All polls of a launch began together, and so came back together every two seconds: the slowest saves fell in
seconds 0, 2 and 4 of the second task. In a calm phase, about a third of the slowest calls began in the same tenth of each second, on every machine that we looked at.
We took that for heartbeats in step, and spread those too. We did not count again afterwards.

| On the same machines, one run each | Before | With the line and the single renewal |
|---|--:|--:|
| p99 save in the first 25 s | 827 ms | 94 ms |
| The slowest save | 1,442 ms | 194 ms |
| p99 snapshot request | 620 ms | 78 ms |
| Renewals a second from clients, at the peak | 24,000 | 9,000 |
| First and second task, median | 32 and 17 s | 25 and 13 s |

The second run also had cheaper FUSE requests, which explain some of the tasks' gain. [docs/scale.md](../docs/scale.md#a-job-on-4000-mounts) has a later run.

## Not built

| Option | Why not |
|---|---|
| Longer terms | A paused holder would delay a writer for longer. Republishing must take under 1 s, and takes 0.55 s. |
| Followers that serve leased listings | Their leases would have to be known to the leader before each change. The leader was not short of CPU. |
| Connections made before the launch | No meta accepted a connection during it. |
| A fixed rate for first reads | The right rate depends on the machine. One read at a time adapts by itself. |
| One poll for all shards | Polls are now as many as renewals, 8,000 a second in a launch. A poll carries a session's open files, and acknowledges recalls, so passing it on needs more care than we had time for. |

## The 225 frames that were missing

An earlier run had 225 failed checks of a task's frame, which nobody traced. Six such failures came up again in a run whose tasks took minutes. The three that we read said that the file was missing, and were of
clients that had been paused with a task unfinished. The check runs at a fixed time after the last phase, so it fails whenever a task outlasts the plan. The old run's logs are gone, but its tasks also did.

## Wrong guesses

- That the first seconds were the network's fault, as [in earlier launches](the-whole-farm.md). A process that uses a third of its cores can still be the queue.
- That 256 readers for each inode was a limit. It was one while a launch read a single directory.

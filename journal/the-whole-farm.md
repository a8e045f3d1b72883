# The whole farm

Figures and machines are in [past-runs-at-scale.md](past-runs-at-scale.md). This is how they came about. The tables of the first two
rounds are in that file at commit a982c7f.

## A load for thousands of processes

The benchmark keeps one model in one process, so it cannot check 4,000 clients on 32 machines. The
torture load can be spread, but it is closed-loop, works only through mounts, and reads a whole tree for
each snapshot. And the judge's work is writers times snapshots: 16,000 times 6,000 here.

So the judge stays as it is, and the farm is cut into trees of ten clients, each judged alone. A snapshot
of the root is given to the judge once for each tree. 1.4 million calls take 10 s. The price: nothing
checks the order of one client's writes in two trees, and no client makes such writes.

No process coordinates the others. Each draws the same schedule from the seed, so a reader knows the name
of a snapshot, and when it is due, without being told.

## What broke

**Notices.** With 300 stores and 700 saves a second, each meta took in 35,000 to 50,000 packets a second.
By count, nearly every notice was a call of its own: a shard has too little to say to one store in 250 ms.
Stores now take turns, up to 2 s apart for keeps and 8 s for releases. Sending keeps only to the store
whose acknowledgement is missing would not help, since the other two then ask. With few stores nothing
changes.

**Connections.** A client went round its 16 favourite groups with each object, so 125 clients held 7,400
connections, and a client that saves seldom would dial for nearly every save. It now moves on after 1 MiB:
1,400 connections, though at a sixteenth of the rate for each client. Large frames spread as before.

**A snapshot of everything.** 4,000 clients heard of it within 60 ms and all flushed at once. The p99 of
the saves in the next second was 131 ms, against 49 ms after the same dirty data with no snapshot. Not
flushing on a push would cure it, but a supervisor then sees that data up to 3 s later. Instead a shard
tells eight writers each 5 ms, or more if that would take over 0.7 s: 53 ms. The request itself went from
51 to 22 ms, because its answer no longer queues behind the pushes.

**A storm of probes.** 1,600 clients started at once on a timeline of one-core machines. Its leader fell
behind, each client began to probe all three members ten times a second, and they took in up to 112,000
packets a second and never elected another. Overload looks like a failed leader, and the cure for one
feeds the other. Routers now space their probes by the number of sessions and by how long the trouble has
lasted (`wire/restraint.go`). The same start then brought 13,000 to 25,000 packets, and leaders were
elected, but lost again: such machines are too small for the heartbeats and the 1,300 mkdirs of that
start. Nothing yet lets Raft's messages overtake the clients'.

**Repair put off.** A machine of stores was lost, and the timeline's leader changed twice in the next 40 s.
Each began the 60 s afresh, so three copies took 98 s, and a flapping leader could have put them off for
good. The map now says since when a store is down.

**One broken link.** The first run of eleven minutes failed. After a partition had been healed, two client
machines could not reach one meta for another minute or so (later we caught such a dead link with a bare
TCP connect). That meta took the timeline back, and 250 healthy clients were fenced, though they reached
the other two all along. Moving the leader would only move the problem. A caller that has had no answer
for 1.5 s now asks another member to pass its calls on (`wire/relay.go`). With that link cut on purpose
for 45 s, the longest save took 2.0 s and nobody was fenced.

## What was still slow

**An idle mount.** Library clients save as fast among 4,000 as among 40. But a mount among 4,000 saves once
in six seconds or more, so the kernel has let its cached names expire, and its `open` takes 30 ms longer:
about what a round trip or two for each element of the path would cost. The mounts are 5% of the clients,
so they are the p99.

**A launch.** All the assets of one directory are looked up at one shard's leader, and small ones from one
writer lie in one group of stores. 4,000 clients fill that for a second. 10,000 overload it for 17 s.

## The second round

**The path.** One call cannot confirm a whole path: every shard knows the edges, but the kernel also wants
each directory's mode, which only its own shard has. Renewing whatever was lately used below a directory
would waste calls on a busy mount. So the mount reads the path of the open or stat from procfs, and asks all
its directories' shards at once (`mount/ahead.go`). About nine round trips become one. Those answers count as
cached, so the call's last request checks them. A mount's median save went from 3.1 times a library client's
to 1.9. It still pays for that round trip, and for the kernel's lookups before a create and a rename.

**The launch.** The old records showed that the slow saves were those of half of the trees, on any machine:
one meta, with both of its shards. But that meta used only 60% of its cores. Its machine took in 130,000 packets a
second, and by the heartbeats' count a call is six there: about 22,000 calls. Clients that had waited 200 ms
probed it, up to 10,000 times a second, and polls took 5,000 more. Little was left for lookups.

- A crowd now waits longer before it probes: 0.8 s at 4,000 clients, and 2 s at 10,000. The price: with a
  leader cut off, the longest save went from 1.1 to 1.9 s.
- Readers share a barrier. Each had been an event in the queue that all of a host's groups use.
- Only so many read one inode at once, and the rest wait in the server, not in the network.

10,000 clients with TLS, one launch for each line, and about 400 saves in its first 6 s:

| Readers at once | Probes | p99 launch | p90 save | p99 save |
|---|---|---|---|---|
| any, and no shared barrier | early | 8.0 s | 2.4 s | 3.2 s |
| any | early | 15.9 s | 4.5 s | 6.1 s |
| 512 | early | 4.6 s | 1.1 s | 1.7 s |
| 128 | early | 12.8 s | 1.3 s | 2.1 s |
| 32 | early | 29 s | 1.2 s | 1.9 s |
| any | late | 5.0 s | 0.9 s | 1.6 s |
| 1,024 | late | 4.2 s | 0.4 s | 1.2 s |
| 512 | late | 5.5 s | 0.7 s | 1.7 s |
| **256** | **late** | **5.3 s** | **0.08 s** | **0.3 s** |

These are rough. Lines 2 to 5 came just after the metas had been restarted, so every client also had to dial,
and the launch at 32 ran into the next restart. In the last four the assets' leader also led the timeline. We took
256 for the saves' sake. At 4,000 clients the launch went from 1.0 to 1.6 s, and its saves are now as fast as usual.
A launch over very many directories at once is not held back by this.

Followers do not answer reads. They would triple the rate at best, bring the launch to every meta's network, and
have to send each open's pin to the leader anyway. A follower that only gathers lookups into batches for the leader
would need no new reasoning about pins or freshness, and is what we would try next.

**Dials.** With TLS, a client that saves once a minute often finds its connections closed. We left that: keeping
them longer lets connections grow as clients times stores.

**What we could not settle.** The second long run had slower machines, and the 40-client run on the same ones
failed to start, through a clash of ports. On others, 15 s of 700 saves a second gave this median and p99:

| The first round's code | Just before these changes, TLS | With them, no TLS | With them, TLS |
|---|---|---|---|
| 28 and 64 ms | 32 and 91 ms | 31 and 101 ms | 34 and 99 ms |

So most of the doubling is the machines'. The tail may have grown with other changes, and one run each cannot tell.

## The third round

**553 small machines.** We asked for 128 and then for more. The run [did not pass](past-runs-at-scale.md#on-553-small-machines),
it seems for two reasons. Some machines lacked links to others. And a launch took 11.6 s, while the three one-core stores
that held its assets were at 100%. We blamed the hedges: a client that finds its store slow asks the other two as well.

**The launch.** Three changes, of which the first is the one that the second round proposed:

- A leader at which more than 256 readers wait for one inode says so, and they go through the rest of its crew for 5 s, which
  passes them on 128 at a time. The leader still answers each, so nothing about freshness, pins or rights is new. Followers that
  answer by themselves would need all three thought out again, to save CPU that was not short.
- While it lasts, a client gives a store as long as it would give a leader before it asks the next.
- Among many groups, a client reads all of a group's objects from one member.

10,000 clients with TLS, on the same machines, one launch a line. Packets are thousands a second, into a machine:

| | p99 launch | p99 save | Packets: the leader | The busiest store's |
|---|---|---|---|---|
| Before | 3.9 s | 90 ms | 112 | 102 |
| One line for each leader | 3.1 s | 395 ms | 55 | 170 |
| One for each inode | 3.8 s | 257 ms | 62 | 146 |
| **And later hedges** | **3.9 s** | **175 ms** | **58** | **71** |

So the launch is no faster, and with 550 saves a line their p99 is rough, but no better. What we gained is that the
load is even. One line for each leader put saves behind the launch. Until the last line, hedges waited for twice the latest
read's time, which came too late for the first read, the one that dials.

Eight small assets that were written together still lie in one group. Dealing them out to eight would cost each
reader eight handshakes, which we reckoned dearer than the reads, and did not try. Assets of megabytes are spread anyway.

**The slow closes** of the run that failed were all on client machines whose cores were taken by 312 processes starting.
A write that has to dial three stores there runs out of patience, and moving meant dialling three more. A small write now also goes
on where it was. The slowest close of such a start was 3.7 s before, and 2.5 to 2.6 s in three starts after.

**Saves after a snapshot of everything.** The second round had no control. With one, in which all clients hold dirty data and
nobody takes a snapshot, the p99 in the next second was 34 ms, against 38 and 54 in two phases with snapshots, and the
median did not move. Four in five of the slow saves were on one machine, from which its host took 45% of the time.

**Dials** after all: a node with at most 16 connections now keeps idle ones for ten minutes. That stays linear.
It was not enough for the ratio to 40 clients, and we did not measure it by itself.

**The long run** had the workload and seed of the first two. Its reset came at the same second, and the other three faults 10 s
later than in the first and 6 s earlier than in the second. How long those had cut the leader off was not recorded; it was now 20 s.
The median save stayed at 16 ms through 52 snapshots of everything, so the second round's rise has not come back.

## Wrong guesses

- That the machines' clocks agreed within 20 ms. They differed by up to 79 ms, and the judge reported
  27 breaches of P1 in a run without faults. With each record shifted by its machine's measured offset, and
  only 5 ms allowed, there were none.
- That 2,000 snapshots at once would need batching. Raft's own was enough.
- That the stores' reconciling, groups times shards, would show. It is not in the metas' profile.
- That a launch ran the leader out of CPU, and then that it was the three stores. It was the leader's network.
- That hedges made the launch slow on one-core stores. Without them it went only from 11.0 to 9.7 s: the reads alone are too much.
- That the first scaling series had found a hang. Two of its runs overlapped, on the same ports.

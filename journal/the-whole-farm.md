# The whole farm

Figures and machines are in [docs/scale.md](../docs/scale.md). This is how they came about.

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

## What is still slow

**An idle mount.** Library clients save as fast among 4,000 as among 40. But a mount among 4,000 saves once
in six seconds or more, so the kernel has let its cached names expire, and its `open` takes 30 ms longer:
about what a round trip or two for each element of the path would cost. The mounts are 5% of the clients,
so they are the p99. Checking a whole cached path in one call would cure it. That is not built.

**A launch.** All the assets of one directory are looked up at one shard's leader, and small ones from one
writer lie in one group of stores. 4,000 clients fill that for a second. 10,000 overload it for 17 s.

## Wrong guesses

- That the machines' clocks agreed within 20 ms. They differed by up to 79 ms, and the judge reported
  27 breaches of P1 in a run without faults. With each record shifted by its machine's measured offset, and
  only 5 ms allowed, there were none.
- That 2,000 snapshots at once would need batching. Raft's own was enough.
- That the stores' reconciling, groups times shards, would show. It is not in the metas' profile.
- That the first scaling series had found a hang. Two of its runs overlapped, on the same ports.

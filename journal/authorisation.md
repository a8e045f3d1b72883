# Keeping a hostile client from snapshots

**The problem.** TLS says who is calling. But the protocol took a client's word for everything else, and
reading it as an attacker showed these ways to harm a snapshot with a render node's credential:

1. Read any version by guessing its session and number, or write the next one of another session.
2. Commit a version with made-up holders, so that a snapshot names nothing.
3. Send the three stores different bytes under one name, so that a snapshot depends on who answers.
4. Commit a version, replace it, and commit it again. Its release was on its way, and arrived after the snapshot.
5. Commit one number in two groups. Other clients' caches took them for the same bytes.
6. Take snapshots that bear a schedule's mark, so that the schedule lets its own expire.
7. Pad records with unknown protobuf fields, until no reply that holds them can be sent.

A save must not get another round trip.

## Who may do what at a store

| Option | Why not |
|---|---|
| The store asks the shard | A round trip on each read and write. |
| Shards push rights to stores | State for clients times files at each store, and a race with the first write. |
| Signatures | Tens of microseconds for each object of a map, and servers trust each other anyway. |
| **A MAC that the client carries** | Chosen. 0.44 µs each, and no state. |

Proofs do not expire, since a version never changes and so a permit gives nothing new later. Expiry would need
clocks, and a renewal in each long read. A write needs only the session's pass: staged bytes count for
nothing until a shard takes the commit, and that checks the lease.

The secret reaches a store when it joins. So a store that restarts while the timeline is down serves no
client's reads until that is back; without TLS it does. [That was fixed later.](fixed/bug-restarted-store-needs-the-timeline.md)

## One name, one content

Receipts over a hash prove that two stores have the same bytes. They say nothing of the third, whose copy often
arrives after the commit, nor of a store that joins the group later.

| Option | Why not |
|---|---|
| Fetch every copy that no receipt covered | Half as much traffic again. |
| Keep a hash beside each version, and compare it in notices, reviews, repair and reads | Four more paths that can be wrong. |
| The client puts SHA-256 in the name, and stores check it | 730 µs a MiB, twice in a row. |
| **Stores put a keyed digest in the name** | Chosen. 105 µs a MiB, once. Repair, release and R9 needed no change. |

The digest is GCM's hash of the bytes, inside an HMAC that also covers the base's name. It has 128 bits: with 64, a
client could find a collision in about 2^32 small writes. Each version's name is 16 bytes longer on every disk.

For attack 4, a shard could remember the numbers that each session has committed, at a write for each. Instead it
sends no release while the session could still commit the version, which is what R8 said all along. The
stores keep asking about those, as about any staged version.

## Subtrees

Every shard has the directory tree with its history (R1), so a check is a walk up cached links. Steps are
judged as they are applied, so that a refusal is remembered like any other outcome.

- What is outside gives ESTALE, as what is gone does. EACCES would tell that it exists, and would keep the kernel
  from looking up again a name whose file has been moved out.
- A removed file has no parents, and its directory may be gone too. Pins cannot be the authority, since clients
  report them. So an orphan records the directories that were above it.
- Clones need a supervisor, although they destroy nothing: a cluster has a limited number of them in its life, which
  rollbacks share.

## What it costs

A save of one object takes a digest at each store, side by side, and about ten MACs: some 0.11 ms a MiB in all on
its path, with no new call, sync or hand-off. A trusted caller, and so every caller without TLS, skips all of it.

We ran `realmfs bench --metas ... --duration 10s` against one cluster with TLS, six times with each of three
credentials in rotation. The machine had 32 cores and a load of 70 to 90 from other work.

| Credential | Servers' CPU for a run, s | p50 save, ms | p99 save, ms |
|---|--:|--:|--:|
| A server's: nothing is checked | 23.1 (22.3–23.6) | 23 (19–39) | 324 (148–617) |
| An administrator's: proofs | 23.8 (23.2–24.3) | 23 (13–31) | 563 (146–709) |
| Limited to `/`: proofs and subtrees | 23.9 (23.1–24.4) | 20 (14–34) | 152 (84–226) |

So it is about 3% more CPU. The times show only the crowded machine: an earlier four rounds gave p99s of 105,
165 and 191 ms, in the order of the rows. The effect on p99 has not been measured on a quiet one.

## How it was checked

`internal/lab/hostile` has a test for each attack. We broke 48 guards, one at a time, and each time some test
failed, or in one case hung. Half of the
simulation's seeds now run with proofs, and a quarter also with subtrees.

**Wrong guesses.** We added a limit on the size of requests, and found that Raft's own had that covered. Random requests
crashed nothing in 200 runs of 2,000. They did stall the check of a tidy cluster, which read the whole map of a
sparse file of a petabyte. Too low a role first gave EPERM, which the commands explained as somebody's hold.
We also took the releases that must wait to be rare, and left them to the stores' reviews. Busy honest clients
left 4% of the stored bytes that way for 39 s, and `fsck` called them leaks.

# TLS and credentials

The problem: know who is at the other end of every connection, without slowing a save, and be able to shut one
holder out. All figures are from a machine with 32 cores and a load of 70 to 100, so CPU times are good to
about a fifth, and latencies are worth little.

## What it costs

`scripts/tls-cost DIR --duration 8s --warmup 2s`, four rounds; medians, with the range.

| | without | with TLS | |
|---|--:|--:|---|
| CPU for each save, ms, TLS alone | 36.8 (35.8–37.5) | 40.7 (39.5–41.8) | 10% more |
| The same, once servers also checked rights | 35.1 (30.6–35.7) | 39.6 (37.1–41.7) | 13% more |
| p50 save in those last runs, ms | 21 (17–27) | 22 (18–32) | |
| p99 save in those, ms | 89 (67–183) | 143 (68–226) | in the first runs, 94 and 82: noise |

The CPU is that of all processes, and includes the job's three asset reads for each save.

## New connections

I had thought of handshakes as a matter for the moment when 4,000 clients reconnect. They are on the save path.
A render node that saves every few seconds to three of 600 stores seldom finds a connection still open, and
keeping them all would take about 100 KiB each, both ends counted, against 35 without TLS.

| CPU of both ends for a connection and one call; median of 5 | ms |
|---|--:|
| No TLS | 0.13 |
| Go's default key exchange, X25519 with ML-KEM | 1.45 |
| P-256 | 0.98 |
| **X25519** | 0.96 |
| X25519, resuming a session | 0.89 |

So we give up the post-quantum exchange. Resuming gains less than the noise, and needs a ticket for each store
at each client. 4,000 clients that called one server at once were all answered after 1.3 s, with four threads
for both ends; without TLS, after 0.3 s.

The greeting stays outside TLS, and has a bit for it. That costs a round trip, and makes a mismatch of modes
or versions a sentence instead of a hang. For the same reason the server judges a certificate after the
handshake, and answers with a byte: TLS's alert would say "bad certificate" for every cause.

## Writing

A `tls.Conn` is dead once a write has timed out, and cannot write without waiting. We need both: a hedged call gives
up in mid-frame on a connection that others share, and a Raft memo must never block. So TLS writes its records
into our memory, and we send them as we send plain bytes, 112 KiB at a time.

| CPU of both ends for a call with 1 MiB; median of 5 | ms |
|---|--:|
| No TLS | 0.20 |
| Straight through `tls.Conn` | 0.97 |
| **Sealed in batches** | 0.96 |
| The same, reading 128 KiB ahead | 0.83 |

I expected a seventh of the system calls to be faster. It is not; the batches stay for the two reasons above.
Reading ahead would more than double a connection's memory, for 0.3% of a save's CPU for each copy.

## Revoking

The first plan was a new list in the timeline, with its own version in three kinds of heartbeat. But the roster
already reaches every node, clients too, is on a meta node's disk before that listens, and is what a store
fetches before it does. So the list is a field of the roster. The price is that each revocation sends the whole
roster to everybody, which is why the list is bounded.

What was issued is recorded beside the authority, not in the cluster, because servers need their credentials
before there is one.

Only a client's own revocation or expiry is a final error. Any other distrust counts as a node that is down, or
one store with a wrong credential would fail writes that two others can take.

The detour through another meta node would have given any caller a server's rights. It now passes on who called.

## Under faults

`realmfs torture --tls --duration 90s` ran twice with seed 1, with 67 faults each time. The first, before servers
checked rights, found one open by a name that had gone 0.3 s before, after the file had been read by its other
names. That looks like the stale open in [bugs.md](bugs.md), which was also seen without TLS. The second, with
those checks, found nothing; that does not clear the first. No fault test revokes anything.

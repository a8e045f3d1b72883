# Who is busy

An operator with 4,000 clients could see that saves were slow, but not who caused it. `realmfs top` had to cost a save no round trip.

**The clients count, and the heartbeats carry it.** The servers could count, and a client could not lie to them. But a store knows
no directories, and each answer would have to ask 600 stores and every shard. We built only the first. A client counts under the lock that it
holds anyway, and only where it turns to a server, so a cached read does not touch the meter. A read from a store takes that lock once more.

**A report covers the last three to six seconds, and replaces the one before.** Reports of differences would make the leader keep a history
for each client, and a lost heartbeat or a new leader would leave a gap. As it is, the leader stores one report for each busy client and
adds them up only when asked. Paths come from the timeline's own tree, where it also checks the caller's subtrees.
A first version built 32 paths at a time while commands waited. In a deep tree that [stops them](fixed/bug-lists-of-a-deep-tree-stop-commands.md), so it reads from a frozen state.

**What it leaves out.** A client tells 512 directories apart in three seconds, and reports 32. The rest count only in its total. So a
directory that is everybody's 33rd is missed. A client that makes one call in each of thousands of directories shows as a client, and in no directory.

| On a busy machine | |
|---|---|
| Counting one call or write | 19 ns, and no allocation |
| A report | Nothing from an idle client, and about 810 bytes with 32 directories |
| Taking in such a report | 9 µs, which would be 4% of a core if 4,000 clients all sent one each second |
| The leader's memory for 4,000 such reports | 5.3 MiB |
| One answer, if all 128,000 directories differ | 74 ms, outside every lock |

Those are from `go test ./internal/wire/activity -v -bench .`. The command
`go test ./internal/lab/sim -run TestTopFinds -v -top-clients 4000` runs 4,000 real clients in the simulation. It picked out the three
busy ones, and a new leader listed the busiest again. It measured 400,050 bytes a second from the crowd, which wrote 400,000.

# What a create or a rename must wait for

**Problem** The slowest saves are saves by rename that meet other saves on their mount. A create or a rename waited for every frame that had been begun when it entered the log:
for the rest of its writes, its staging and its commit. The kernel keeps the directory locked meanwhile.

**What the promises ask** A name is confirmed when its call returns, so P1 puts it in the next snapshot. P2 then needs all that the mount was given before that call, in any file and from any process.
That wait cannot go. But a write that arrives *during* the call is concurrent with it, and the call has spent one or two round trips on lookups before the mount hears what it is for.

**Decision** A change of a name takes its place in the log as of the latest lookup of that name (`internal/mount/begun.go`, `client/internal/writelog/overtake.go`).
The kernel keeps no live name, so every such call looks its name up, and the latest lookup by anybody cannot be earlier than that one. This needs no guess about the caller.
A mount with mapped files keeps the old order, since earlier stores to a mapping may not be in the log yet.
Where calls are counted, a change now takes its place [even earlier](the-tail-of-a-save.md).

Rewrites and patches now [take turns](taking-turns.md) too. A truncating open had entered the log without a turn, and a patch ended the turn of another frame.
Either could fall between that frame's writes, which forces a commit across shards. A truncating open now gets its lease first and then the turn. A patch waits if its handle has confirmed all its earlier writes.

## Each change's gain

A quiet virtual machine with 32 cores, leases, `--rate 300 --burst 1 --duration 2s`. That is about the burst's rate, held steady. A third of a scenario's saves fall in its burst,
so we took the p97 here for its p99. [The whole scenarios](save-roofline.md#the-whole-scenarios) did not bear that out. Three runs each, in turn; each row adds to the one above. The machine drifted by a tenth between rows.

| p97 save, ms | `plain-burst` | `burst` | Decisions across shards in `burst` |
|---|---|---|---|
| Before | 23.1, 21.9, 19.1 | 37.2, 41.5, 35.3 | 24, 21, 26 |
| Order by the lookup (`7a429cd5`) | 22.2, 20.0, 18.9 | 32.3, 31.5, 32.3 | 20, 21, 18 |
| More turns (`35044277`) | 21.3, 18.9, 17.1 | 35.4, 32.0, 37.6 | 12, 10, 13 |
| [Lookups without the followers](lookups-in-a-term.md) | 19.6, 16.9, 16.7 | 36.7, 34.0, 37.7 | 12, 9, 9 |

About nine of those decisions are the publishes'.

## With the kernel's cache

`--kernel-cache` does not use this order. A second reader found that a kept directory's rename makes no lookup, so it took an earlier call's time and overtook a write.
`TestP2TheRenameOfAKeptNameFollowsEarlierWrites` showed that in three runs of three.

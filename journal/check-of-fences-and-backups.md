# An independent check of recalls, pending recoveries and the upgrade

A model that wrote none of it tried to break [the rule for recalls](recalls-and-progress.md), [repair in a pending recovery](repair-while-a-recovery-is-pending.md), and the upgrade from bd3f0ca6. It had three cores of a busy machine.

## What broke

| Find | How it was found |
|---|---|
| [A mount of level 3 lost mapped writes to ETIMEDOUT](fixed/bug-old-mount-drops-a-write-back-for-a-timeout.md) | The new client had needed a change to be safe, and the old one lacks it. |
| [A backup's coded files were lost after two stores went at once](fixed/bug-forgotten-stripe-loses-both-descriptions.md) | One random history lost files in 4 runs of 9, and in none of 10 with the fix. The earlier tests take one store at a time. |
| [One long commit on a slow link gets a mount fenced](fixed/bug-long-commit-on-a-slow-link-is-fenced.md) | Only writes at the stores count as progress, so the check looked for a long log without any. |
| `accept-recovery` took 30 s after a forced recovery | Its check waited for needless copies to go, which the recovery keeps. It now waits only for versions that seem lost. |

All four are fixed. Only their author has tested the fixes, and the cost of sending long commits by the bulk lane has not been measured.

## What held

- **A slow holder, simulated.** Behind 16 KiB/s it kept its writes for 22 to 31 minutes, with a credential, with coded bases, with a store dead, and while metas or stores were killed in turn. In the last case the waiter got ETIMEDOUT.
- **Late commits, simulated.** Hundreds of closes, truncations and operations on two shards, at up to 700 ms for a commit, kept a lease for 2 s at most.
- **A slow holder, with real processes and TLS.** A mount of bd3f0ca6 behind 200 kbit/s kept a file for 118 s, and a new one with 1,000 scattered writes behind 100 kbit/s for 165 s. Neither was fenced.
- **Rot in a pending recovery,** on each store in turn, coded or not. The backup was whole afterwards.
- **`accept-recovery` with 0 to 4 of 7 stores wiped.** It refused exactly when files were unreadable.
- **The upgrade by its page,** twice, with TLS, coding and a load that checked every answer. That included going back, backups with mixed releases and by the old command, `remount`, and then the restore of a backup of bd3f0ca6. The slowest round of the load took 1.2 s.

`torture --rounds backups,forced-recovery` ends with "status shows no backup" on bd3f0ca6 too. The second round runs `accept-recovery --expire-backups`, and the manual warns of that order. It is no bug of the product.

## A lead

In two random histories, removing a retired store 30 s after the second restore was refused, for a column that lacked data. Repeats that waited three minutes passed, with every file whole. It may have been the lost descriptions.

A later developer (a model) could not repeat it: in six histories with coded files, two restores and two to four stores retired between them, each removal passed at the first try, and every file was whole.
By reading, the refusal is no wrong answer. `placement.Arrange` keeps a store that is down while any group lacks data that no running store can give, and says only that the store *may* have the last copy. It changes nothing, and can be repeated.
Why a column lacked data in those two histories is still unknown, since they were not kept.

## Not tried

A real wait of 30 minutes, a wedged mount beyond the authors' tests, credentials with a subtree, site caches, several crews, full stores in a pending recovery, and an upgrade while one is pending. The upgrade used `realmfs up` in place of packages and systemd.

## Void runs

- Three sets of runs for the mapped writes never had a write-back share a request. That takes a stream of plain requests after the patience has ended.
- The first random histories gave a new store the name of a running one. Both batches were stopped early.
- The simulation throttles only the bulk lane, so it could not show the long commit. Holding that commit in a hook made the client repeat it for ever.
- The first run of the long commit's script took a refused `write` for a broken load, and was edited while it ran.
- Three sets of runs on a slow link failed in their set-up: a port in use, a missing classifier of `tc`, and a rule that nftables refused.
- The first upgrade passed no address to `--safe-to-stop` and `maintenance` for the stores. The second did.

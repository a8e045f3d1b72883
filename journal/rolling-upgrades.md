# Rolling upgrades

**The problem.** A new release stopped every node and every render. [The level](format-levels.md) made all replicas change their rules at one command,
but nothing could raise it in a running cluster, and nobody knew what the nodes ran. Whatever the old release must do in an upgrade has to be in it beforehand.

## Where the decision is kept

| Option | Why not |
|---|---|
| `finish` has each server stamp its disk, and then raises the level | A call for each kind of server, and a half-finished state in which some can go back and others cannot. |
| The level rises by itself once all servers are new | The way back would end with the last restart, before anybody has seen the release work. |
| **The roster has the level and the mount floor, and the groups follow it** | Chosen. The roster already reaches every node, metas already store it, and stores already note parts of it. One commit decides. |

- The roster's command does not raise the level itself. A forced timeline adopts a roster before it halts, and must make no event then. So the leader
  brings the two numbers together at each tick. That also ends a `finish` whose leader has died.
- Revocations already survive a forced recovery and a restore through the stores' notes, so the levels took the same way.
- `finish` [waits for fresh reports](fixed/bug-finish-misses-a-server-that-went-back.md), since a server may have gone back after its last.
- A session stores its program, so a new leader need not wait to hear from 10,000 mounts. One that opens just as the floor rises is fenced.
- The floor rises only with `--mounts`. That no old mount is connected at night says nothing about the images of rented nodes.
- An old `fsck` or `backup create` is refused after `finish`, since the wire drops the fields that it does not know.

## Testing without a next release

The build tag `nextlevel` adds a level, at which every new directory is spread. So a replica that changed its rules at another command than the others would have
another hash, and `fsck` would say so. No made-up message or store format is tested: the next release must test its own against this one, with `--old-release`.

What the first run under `realmfs torture` found:

- **Groups moved during the restarts.** The new cluster was evening itself out under the load. A maintenance stops that for ten minutes, so the runbook begins with the stores,
  and the round now follows the runbook. None has moved since.
- **A mount that got SIGTERM answered the calls under way with ESHUTDOWN,** where the kernel gives later ones ENOTCONN. It now gives that too.
- The old program ran the test, and was rightly refused by the cluster that it had upgraded. Now the new one runs it.

| Round, with `--light --scenarios` on six cores | Took | Restarts | Violations | Longest call |
|---|--:|--:|--:|--:|
| `upgrade` | 38 s | 36 | 0 | 0.85 s of 8,085 |
| `upgrade-kills` | 70 s | 36, and two power cuts | 0 | |

The runbook was also followed on a cluster of `realmfs up --tls`, with signals in place of `systemctl` and a copied program in place of the packages.

The longest call leaves out the load's readings which keep a file open for a second on purpose. A mount that is restarted fails its own callers, so the runbook does that between tasks.

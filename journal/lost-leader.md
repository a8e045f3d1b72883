# A lost leader

**The problem.** A killed leader cost two waits in a row: 0.5 to 0.9 s until a follower's timer ran out, and then 0.5 s in which the
new leader held every change to a name, since it knew no read leases. A planned stop cost the second wait alone.

**The roofline.** The news of the death takes one trip. An election takes two round trips and a sync, and the new leader's first two commits follow.
The client needs two more round trips to find it. That is about two saves.

## The election

A process that dies has its connections closed by the kernel. The transport reports that for the connection that carries Raft's batches, and
the followers ask for pre-votes at once (`replica/lost_leader.go`). The hint needs no proof, because a follower that still hears the leader ignores
such a request. So we do not dial again to see the port refuse, as a first trial did.

A paused process or a dead machine closes nothing. Followers then campaign after exactly five silent ticks, the earliest that Raft's random timer allowed.
We did not shorten that: one lost packet costs 200 ms, and an idle crew sends a heartbeat only every 200 ms.

Without the random wait all followers stand together, and two things went wrong in the tests:

- The first to stand is ignored by one that has not yet noticed. If the first has the newer log, it then refuses the second, and both wait for the timer.
  So a member that meets a worse rival asks again.
- Of five members, two could each win the pre-vote and split the vote, which cost 420 ms. So a member that meets a better rival counts no pre-votes.

Both rules last for one tick. Otherwise a member with the best log and too few links could keep the others from electing anybody.

Clients probe for a new leader every 100 ms. A follower that expects an election keeps such a probe for up to a tick, and answers as the election ends.

`realmfs status` right after a kill now met the election, and called both survivors waiting. A member says so only after two ticks.

## The hold for old leases

| Option | |
|---|---|
| Before a hand-over, grant no terms for 0.5 s, and say so in the log | Helps no killed leader, and takes every reader's cache away meanwhile |
| Pass the table on at a hand-over | The same limit, and up to two million leases to send |
| Store which directories are leased | A commit for each directory that a cold task reads. A mount that keeps its lease on its own shot would still wait |
| No hold | Stale reads |
| **Store which sessions may have a term** | Chosen |

A session with a running term always polls the shard. Its poll breaks with the old leader, and the new one's first answer makes it drop its leases.
Its next request names the new Raft term, which proves that. The hold ends when all listed sessions have shown it, or else after one term as before.

The price is one commit before the first read of a session that has not used the shard for 2 s, and one after its last. Sessions share those commits.
Mounts that trust no clock have no terms, and pay nothing. The 2 s match the time for which an idle client goes on polling: a listed session that has
stopped polling costs the whole hold. So does one that is paused, and among thousands of mounts with leases there will often be a slow one.

The timeline's promises about snapshots still wait out a term after each change of leader. That holds only deletions of snapshots.

## Figures

`realmfs bench --scenario leader-stopped --duration 1500ms` and its two siblings: 700 saves a second through 16 mounts with leases, on a quiet virtual machine with 32 cores.
The p99 before the fault was 20 to 31 ms. The longest save during it, in ms:

| The meta is | Before, one run | After, three runs | Target |
|---|--:|--:|--:|
| stopped | 671 | 45, 77, 41 | 3 times the p99: met in two runs |
| killed | 1,474 | 37, 45, 41 | 5 times: met |
| paused | 1,725 | 825, 891, 769 | 700: missed |

The stopped meta shows the list's own gain, since it needs no election. The election alone had given about 540 for a killed one, in a trial on a busy machine.
Probes did not yet wait for an election in these runs. With that, and on another machine of the kind, a pause cost 795, 670 and 713, so its target is still missed.
Up to 500 of that is the silence. We take most of the rest for the 350 saves that have queued up by then.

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

Both rules last for a tick or two. Otherwise a member with the best log and too few links could keep the others from electing anybody.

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

## Measured again

The same scenarios and kind of machine, with a p99 of 20 to 25 ms before the fault:

| The meta is | The longest save, ms | Target |
|---|--:|--:|
| stopped | 70, 158, 73 | about 62: missed |
| killed | 105, **692**, 68 | about 110: met in two runs |
| paused | 606, 879, 823, 695, 686 | 700: met in three runs |
| paused, and followers campaign after four silent ticks (`a4859d04`) | 698, 521, 686, 584, 624 | met |

At 100 saves a second a pause cost 488 ms in one run, so the silence is the floor, and the rest is the queue.
**We kept five ticks.** With four, a leader is deposed after 300 to 400 ms of silence, and an idle crew's heartbeat with one lost packet takes 400. Each false election also sends thousands of mounts to a new leader.
We did not measure how often that would happen. The stopped meta's figures were not traced.

### One kill in 35 still cost half a second

The 692 ms were an election that waited for the silence. Both followers must act on the news of the death, or the one that does not ignores the other. We found three ways to miss it, and each has a test:

- A send saw the broken connection first, and closed it. The reader then reported nothing.
- The leader's last batches come on another connection, and could follow the news. The follower then trusted it again. It now campaigns again after each batch, for a tick or two.
- A tick could fall between the two followers' news, which ended the rule by which the first asks again.

Our first fix of the send was at a place that Raft's batches do not pass, and its test passed all the same. Only killing real processes again and again showed that.
So the last two ways are shown by their tests alone, and the first is the one that we saw.

| Kills of a leader under saturating load, on six cores | Kills | Elections over 300 ms |
|---|--:|--:|
| Before | 99 | 2 |
| With the last two fixes | 108 | 4 |
| With all three | 179 | 0 |

The median election took 23 and 29 ms before, and 32 and 38 ms after, in turn on a busy machine. The saves were not timed again after this fix.

# Stores that are away

## The problem

A store that was silent for 60 s was taken out, and its groups were copied to other stores. When it came back, it deleted
its copies, and evening out filled it again. An absence of 70 s thus copied 2.3 times the store's data. A server with
twelve disks takes longer than that to boot, so a kernel update would have moved the whole farm's data twice.

## The choices

**The delay is a setting in the timeline**, ten minutes by default. A flag on the metas alone would need three restarts to
change, and would depend on which meta leads. The flag still gives the value until an operator sets one. `realmfs up` passes
60 s: its stores do not reboot one by one, and whoever kills one is waiting to see the repair.

**Maintenance is an end time in the store's record.** The command reads the leader's clock and sends an absolute time, so a
late repeat changes nothing, and the operator's own clock does not matter. A domain's maintenance is that of its stores. A flag
without an end is simpler, but is the usual way in which a dead disk goes unnoticed for months.

**A silent domain is left to an operator.** Three details mattered.

- A domain of one host is taken out. We first spared every domain of two stores or more. But a domain is a host by default, so a dead machine
  would never have been replaced. Stores that are out already do not count, so disks that die one after another are each replaced.
- Stores do not return in the same second. When the first is back, the rest are long overdue, and would be taken out at once.
  So their silence does not add up while the domain is spared.
- A drain is refused if it would lose data, and giving data up was refused until the stores were out. Three lost domains would
  then have had no way forward. So a store counts as no longer expected from the moment at which it is spared.

**A store that returns gets its groups back if that evens out the stores.** We first meant to record in each group which
member had been replaced for being away. That record is gone once the repair is over, and most of the waste comes after that.
The stores already report how much they hold of each group, so the planner uses that. It swaps a holder in if that lowers the
same sum that evening out lowers. The store that evening out has just relieved also holds the group, but swapping it back would
raise the sum, so the two cannot fight. A store waits 10 s after joining before it deletes a group that has moved on.

## Results

In the simulation, a store with 240 versions returns after it was taken out (`TestAStoreThatReturnsGetsItsGroupsBack`).
If the repair had not got anywhere, nothing more is copied. If it had finished, about 10 versions are.

`scripts/rolling-reboot` kills four machines in turn for 70 s each, under the main job, with 57,600 copies of 1 MiB on eight stores.
No call failed in any run ([the output](results/rolling-reboot.txt)).

| Run | Copies made | Groups moved | p99 save, ms | Longest save, ms |
|---|--:|--:|--:|--:|
| 1 | 315 (0.55%) | 0 | 5,374 | 8,017 |
| 2, to see when the slow saves come | 1,247 (2.2%) | 3 | 476 | 1,907 |
| 3, with evening out held off by the leader | 556 (0.98%) | 1 | 561 | 2,384 |

The slow saves of run 1 did not come again, and we do not know their cause. In run 2 the longest came when a meta was killed.

Run 2 missed the target of 1%. New files avoid the machine that is away, and that was enough to put some store over 3% from its
share. Evening out then moved groups, although the other machines' turns pull the other way. It now stays off during any maintenance and for
ten minutes after the last. An imbalance that is left by then is evened out as any other.

In run 3 one group still moved, a second or two after a maintenance had ended, just when the rebooted meta takes the lead back. The end of the last
maintenance was only in the leader's memory. It is now in the timeline (`TestANewLeaderEvensNothingOutJustAfterAMaintenance`). The script has not been run since.

## Not done

A store that starts still compares all its copies with the shards' lists, and cannot resume an earlier comparison, because
it cannot know that its disk is current (R11). That costs names, and no data. Only the routine comparison is paced.

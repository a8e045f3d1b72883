# Serving two levels at a time

**The problem.** The level 3 release also served at level 2, through some 30 checks outside `Apply`, a second form of the hand-over and `--kernel-cache`.
Three open bugs needed a program of level 2 to be running. Yet every stored byte must still open, and a cluster of bd3f0ca6 may never have finished its upgrade.

## Stopped data of level 2

| Option | Outcome |
|---|---|
| Refuse it, and ask for the level 3 release | A backup would need a release that may be gone. |
| Raise it to 4, as for data without a level | A leader cannot tell a full stop from a rolling one, and would stop every replica of bd3f0ca6. |
| **Raise the level and the mount floor to 3** | Chosen. It is safe beside bd3f0ca6. The operator finishes as usual. |

## A running cluster of level 2

| Option | Outcome |
|---|---|
| Do nothing, until a new meta leads the timeline and raises it | Meanwhile a shard that a new meta leads serves nobody, and a new mount sends what level 2 drops. Mounts of level 2 lose each server that is upgraded, and then their unsaved writes. |
| Have the new node ask the old leader to finish | That leader takes the highest program's level as its target, which is 4. It would also end the way back unasked. |
| **The new node stops, and says what to do** | Chosen. A new leader raises both numbers before it answers, so an answer with lower ones proves that an old leader serves. |

The runbook begins with a store, so one process meets the refusal, and the farm goes on. A server also demands the mount floor, since that alone shows
that no mount of level 2 is left. The router's own roster is not proof, as it may be of a history that was lost, so a node asks the leader before it refuses.

A new meta that wins the timeline's election before its first report still raises the cluster. That needs an outage of the old leader in that second, and stops only programs of level 2.

## What stays

- Every check in `Apply`, for old logs.
- `noteRuns` and `Outranking` check the level, since they run before the raise.
- The hand-over's `LendsPages`. I had meant to refuse version 1, but bd3f0ca6 gives that number to most of its own states, so that they could go back.
- The bytes of inherited pages, only to refuse them: a mount of bd3f0ca6 may still hold some from level 2.

## Tried by hand

A cluster was founded by ced2b657, and started with bd3f0ca6 at level 2. A new store, meta and `remount` each refused, and bd3f0ca6 then ran on the same disks.
At level 3 with floor 2, the servers refused and `remount` worked both ways. With floor 3 the store joined.
Mounts of bd3f0ca6 with `--kernel-cache`, with `--host-proc`, and in a pid namespace with a writer outside were refused, and each writer's open file got all its bytes.

`realmfs torture --light --scenarios --duration 0` upgraded bd3f0ca6 on three cores, once in each round, with no violation: `upgrade` had 36 restarts and remounts, and `upgrade-kills` 36 kills and two power cuts.

## The recordings of bd3f0ca6

Its own tests gave 18,369 runs. Of those, 18,319 replay key by key, with 1,269,563 commands. Another 48 differ at the same commands under bd3f0ca6's own code, so their tests have set something by hand. The last two are of its test that sends a made-up level 4, which is now real.
The chosen runs take 864 KB. None has the command `renewed`, which needs TLS and a renewal.

## Level 5

The same steps were taken again: the checks of level 4 outside `Apply` are gone, with the counts that shards made up for mounts of level 3. Stopped data below level 4 is raised to 4.
The hand-over still knows the state of a level 3 mount, which can no longer reach this release.

ebf2288e's own tests gave 19,817 runs, of which 19,767 replay key by key, with 1,361,972 commands. The other 50 differed although `Apply` was still that release's, so their tests have set something by hand.

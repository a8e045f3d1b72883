# One level for all formats

**The problem.** A meta applies commands again after a crash, and when it is refilled from another's log. So the result of a
command is stored data. With `spreadDepth` changed on one meta of three, `status` said "Healthy" and `fsck` "No problems", and
five of six snapshots failed once that meta led. Both machines also skipped a command that they did not know.

| Option | Why not |
|---|---|
| A version in each command | The leader would choose the rules, and one event could mean two things at two shards. |
| A version in each node's identity file | Replicas stop at different commands, so they would change rules at different places. |
| **A level in each group's state, raised by an event** | Chosen. All replicas of a group change at one command, and all shards at one position. |

- A new cluster takes the same way as an old one: its first event is the raise. So every test runs that code.
- A halted timeline must make no event, since a shard may have another at that position. It only stores the level. Each era
  begins with an event that has the highest level of any group.
- The wire drops unknown fields. A shard's leader therefore checks events before it proposes them: a stripped event in the log would stop the later release too.
- The raise to level 2 ends all sessions. Their clients cannot connect again, and their leases would hold up writers for 30 s.

## The guard

A hash of the final state would tell that something has changed, and not what. So `scripts/record-logs` records every key
that each command changed, during all of a release's own tests, and the test names the first record that differs.
5a6ff27 gave 791,000 commands. A greedy choice by the fields and keys that a run uses brought them down to 580 KB, which replay in a second.
The cheapest runs alone lacked `sweep_session`, so every kind of command is now taken at any cost.

The recordings reach few of the large limits, such as 65,536 open files, since tests lower those. A change to one of them may pass.

The hash (`meta.StateHash`) walks decoded messages by field number, and ignores unknown fields, which old records may still carry.

## The wire and the ioctl

The wire's version rose one last time. Levels follow the greeting, and two ends connect if their ranges overlap. They are read only after
the version has matched, since an older peer sends none, and would otherwise look silent.

The ioctl of `control` needs no level. A mount refuses an operation or a field that it does not know, so a newer command
works on an older mount for as long as it asks for nothing new.

# Opening the disks of 0.1 and 34e1abb

**The problem.** 5a6ff27 refused disk formats 5 and 6, which stranded every file. Their records can be read as they are, but their commands
give other results today. Merely accepting the numbers lost all 20 files of a killed cluster, under "Healthy".

## Which rules a command gets

| Option | Outcome |
|---|---|
| Demand a clean stop | A killed cluster stays stranded, and a refill still replays the old log. |
| Mark each old command in the log | Tried first. It rewrites the whole log, and needs a cursor to survive a crash. |
| **The crew remembers its first format** | Chosen. One atomic write of the identity file, which also shuts out the old program. An empty member gets it with the cluster's id, before any command. A group follows that format's rules until it applies the raise. |

## How exact the old rules must be

One replica has the old program's state on its disk, another replays the last minute, and a third replays all. They must end
up equal, so it is not enough that files and snapshots come out right. Frozen copies of the old machines would be exact, but are thousands of lines each.

Most differences are fields and keys that were added later. `kv.Omissions` leaves those out, from two lists. The other
differences are about 30 checks of the level, and the two `older.go`. Sessions have another form, and are not imitated, since the raise ends them.

The first trial found its rules by reading. It missed stale paths in format 5, which refused a change that today's code would make, and
the revisions of restored files, among others. So the rules are now checked against recordings of each release's own tests, key by key after every command:

| Release | Commands that agree | Runs that differ |
|---|--:|---|
| 0.1 (d6cd3c2) | 189,189 | None of 3,212 |
| 34e1abb | 345,617 | 21 of 5,731, all from the shard's unit tests, some of which lower a limit or set a machine's memory by hand |

A second reading, function by function, had left four differences that seemed harmless or unreachable, and this comparison showed them.
Not imitated: format 5 let a client change a half-built copy if it guessed the inode's number.

## What the raise converts

- The heights of directories (format 5), 1,024 to a command, with a stored cursor.
- The count of versions that were given up. That is one pass over a shard's version keys, in constant memory, before the shard serves.
- Traces of restores are dropped. The old ones lack the mark "whole", so a later forced recovery would take every old rollback for torn.
  The price: a recovery that goes back to before the upgrade does not notice a rollback of the old release that it has torn.
- A restore that is still building is aborted. One that is switching is finished, which works because the order of its edits has never changed.

## Tried on real processes

Each release's cluster had two crews and TLS. It was stopped cleanly, or killed under saves, snapshots and rollbacks of 3 or 1,500 files. The new metas were also killed seven
times as they started, or forced to recover from one disk that had fallen behind. All opened whole. Replicas that had stopped at the same command had equal hashes, after a refill too.

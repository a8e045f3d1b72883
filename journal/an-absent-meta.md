# A meta that was away

A group kept 4 to 8 MiB of log for an absent member, which is seconds at peak. So every reboot of a meta ended in a copy of all its shards,
and until that was over its crew had no failure to spare. At full size a shard has tens of gigabytes.

## Options (reasoned; only the last was built)

| Option | Why not |
|---|---|
| Raise the limit of the Raft log | Each entry takes 16 bytes of memory, and a start reads them all. All groups share one Pebble, which would compact gigabytes on the disk that every save syncs. Raft reads old entries inside the loop, which must not wait for a disk. And a follower can append much faster than it applies, so it would be handed groups that it cannot serve for minutes. |
| Send old commands straight to the follower's state machine | Its state would be ahead of its log for minutes. A forced recovery in that time could make it a leader whose new entries its own state skips. |
| **Move what is cut off to an archive, and replay that as ordinary appends** | Chosen. |

The archive is a directory of Pebble tables, written by the goroutine that already flushes the state before the log is cut. Nothing is written
while all members are current. The leader reads it outside the loop, and the follower passes each run of entries to Raft, which checks that it fits the log. The follower answers once it has applied
the previous run. Nothing about safety is new, and whatever goes wrong with the archive ends in the old state transfer.

Every member archives, since the absent one may have been the leader, and the leader may change again. Heartbeats carry the entry that
all logs have reached. That number only rises, because a new leader knows nothing of a member that is away.

Its files pass the disk's watchdog like all others. Each tenure of a seat has a directory of its own, and the others are removed at a start. Otherwise a node that
lost its seat, and got one again after a forced recovery, could replay entries of the history that was given up.

## Wrong guesses

- **One file for each call would do.** With a very short log and a lossy network, `TestRandomFaultsWithAnArchive` failed on 2 seeds of 200: the leader made
  small files faster than it could send them one by one, and the follower never caught up. A call now spans files.
- **A fifth of the disk is a fair reserve.** The machines of the large run had 24 GiB free of a nominal 252, so nothing would have been kept. The reserve is now 8 GiB at most.
- The first form of that random test passed without a single replay, since its log was long enough for every absence. We counted the replays before we believed it.
- **A member that knows of no committed entry is empty.** A young one that is killed has a log, but has never flushed its state. It now says itself whether it is empty.

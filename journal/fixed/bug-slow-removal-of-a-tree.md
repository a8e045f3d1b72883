# Removing a small tree from a busy mount can take more than 5 s

**State** Fixed.

**Seen** On 11 machines the load's removal of a tree took 5.0 to 6.1 s, nine times. The judge allows 5 s for all of its calls together. The median `unlink` took 108 ms. No answer was wrong.

**Cause** While a commit across shards was in flight, its mount sent no other (`oplog.Pick`), because the servers kept one number, one answer and one undecided attempt for each session.
[The refused work](../refused-work.md) measured that such commits took half of a busy mount's time.

**Fix** The lanes of that work. The shards and the timeline keep those three for each of a session's five lanes. Local commits share lane 0, and a commit across shards has one of the others to itself.
Within a lane, a commit happens once for the same reasons as before. Only changes whose callers still wait can be overtaken, so a marker still follows its frames (R12). A fence ends all lanes at one event.

Three things had rested on a session's commits coming one at a time.

- **Prepared writes rely on their leases and on their versions being unsettled.** The refused work missed that. A hostile client could release and remove a file in one lane, and have it reaped before the decision in another.
  So while a session's writes are prepared on a shard, its other writes and releases wait there (`check` in `shard/part.go`).
- A release says which requests for leases its session stands by. Two can now be applied in either order, so the shard keeps what both allow.
- Two answers about one inode can arrive in either order. A client does not take an answer's records as fresh if another lane has been answered meanwhile.

Writes that cross shards still wait for the local commits before them, and hold up all that was issued after them, as P2 demands. Under a quota, a session's new names on one shard take turns. And a fifth change across shards waits for a lane.
The refused work measured the longest removal at 5.3 s before and 3.1 s after. We did not repeat that on separate machines. On one machine, in one run each of `torture load --crowds` with 90 removals,
the longest took 0.75 s before and 0.49 s after, and the median stayed at 0.19 s. A removal is many calls, so an overloaded machine can still take it past 5 s, as it did in later runs of that work.

**Test** `client/crossing_test.go` and `internal/meta/shard/lanes_test.go`. `TestASaveDoesNotWaitForAnotherThreadsRenameAcrossShards` failed before the fix.
`TestAnotherLaneCannotGiveUpWhatPreparedWritesRelyOn` and `TestALateAnswerDoesNotHideAChangeInAnotherLane` each failed with its guard taken out. The others check repeats, late prepares, a restart, a fence and markers.

**Cost** Wire 6 and meta disk 8. Older data is refused and left as it is. A session can have five remembered answers and five prepared parts on a shard, where it had one.

**Attack** A second reader found the servers' side sound by reading: repeats, late prepares, stalled parts, fences, added shards, marks and the floors of settled versions. No returned write or interrupted operation can be overtaken.
The client and the quotas had more that rested on one commit at a time. A late answer to a create [brought back a lease and lost data](bug-lanes-bring-back-a-lease.md), one mount could [overshoot a quota](bug-lanes-overshoot-a-quota.md),
and [link counts could be old](bug-lanes-leave-old-link-counts.md). All are fixed. Comparing two lists of claims could take 0.4 ms for each of a hostile commit's 256 steps, on every replica, and now uses a sorted list. No test covers that time.

The simulation had hardly tried the lanes: in 200 seeds of `TestFaults`, 4% of the commits started beside another lane, and none beside more than two. 800 fresh seeds of seven simulations passed with the bugs above in place.
So `TestLanes` puts eight renderers on one mount. There a third of the commits start beside another lane, and 1% fill all five. 1,320 fresh seeds of that load passed after the fixes. Its renderers share no names,
so nine threads of one client were also run on ten names, with late and repeated messages and a rival writer. In 40 runs no session or append was lost, and no call took 5 s.

A rename across shards can now overtake the release of a file that was closed with nothing left to commit. A snapshot may then show that file as unfinished, as it already could after any close.
That breaks no promise: V1 to V3 forbid only calling an unfinished file safe, the release still follows, and docs/supervisors.md says that word of a close takes a moment.

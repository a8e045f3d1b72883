# Threads of one mount could overshoot a quota

**State** Fixed.

**Kind** Wrong answers.

**Seen** By reading [the lanes](bug-slow-removal-of-a-tree.md), and then every time in tests. One mount in one shot should stop at a quota exactly (S43). With room for one name, a `mkdir` under way did not keep another thread from making a file.
After the late answer to a rename across shards, 4 MiB fitted into a quota of 3. So they did after a late answer with a write lease, which was so before the lanes too.

**Cause** A leader screens each commit against the usage that has been applied, which leaves out the session's other lanes. And a client took the room in every answer for the latest, though a commit might have used it since.

**Fix** At a shard, a session's commits that bear on a quota take turns (`screen`). An answer that another lane's has overtaken, or a lease that any commit's has, can only lessen the room that the client knows of.
Too little costs one question, since a client asks before it refuses. Local commits to different shards still report independently, so the limit is exact only within one shot, as the documents say.

**Test** `TestThreadsOfOneMountStopAtAQuotaOnNames`, `TestALateAnswerInAnotherLaneBringsBackNoRoomInAQuota` and `TestALateLeaseBringsBackNoRoomInAQuota` failed before the fix.

**Cost** Under any quota, a create waits for the same mount's `mkdir` at that shard, as it did before the lanes, and so do the local commits behind it. Removals and renames within a quota take no turn.

**Attack** A second reader found a third answer that [brought back room](bug-late-answer-about-a-quota-brings-back-room.md), now fixed. By reading, the turns cannot deadlock: a commit takes one, before it locks anything, and no prepare, decision or recall needs one.
A commit that waits for a shard that is away keeps its turn. Then the mount's creates under a quota at that home shard wait, and so do the closes and releases behind them, and its own snapshots behind those writes. They all did before the lanes.
A postponed commit gives its turn back.

# A snapshot waits for a shard that is down, though that holds nothing of it any more

**State** Open.

**Found by** An independent tester of the metadata (a model). Line numbers are those of ced2b657.

A file of another shard is moved into a shot and out again. Later that shard's crew is paused. `mkdir shot/.snap/review` then waits, until the script kills it after 30 s.

**Kind** Other broken promise.

**Promise** Y10: "A shard that is down delays no snapshot of which it holds nothing."

**Needs** Several crews, one of them away, and anything of that crew in the directory at any earlier time.

**Seen** 2 of 2 runs. The control, with the pause but without the two moves, takes under 5 s.

**Cause** A directory's set of shards only grows (`extend` in `internal/meta/timeline/tree.go:152`), and `createSnapshot` waits for all of it.
By reading, a subdirectory that was removed or moved away does the same, so a long-lived sequence comes to depend on every crew.

**Proposed fix** Not tried. Let a shard leave a directory's set by a timeline entry, once its sum below it is zero and nothing of its is prepared there. Diffs use the set for the past too (`spread`), so they need one that still only grows.
Or narrow Y10 to shards that have never held anything there. Undoing only a move that is taken back passes the script, and leaves removals.

By reading, that takes two steps, since an inode can arrive between a shard's answer and the entry: mark the shard as leaving, let `extend` clear the mark all the way up, and only then ask.
The snapshot's own list must leave the shard out too, or a recovery would take it for remains. Every recovery must undo it all, and no restore may be under way.
Nothing tells the timeline that a file has left, so something must also scan the directories. A mistake would let a late write into a snapshot.

**Test** `TestReproducers/meta-snapshot-waits-for-a-shard-it-has-left`, which is expected to fail.

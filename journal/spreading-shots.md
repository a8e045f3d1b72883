# Spreading shots over the shards

A directory never changes its shard, and only the top three levels were dealt out. A studio whose shows begin at `/mnt/prod/studio/shows`
therefore had all its work on one shard, however many it added. But a shot should stay on one shard: its snapshot then waits for only that one, and its renames are local.

## Options (reasoned; only the last was built)

| Option | Why not |
|---|---|
| An operator marks the directories whose children are dealt out | Every new show and sequence needs it, and forgetting cannot be undone. |
| Count only the levels that branch | `/mnt/prod/studio` has siblings too, and they use up the levels. |
| Go by names such as `sh0100` | It guesses, and `v003` looks the same. |
| Deal out below any directory with many subdirectories | A shot's departments and versions would be scattered. |
| Deal out below any large tree | It is simple, and a small tree is always local. But the first hundreds of empty shots would land on one shard. |
| **That, and also below the first wide directory of a path** | Chosen. |

The timeline counts each directory's descendants. With 256 of them, a directory's further subdirectories are dealt out. So are those of a directory
with eight subdirectories, unless one above it, other than the root, has as many. In a young tree that is the sequence, and its ninth shot already goes elsewhere.

At first that was all, and the run with 100 million files showed what it missed. The files had spread well, but the load was a new, small show, and all its saves went to one shard.
So a directory now also counts as large if it and its siblings are large on average. A new show or sequence beside grown ones then spreads from its first subdirectory.

The rule cannot know what a directory will become, and errs in three ways. In a young tree, a sequence below a wide directory keeps its shots together until it has 256 directories.
A shot of more than 256 directories spreads those that are then made in its largest parts, and if shots are so large on average, their departments. And one of the first eight shots of a young tree spreads its ninth department, if that is made
before the sequence has eight shots. None of these affects a promise.

## The price

Each `mkdir`, `rmdir` and move now rewrites the timeline's record of every ancestor, in memory. `scripts/spreading` ran the commit before the change and 4a541fd, which lacks the clause on siblings, in turns, on
one virtual machine of 8 cores. The tree is Go's source, with 11,478 files in 1,324 directories, unpacked four levels down. [Raw results](results/many-files/spreading.txt).

| | Before | After |
|---|---|---|
| `tar x`, s | 84.6, 73.8, 66.1 | 65.1, 69.3, 73.0 |
| `rm -rf`, s | 18.4, 17.5, 16.0 | 18.3, 16.9, 16.7 |
| The main job's p99 save, ms | 14.2, 17.0, 15.1 | 12.9, 35.5, 13.6 |

The differences are within those between rounds, except for one p99 that we cannot explain. The main job's shots lie in the top three levels, so the rule places them as before.

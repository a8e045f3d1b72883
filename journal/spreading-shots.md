# Spreading shots over the shards

A directory never changes its shard, and only the top three levels were spread. A studio whose shows begin at `/prod/studio/shows`
therefore had all its work on one shard, however many it added. But a shot should stay on one shard: its snapshot then waits for only that one, and its renames are local.

## Options (reasoned; only the last two were built)

| Option | Why not |
|---|---|
| An operator marks the directories whose children are spread | Every new show and sequence needs it, and forgetting cannot be undone. |
| Count only the levels that branch | Siblings of `/prod/studio` use up the levels, and a studio with one show scatters every shot's departments. |
| Go by names such as `sh0100` | It guesses, and `v003` looks the same. |
| Spread below any directory with many subdirectories | A shot's departments and versions would be scattered. |
| Spread below any large tree | It is simple, and a small tree is always local. But the first hundreds of empty shots would land on one shard. |
| That, and below the first directory of a path with eight subdirectories (6374c5b) | A studio's first eight shows still share a shard. `TestAFewShowsSpreadBelowALongPath` demands more. |
| **Large trees, and a directory that is wider than all its ancestors** | Chosen. |

The timeline counts each directory's descendants. With 256 of them, a directory's further subdirectories are spread. It also counts as large if it and its siblings are
large on average: 6374c5b's run with 100 million files had all its saves go to one shard, since the load was a new, small show. And a directory spreads once it has more
subdirectories than any ancestor but the root, unless one of those has eight. Below `/prod/studio/shows` that is from the second show.

The rule cannot know what a directory will become, and errs in three ways. In a young tree, a sequence below a wide directory keeps its shots together until it has 256 directories.
A shot of more than 256 directories spreads those that are then made in its largest parts. And the first few shots of a young tree spread some of their departments.
None of these affects a promise.

## Old data

Directories that were made before format level 2 are not counted, and no migration counts them: the count only steers new directories, and the rule on width needs none.
An old sequence therefore counts as large once it has gained 256 directories.

## The price

Each `mkdir`, `rmdir` and move now rewrites the timeline's record of every ancestor, in memory. It already read them all. The same counting was timed for 6374c5b, on 8 cores, with Go's source tree four levels down:
`tar x` took 84.6, 73.8 and 66.1 s before and 65.1, 69.3 and 73.0 s after, and `rm -rf` 18.4, 17.5 and 16.0 s against 18.3, 16.9 and 16.7. It has not been timed again.

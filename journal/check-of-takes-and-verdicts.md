# A check of takes, the verdict and sync

A model that had written none of the three read their code, and used them through two mounts of real clusters, with and without TLS. It had about half an hour.

## What it found

| Case | Outcome | Test |
|---|---|---|
| `--when-complete` named a snapshot of a failed task's checkpoints, which `snapshot frames` then refused | It waits for the takes too | shows.sh |
| A show was complete though a shot's take had written nothing, since shots were found by their sequences | The survey lists each `.takes` | shows.sh |
| A show, or the comp's directory, was complete with an outdated comp | Fixed | shows.sh |
| A show's snapshot that had a take's name passed for that take's own, so other takes and the range were left out | Fixed | shows.sh |
| A comp with `--input SHOT/render`, begun during a second take, had the first take's frames. The shot was safe | [See below](#comps) | comps.sh |
| A task that got EIO for a lost texture went on, and was accepted | Strict tasks fail | lost-data.bash |
| A cancelled take's checkpoints were complete | Fixed by the author of takes | only-take-cancelled.sh |
| `sync` removed the range and the ACL of an empty destination, with no snapshot | Fixed. A mode or an owner alone still takes none, or every first import would leave one | `TestSyncLosesNothingInRealmfs` |
| `sync --dry-run` listed the changes of a send that would be refused for its snapshot's name | Fixed | The same |
| A texture that the task's user may not read | [Open](fixed/bug-take-is-safe-without-an-unreadable-texture.md) | Marked |
| A command that skips an old frame and converts it in place | [Open](fixed/bug-task-passes-off-an-older-takes-frame.md) | Marked |
| Half a pass that no take declares, or a shot within a shot | [Open](fixed/bug-shot-is-safe-beside-an-undeclared-pass.md) | Marked |

The mount does not know which task a page is read for. So an EIO in a snapshot fails all of that mount's strict tasks that have pinned it, and a retry clears those that did not need the file.

### Comps

| Option | |
|---|---|
| Compare the frames' times with the comp's begin | It trusts clocks, and a `touch` defeats it. |
| Demand `DIR@TAKE` of any input that has a take's outputs | A directory may have those of several takes. |
| **Note at `begin` which takes the input holds, and refuse one that is not safe there** | Chosen. The error comes before the farm has done any work, and the next take outdates the comp. |

An input that has the whole shot counts as reading no take, or each render would be outdated by the next comp. Nor does a snapshot that lacks `.takes`.

## What held

- **Accepted frames** lost their acceptance by a punched, zeroed or allocated range, a truncation, a write through an open file, a mapped store and `copy_file_range`, each seen from the other mount.
- **Good tasks** were accepted with mapped writes, `rsync --inplace`, a preallocation, a move from scratch on either file system, and a remount in mid-frame. A refusal outlasted a remount.
- A fence failed its task, which could write nothing more, and the requeue succeeded. A rollback of `render` alone failed its task. A shot that was renamed went on, and one that was moved failed. On a mirror in another cluster a task failed, and did not read other inputs.
- **Without a take,** 34 ways of writing a frame again were each refused, also with `--since` and in a clone, a live `sync` and a sent snapshot. The exception is documented: an old frame that was given an mtime before `--since`.
  They covered renames, exchanges, links, placeholders, killed writers, staged and remade directories, rollbacks and clones. The untouched shot passed all five checks.
- **`sync`** ran 32 times on random trees, with hard links, changes of type, `--delete`, `--checksum`, and live and snapshot sources. All that changed was in a snapshot and in the dry run, which changed nothing.
  So it was for a user who is not the owner, a pinned task, a file that was open on another mount, links to the outside, and binds within the destination.

## Seen, and left

- If most frames have the wrong size, `take status` names the right ones, and requeuing those does not help.
- Two spellings of one output, such as `b.####.png` and `b.#.png`, are two outputs. The older take's task may still start, and the newer take is then rightly unsafe.
- A snapshot of `SHOT/render` itself has no `.takes`, and is judged as frames without a take.
- `--dry-run` says "remove" of a directory that its own snapshots will keep. The run empties it, and fails.
- `sync` removes any name that starts with `.realmfs-sync-`, and takes no snapshot for it.

## Not tried

bd3f0ca6 itself: every rewritten shot was refused, so there was nothing to compare. Nor a change of leader, render credentials beyond the existing tests, the console in a browser, real renderers, large takes, or `sync` under faults.

## Failed and void runs

- shows.sh failed once by its own fault: it read a file before the command had made that.
- lost-data.bash took up to 179 s with two lost reads, each of which waits for a minute. It now has one.
- Three runs that were to break a pin were void. One had a wrong flag. In the others the task could still read its input 3 s after the break, so it missed nothing.
- Two runs that were to fence a task were void, since the paused mount had given up its lease. One of the two spellings was void, by a wrong path.

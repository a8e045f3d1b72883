# Judging by files, in one function

## The problem

Three releases had mended "safe to review" case by case. A judge that goes by the frames' bytes alone still found 68 of 456 bad states safe.
The verdict kept one take for each pattern's text, so it missed split jobs, other paddings and frames beyond a take. And there were four verdicts:
`snapshot frames`, `--when-complete` and the console's rows and panes each had their own way to the shots above and below.

## What was chosen

A file belongs to the newest take, not cancelled, that declares its path (`internal/take/ownership.go`). The takes of all shots in sight go into one list, each with
the way to its shot, so a nested shot needs no code of its own. A take and its fixes are one job. A job that has lost some files to another job, and kept some, is mixed:
that one rule covers a test of a few frames, a shorter retake, and a beauty alone over beauty and depth.

`take.Judge` takes a directory with its ancestors, from a mount or from the servers. It runs the survey, which finds the shots below, and then judges each job for its files in that directory.

| Question | Options | Choice |
|---|---|---|
| Comparing two outputs | A set of all paths, at up to 3 million for each take. Refusing a second spelling in `begin`, which leaves old takes wrong. Comparing frames only if the texts before the first `#` and after the last allow a match. | The last. Equal patterns compare their frames' numbers, and most other pairs cost two string tests. |
| A snapshot of `render` alone has no declarations | Calling it complete, as before. Calling each one unchecked. Using the live declarations that are older than it. | The last. Where no declaration is in sight, as in a copy or under a limited credential, a frame with a take's stamp and no acceptance is unchecked. |
| A frame is accepted after its take's snapshot | Replacing the snapshot, which loses frames and stops the comps that read it. Taking one under another name, which the usual script would not use. Refusing in `take wait`. | The last, and only if the bytes differ, so that a duplicate task does no harm. |
| Sizes differ | Naming the minority. Naming all. | All, in two groups. Only that keeps the promise that a requeue helps. |

## Wrong guesses

- The walk upwards first ended where the device changes. Inside `realmfs pin` it then asked made-up directories for `.takes`, was refused, failed a strict task, and `--when-complete` waited for ever. It now ends at the nearest mount point.
- To see whether a directory had been moved since a snapshot, I compared its live inode number with that in the snapshot. A mount gives those different numbers.
- Comparing a requeued frame with the snapshot's waited a minute for data that had been given up for lost. An existing test showed it.
- I trusted the takes of every ancestor. A tester took a shot over from a sticky directory above it.
- A take's own snapshot left out an older job by the files that it still had, and so passed a new beauty beside an old depth. It now goes by what the job has declared.

## Left as it was

`take status` and `take wait` judge one take, with the same code, and not the shot around it. A shot without takes is judged as before.
In the console, the rollback's dialog can print an error twice and offers a removal that it then refuses, and the advice after a swap of directories can go in a circle.

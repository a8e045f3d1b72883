# Designs that are built, and not in the product

Their commits are in the history, and their code is not in the tree.
To take one up, run `git diff BASE COMMIT -- . ':!journal' | git apply -3`, and `go generate ./internal/wire/pb` if it changes a `.proto`.

| Design | Base | Commit | What it needs before a merge |
|---|---|---|---|
| [A journal in front of the Raft log](raft-journal.md), with the cheaper apply | 8d7b6292 | f1cfbd11 | A gain that is worth a format, and a check by somebody else |
| [Small writes behind a gate](gate.md) | fa3d0681 | e5465662 | A way to keep [three sentences of the semantics](gate.md#decision), and its table of problems |
| The gate for `O_RDWR` too, unsafely | fa3d0681 | 08187734 | It is only a trial. |
| [Probes of a save's time](the-tail-of-a-save.md), with trials of the turns | 8d7b6292 | 1737749a | They are only trials. |

# Designs that were built, and are not in the product

Their code was only in commits that [have been lost](README.md). To take one up, build it anew from its entry, which has the design, the figures and the open problems.

| Design | The label of its build | What it needs before a merge |
|---|---|---|
| [A journal in front of the Raft log](raft-journal.md) | f1cfbd11 | A gain that is worth a format, and a check by somebody else |
| [Small writes behind a gate](gate.md) | e5465662 | A way to keep [three sentences of the semantics](gate.md#decision), and its table of problems |
| The gate for `O_RDWR` too, unsafely | 08187734 | It was only a trial. |
| [Probes of a save's time](the-tail-of-a-save.md), with trials of the turns | 1737749a | They were only trials. |

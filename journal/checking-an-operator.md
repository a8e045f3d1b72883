# Checking what an operator relies on

Listing the documents' promises afresh showed some that no recorded history checked under faults: the audit, quotas,
revocation, drains, rolling restarts and a mount that starts first. They are behind `torture --operator`, so that a seed
without it gives the load and the faults that it always did. Only the audit is judged in every run, as that adds no load.

- **Quotas need no model.** A model would have to guess what failed calls did. So the load walks the directory, asks for
  the count, and records both. Quotas that are never reached put all the other load, with its links, moves and
  rollbacks, under the count too. They are also what hung a shard, in the second minute of the first run.
- **The audit** must have each deed at least as often as it succeeded, and at most as often as it was tried. We got
  releases wrong twice: one of a snapshot that is not held does nothing, and neither does a second.
- **A drain** first proved little. We emptied the drained store and one more, and a planted bug that let the store go at
  once passed, since two good copies were left. Now the stores are also cut off from each other, and the drain must not finish.
- **A rolling restart** is recorded as a fault of no node, so the judge excuses nothing.
- **Crowds.** A mount treats many small files of one write apart, and the load hardly ever looked like that. With
  `--crowds` a print in that path counted 3,563 writes in 50 s.

Both bugs in `link` were found by the old load, three times in all. Reading the
record gave a guess, and pausing the stores, so that a call waits behind a write, made each happen every time. The
first script for each showed nothing: one needed a name that had just changed, the other the rename's lookup before the
other client's rename.

# `backup create --keep 1` did not free what was removed just before it

**State** Fixed.

**Found by** An independent tester of the operator's tools (a model). It also shows on ced2b657.

**Cause** Removed files stay as orphans for some seconds, and the backup's cut has those.

**Fix** If the shards had anything to trim, and an older backup has expired, the command waits for as long as that backlog shrinks, and makes a second backup.
What a backup holds is unchanged, so none can lack data. A file that is still open, or that is not gone after 5 s without progress, is held as before.
So are the orphans in a backup with another `--keep`, or in the first one, which free nothing anyway.

Leaving orphans out of a cut would change what the stores keep for every backup. Waiting before the cut would put off every such backup on a busy farm,
and the torture round that kills `backup create` within a second would only ever hit that wait.

**Test** `TestABackupThatReplacesAllOthersFreesWhatWasJustRemoved` in `internal/lab/sim`.

**Cost** On a farm that keeps removing files, `--keep 1` reads the metadata twice, and takes 5 s or more longer.

**Its tester** (a model) found that the second backup could expire, without a word, one that had been made between the two. The report now names it (`TestABackupThatReplacesAllOthersNamesOneThatWasMadeMeanwhile`).

# A store whose disk gives wrong bytes just as it starts after a crash deletes its latest writes

**State** Fixed.

**Kind** Lost data, if that store had the last copy. That is beyond P4.

**Seen** In a test of the engine, reads gave zeros and no error during the replay after a power cut. The version was left out, and its segment deleted seconds later.

**Cause** A replay cannot tell a record that it misread from a torn tail, or from the end of the log. Both are usual after a crash.

**Fix** An orderly stop leaves an empty file, `closed`, once the index has every record. A start that does not find it is [wary](bug-store-rebuild-deletes-what-it-misread.md):
it keeps all old segments until the store has caught up. Keeping only the replayed ones would lose the bases of patches. If a version is then missing, removing `index` has everything read again.

**Test** `TestAReplayThatReadWrongBytesDeletesNothing` in `internal/store/engine/wrongread_test.go`, for a new version and for a patch. Both were seen to fail without the fix.
`TestAnOrderlyRestartHoldsNoSpaceBack` shows that other restarts pay nothing.

**Cost** After a crash, and once after the upgrade, a store frees no old space until it has listed its groups and fetched what it lacks. A shard that is away puts that off until it is back,
and a version that nobody has, unless it was known to be lost before the crash, until it is deleted or given up. Meanwhile the planner still counts that garbage as room. A stop takes two more syncs, and a start one.
The limits of wariness apply here too.

**Attack** A second reader filled three stores in the simulation, crashed them, and deleted everything. The space came back, also with one store dead for good, which brought out [an older bug](bug-store-died-full-keeps-the-cluster-full.md).
With one lost file it does not until that is given up: [a new bug](bug-store-lost-file-holds-space-after-a-crash.md). The fix stays, since that needs a loss first, loses nothing more, and one command ends it.
By reading: a store with no groups is reassured before its first report, and a start that fails leaves no `closed`. If an older `index` is put back beside `closed`, its replay is not wary; remove `closed` with it.

**Later** That last case is fixed too. A reviewer of the known issues (a model) asked for it. `closed` now holds the head of the index that was closed, and a start with any other index is wary.
Earlier releases ignore the contents, and leave the file empty, so the first start after an upgrade is wary once. `TestAnOlderIndexIsNotTakenForTheOneThatWasClosed` shows it.

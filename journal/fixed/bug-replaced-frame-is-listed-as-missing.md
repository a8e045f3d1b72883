# `realmfs who` and a take can call a file missing while a rename replaces it

**State** Fixed.

**Seen** By reading only. Nobody has met it in a run.

**Found by** A reader of the code (a model).

**Cause** A listing gives the names first and their attributes next. A file that had gone in between counted as missing.

**Fix** Such a page is listed again, up to ten times.

**Cost** None otherwise.

**Test** `TestAFileThatARenameReplacesIsListedAgain` in `internal/mount/control`, with a made-up listing.

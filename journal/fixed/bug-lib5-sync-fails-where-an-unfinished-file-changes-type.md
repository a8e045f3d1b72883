# `sync` failed where a directory took the place of an unfinished file

**State** Fixed.

**Found by** An independent tester of the clients (a model). It was in no release.

**Seen** "not kept: unfinished", and exit status 1. A second run succeeded.

**Cause** The copier took the mark off a name whose file it had removed, and whose directory it had yet to make.

**Fix** Marks are kept for files alone.

**Test** `TestSync`, "a directory can replace an unfinished file".

**Cost** None.

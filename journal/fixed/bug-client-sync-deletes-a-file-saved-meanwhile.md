# `sync` without `--delete` removed a file that was saved at the destination during the run

**State** Fixed.

**Kind** Lost data.

**Found by** An independent tester of the clients (a model).

**Seen** While a snapshot was being sent, a file was saved and synced in a directory that the copy had yet to enter. It was removed, no snapshot had it, and `sync` exited with 0.

**Cause** A send may remove what the last copy keeps. It took that for all that a diff, made at the start, did not name. So every later name counted as kept.

**Fix** Each name is looked up in that copy just before it goes, also below a directory that the source has removed. One that the copy lacks, or has with another size or time, is reported and stays, and no snapshot is taken.
A write to an old file in the instant between that look and its removal is still lost: see [the open bug](bug-mirror-overwrites-writes-at-its-destination.md), which has the same cause.

**Test** `TestSync/what_is_saved_meanwhile_is_not_removed`, which failed without the fix.

**Cost** Two more lookups for each name that is removed without `--delete`.

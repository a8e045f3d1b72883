# restic-snapshot restored half a frame of an unknown kind as finished

**State** Fixed.

**Found by** An independent tester of copies (a model).

**Seen** A writer died in the last frame of a `.jxl` sequence. The original was refused, and the restored shot was complete.

**Cause** The script kept apart only pictures and caches, but a verdict also takes numbered files of an unknown kind for frames.

**Fix** It keeps those apart too: a file with a digit in its name, apart from the extension, or below a directory that has a frame's kind of number.
To take every unknown kind would have moved open databases such as `sh010/shots.sqlite3` out of the main backup.

**Cost** An open file of an unknown kind that has a number and is no frame is restored from `unfinished.tar`.

**Test** `TestUnfinishedFramesOfAnyKindAndSpellingAreBackedUpApart`, in `internal/lab/e2e/copies`.

# `truncate` by path clears a dead writer's mark, and half a file is called complete

**State** Fixed.

**Found by** an independent tester of the clients (a model), at ebf2288e.

**Seen** A task was killed in the middle of a cache. A script then called `truncate` with the size that the file had, and the shot was complete. With `ftruncate` it was not.

**Cause** The mount told each handle that it opened which names are those of frames. A truncation by path opens a handle inside the client, which took the file for a log, for which any later writer will do.

**Fix** The mount tells its client once, and that goes for every handle.

**Cost** `KnowFrames` has moved from `client.File` to `client.Client`. A program that uses the library and does not call it still finishes a frame by any edit.

**Test** "A truncation by path" in `TestAWritersStateOutlastsWhatDoesNotConcernIt`, which fails without the fix.

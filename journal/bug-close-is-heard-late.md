# A snapshot just after a close can call the file unfinished for good

**State** Open.

**Known issue** Wrong answer, by a race: A snapshot just after `close` can show the file as still being written.

**Found by** An independent reader (a model), who compared the manual and the journal with the list of known issues.

**Cause** The kernel tells of the last close only after `close` has returned, and a snapshot waits for no client. [Eight tests](test-changes.md#tests-that-raced-word-of-a-close) wait for that word.

**Test** None yet.

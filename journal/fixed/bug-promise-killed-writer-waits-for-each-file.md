# In an outage, a killed program stayed half a second for each file that it had written

**State** Fixed.

**Found by** An independent tester of the promises (a model).

**Seen** With 12 open files and the stores paused, it ended 6.5 s after SIGKILL. S19 says 1 s. The last release has it too.

**Cause** An exit sends one FLUSH after another, and each waited 0.5 s before it looked whether its caller was dying.

**Fix** The mount remembers the threads that it has found dying, and their later requests look at once.

**Test** `TestAKilledWriterOfManyFilesEndsDuringAnOutage`.

**Cost** None.

# A fenced session could keep its locks for long, by telling of its closes one at a time

**State** Fixed.

**Seen** In the simulation, with 1 ms for each message, a session with 6,000 open files was fenced, and then told of one close every few milliseconds. Its lock was freed after 6 to 8.5 s instead of 0.2 s.
A session may have 65,536 such files on a shard. The real client stops telling once it learns of the fence.

**Cause** It came with [taking closed files before the sweep](bug-closed-files-are-taken-for-abandoned.md). The leader still heeded a session that had ended, and each word put off the sweep by one command.

**Fix** The leader ignores word of closes from a session that has ended on its shard. What goes before the sweep can then only shrink.

**Test** `TestAFencedSessionCannotHoldUpItsSweepWithWordOfCloses` in `client/many_closes_test.go`. Without the fix it fails, since the late word is heeded.

**Cost** A close that reaches the shard after its session's end always leaves the file unfinished. Before, that depended on whether the sweep had come to it.

**Attack** A second reader found nothing, by reading only. The check and the note share one view of the state, so a close in flight counts before the session's end or not at all, and then its file is only taken
for unfinished. A session that leaves has its marks taken away before it is answered. A poll also tells of closes, but is refused once the session has ended, so only one that is under way can still add some.

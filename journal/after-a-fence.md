# What a fenced mount may still do

## The problem

Two histories broke promises through the mount, though the servers had refused every late commit.

- A node wrote half a frame, which its mount committed unasked. It was paused and fenced, and another node rendered the
  frame again. The first woke, and its `write` took a new lease in a new session and corrupted the finished frame (P5).
  We had failed only the descriptors that lost a write.
- A node lost a write to a fence, ran a child process, and created `done`. A snapshot had `done` beside an empty frame (P2).
  The child's `exec` had closed its copy of the descriptor, and we had counted the EIO of that close as the report.

## Which descriptors fail

All that were open for writing when the session was lost. A program opened its file in the belief that it was the writer, and
the fence is what let somebody else take over. Failing only the files that others have changed since would spare some
long-lived logs, but the other writer may start a moment after that check.

A `close` or an `fsync` with nothing left to commit asks no server, so it could succeed before the mount had heard of the fence.
It now waits for an answer if no heartbeat or poll has been accepted for 30 s. So does an open for writing, or its descriptor
would be counted with the old session and fail for nothing. Polls count as well as heartbeats, so that saves go on while only the
timeline is down. A healthy mount pays a look at the clock.

The kernel writes a mapped page back through any descriptor that has mapped the file. So write-back is refused for a file until its
fenced descriptors are closed. That can fail an innocent new mapping, loudly; the alternative lets a fenced program's stores in.

## What counts as reporting a loss

These were reasoned about, not measured.

| Rule | Verdict |
|---|---|
| Any error returned, as before | FUSE sends the same FLUSH for every close of every duplicate. |
| A FLUSH from the process that opened the file | Guesses at the caller. Process ids fail in containers, and a shell closes duplicates of its own. |
| Only the final release | The strictest, but a daemon that has seen EIO from `fsync` and keeps its file open would stop the mount for ever. |
| An error from a write, a truncation or an `fsync`, or the final release | Chosen. |

With the chosen rule, a later write succeeds only after a program has been handed the error by a call that it made on that
very open file, or after the last `close` has returned it. A program that ignores the error, or exits without looking, is then
like one that ignores EIO on a local disk. Nothing can tell it from one that has looked, and it must not stop the mount for ever.
Errors from locks and from the kernel's write-back don't count, since no writer need have seen them.

The kernel sends RELEASE after `close` has returned, so a program that retries at once can overtake it. A change that finds
the mount stuck therefore waits for up to 1 s, if every handle concerned has just failed a FLUSH or a write-back. The wait decides
nothing: without a release the change still fails.

## The final release was not enough

The chosen rule let an exit count as the report, and `render >frame && touch done` then left `done` beside an empty frame. A release now
counts only if the writer's own `close` received the error: see [that bug](fixed/bug-mount-done-marker-without-frame.md).

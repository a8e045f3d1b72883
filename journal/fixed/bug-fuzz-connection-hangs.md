# `FuzzConnection` hung about once in 300 runs

**State** Fixed.

**Seen** On a busy machine the test waited for ever for its server's workers.

**Cause** The test, which stops a server by hand, left out `dismiss`. A worker that had finished before the stop waited for its next job. `Listen` has always called it.

**Fix** The test calls it too.

**Test** `FuzzConnection` in `internal/wire/transport`. With a sleep of 50 ms before the stop, it hung without the fix and passed with it.

**Cost** None known.

**Attack** A second reader found that the test now stops its server in the same order as `Listen`, and keeps all its checks. 2,000 runs of its corpus on a busy machine passed.

# `go test ./client` hung once

**State** Not found.

**Seen** Once, before 34e1abb. No dump of its goroutines was kept.

**Cause** Unknown. These tests run on a simulated clock, where a hang is a clock that stands still, or a wait without a limit while it runs on. What we tried:

- **Stress.** 191 runs of the whole package, in shuffled order and with 2, 3, 4 or 24 threads, on a machine whose load was mostly 80 to 140. All passed.
- **A mutex held while time passes**, which stops the clock as soon as another goroutine wants it. We built the tests with a runtime that reports every such mutex, wanted or not.
  It reported a planted one, and none in the runs with 24 threads. That covers only the paths that those runs took.
- **A loop that rests for no time.** We read the rests that are computed from a deadline in the write log, the session, the read leases, the reaper and the replica's loop, and saw none that can spin.
- **A lock or a channel that two tests share.** A search found none at package level.
- **The runtime's own hang in `Timer.Reset`** (<https://go.dev/issue/76052>). Go 1.26.8 lets go of the timer's lock before it fires it there.

**Fix** None. If it happens again, let it reach `-timeout`, or send SIGQUIT, and keep the dump.

**Test** None shows it.

**Cost** None known.

**Attack**

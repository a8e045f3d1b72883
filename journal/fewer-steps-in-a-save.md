# Fewer steps in a save

**Problem** The p99 save was 1.55 times MooseFS's, and `tar -x` took 2.5 times as long as on CephFS. We counted what a save does, and removed what no promise needs.

## What was removed

- **A `chown` or `chmod` that alters nothing makes no commit** (`client/same_attr.go`), if the file is open for writing and its ctime is under 10 ms old.
  We had [refused that](kept-leases.md#not-built), since the call moves the ctime. But before Linux 6.13 a local disk kept the ctime only to a clock tick.
  The client still makes sure that its record is the latest, and still confirms all earlier writes.
- **The client keeps its goroutines** (`internal/process/workers`). Each new one copied its stack several times on the way to the socket.
- **A store says how long it had a write's bytes,** and the client leaves that out of [its link's speed](way-of-the-bytes.md). Two frames at once had seemed too much for loopback, and went by way of a ping and a forwarder.
- **The mount guesses a writer's process,** and checks the guess with `tgkill`. Any thread but the main one had cost a read of procfs, between a create's commit and its answer.
- **A mount without clocks does not read the file that it has just made.** The kernel checks its permissions in the same `open`.

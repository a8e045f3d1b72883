# A user opened a file after another mount had closed its directory with `chmod 700`

**State** Fixed.

**Kind** Wrong answer.

**Cause** A call that starts inside a directory looks no name of it up, so only the kernel's request for its attributes can bring the new mode. If procfs showed that the call
did not climb by `..`, the mount answered that request from a record of up to a second ago.

**Fix** The shortcut is gone, with the reading of callers' memory. The request gets the latest mode, which a place lease gives without a call. The same holds for the directory's `.snap`.
With leases, the kernel may still keep the attributes of the mount's top for up to a second, as docs/semantics.md says.

**Test** `TestAUserInsideADirectoryMeetsItsNewModeAtOnce`, with and without leases.

**Cost** Without leases, each directory on a path costs a second round trip, [except in a `stat` or a read-only `open`](bug-paused-vm-reads-old-bytes.md).

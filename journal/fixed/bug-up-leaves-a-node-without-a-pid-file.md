# An `up` that was killed could leave a node that `down` did not stop

**State** Fixed.

**Seen** By reading, and then with a pipe in place of the pid file. A node that had been started just before SIGKILL ran on, and held its directory against the next `up`.

**Cause** The pid file can only be written once the process exists.

**Fix** The node waits on its standard input until the file is written, and exits if that pipe closes first (`internal/local/pidfile.go`).

**Test** `TestUpThatIsKilledLeavesNoNodeWithoutAPidFile` in `internal/lab/e2e` fails without the fix.

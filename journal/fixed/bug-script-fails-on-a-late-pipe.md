# A script of TestMounts failed though it had succeeded

**State** Fixed.

**Seen** Once, in a full run of CI beside two other runs of tests: `TestMounts/attributes` said "WaitDelay expired before I/O complete". The script had exited with 0, and starts nothing in the background.

**Cause** The test gave the pipe for a script's output one second to close, which does not depend on the script alone. A child that another scenario starts at that moment inherits the pipe, and closes it only
after the files that the test has open on a mount, each of which may wait for the servers. The test's own threads can also stall that long, on a page of a mount. The run does not show which of the two it was.

**Fix** The output goes to a file, through a pipe that the shell makes and no other scenario can inherit (`shell` in `internal/lab/e2e/mounts/main_test.go`). The system is unchanged.

**Test** `TestMounts` itself. No test forces the old failure.

**Cost** What a script leaves running with its output open must now end within the script's three minutes, and not within a second of its end.

**Attack** See [the changes to tests](../test-changes.md#the-output-of-a-script).

# After a fence, a script that closed its own redirection left a done marker without its frame

**State** Fixed.

**Seen** `{ echo pixels >&3; } 3>frame` and `exec >frame; echo pixels; exec >&-` lost their write, had status 0, and the mount took changes again.

**Cause** The writer's own `close` counted as the report. A shell throws that error away, and a script has no way to see it.

**Fix** The close of a shell never counts. The mount knows the usual shells by the name of their program (`isShell` in `internal/mount/fenced.go`).
One of another name is like any program that ignores the error of its `close`.

**Test** `TestACloseInAScriptReportsNoLoss` in `internal/lab/e2e/mounts/fence_test.go`, whose cases "numbered" and "explicit" fail without the fix.

**Cost** Such a script leaves the mount needing a reset, as does any program that is a part of BusyBox.

**Attack** It was found by attacking [an earlier fix](bug-mount-done-marker-without-frame.md). A second reader read the fix and ran its test, and found no fault.
The only shell in the load of `realmfs torture` is a child, whose close never counted.

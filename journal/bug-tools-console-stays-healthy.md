# The console goes on showing "Healthy" when its server and the whole cluster have fallen silent

**State** Open.

**Kind** Wrong answer.

**Promise** The console shows "the cluster's health" (`realmfs console --help`). Pausing or cutting off a node may cost time, but never a right answer.

**Needs** An open page, and a console process that is paused, or whose machine is cut off or loses power, so that no connection is reset. That is just when somebody looks at it. No data is at risk.

**Seen** Every time. With the console, all metas and all stores paused, the page shows a green "Healthy" and no notice for the 60 s that were watched. If only the metas are paused, it shows the problems.

**Cause** internal/console/page/kit.js:30. `fetch` has no time limit, and `poll` waits for it before it does anything else. The server's own limit of 15 s cannot help when it is the server that is silent. (Line numbers are those of 34e1abb.)

**Fix** None yet: worse bugs came first. This is proposed, and not proved. Give the polled calls `AbortSignal.timeout`, a little above the server's limit. With that the reproducer passed. The trap: frames, diffs and rollbacks may rightly take minutes, so the limit must not apply to every call.

**Test** `TestReproducers`, which runs `internal/e2e/reproducers/testdata/tools-console-stays-healthy/run`. It is expected to fail.

**Known issue** The console goes on showing "Healthy" if its own server falls silent. Reload it, or use `status`.

# The console goes on showing "Healthy" when its server and the whole cluster have fallen silent

**State** Fixed.

**Kind** Wrong answer.

**Promise** The console shows "the cluster's health" (`realmfs console --help`). Pausing or cutting off a node may cost time, but never a right answer.

**Needs** An open page, and a console process that is paused, or whose machine is cut off or loses power, so that no connection is reset. That is just when somebody looks at it. No data is at risk.

**Seen** Every time. With the console, all metas and all stores paused, the page shows a green "Healthy" and no notice for the 60 s that were watched. If only the metas are paused, it shows the problems.

**Cause** internal/console/page/kit.js:30. `fetch` has no time limit, and `poll` waits for it before it does anything else. The server's own limit of 15 s cannot help when it is the server that is silent. (Line numbers are those of 34e1abb.)

**Fix** The three calls that the page polls are given up after 20 s, a little above the server's own limit for them. The health then shows as "Unknown". Other calls keep their time.

**Test** `TestConsole` in internal/console, whose last step holds every call back in the browser. The original reproducer passes.

**Cost** That test takes 20 s longer.

**Attack** A second reader checked that the server gives all three polled calls 15 s, so that the page gives up none which could still succeed. The original reproducer passes. Its author saw each new Go test fail without the fix.

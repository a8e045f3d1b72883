# A paused meta stalls saves for 5 s in a small farm, if mounts have just begun to relay through it

**State** Open.

**Known issue** Hang or false error, by one fault: A paused meta stalls saves for 5 s if mounts have just begun to relay through it.

What follows is its finder's report. Its lines of code are those of the commit at which it was found.

- **Harm:** hang (5 s). No answer is wrong. It is not [the paused leader](bug-paused-leader-delays-a-save-past-a-second.md), whose delay is an election's: here the shard's leader is well, and can be reached.
- **Promise:** O36: a paused meta delays saves for under 1 s in a small farm.
- **Needs:** two ordinary faults in a row. The metas stall for a few seconds, and one of them is paused within about a second of their return. `status` says healthy in between.
- **Showed:** in 3 of 3 runs at ebf2288e (5.0 to 5.2 s), and in 0 of 1 with `CONTROL=1`, which leaves the stall out (12 pauses, up to 1.15 s).
  With all three resumed at the same instant it showed by chance, in 3 of 60 pauses.

**Cause.** After 1.5 s of silence a mount takes a detour to the leader through another member (`internal/wire/relay.go`, `needsDetour`). Stacks of a stalled mount show its `Renew` in `detour.Call`.
When that member falls silent, `search` asks everybody but the leader itself (`router.go:239`), and `tryDirect` runs only as a new attempt begins (`watch.go:55`). So the call waits out `attemptLimit`, 5 s.

**Proposed fix.** If the route has a `via`, let `search` ask its leader directly too.

**Test** `internal/lab/e2e/reproducers/testdata/check-paused-relay-stalls-saves-for-5s`, which is expected to fail.

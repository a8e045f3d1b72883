# Bugs that the tests found

## The Raft host's random test hung (a bug in the test)

**Symptom.** About one schedule in a thousand never ended.
**Cause.** The test makes log syncs take simulated time. Pebble's `Close` syncs with its mutex
held; a compaction waited for that mutex, and under `synctest` the clock stands still while
anything waits for a mutex. A real disk cannot cause this.
**Fix.** Syncs take time only while the member runs, not while it opens or is torn down after
its disk has been copied. The faults, the load, the seeds and the checks are the same.

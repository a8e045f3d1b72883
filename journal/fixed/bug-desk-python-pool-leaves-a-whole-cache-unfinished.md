# The end of a pool's idle workers leaves a whole file unfinished

**State** Fixed.

**Found by** An independent tester of the clients and connectors (a model). ced2b657 is right.

**Seen** Workers of Python's `with Pool()` wrote through an inherited descriptor, and were ended by SIGTERM. Their parent synced and closed the file. It stayed "still being written".

**Cause** The death by a signal of any process that has written through a handle marks the file (`noteDeath`).

**Not tried** Letting SIGTERM pass if the opener later syncs or closes. A pool that ends on an error makes the same calls with half a file, which would then be called safe.

**Fix** The report no longer says that it is still being written. It states the fact: its writer died. Only a rewrite or a take's acceptance clears that. The manual says to close and join the pool.

**Test** killed-writer.sh in internal/lab/e2e/mounts.

**Second reader** A model agrees that this ends it. The shot is still refused, but for a reason that is true, and that the report gives.

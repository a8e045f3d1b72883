# A take accepted a frame with an outsider's bytes

**State** Fixed.

**Found by** a check of TK2. A program outside the take wrote into a frame that a task had open on the same mount, and in turn into a file of another shard. The task succeeded, and the take was safe.
The same cause failed 1 of 77 sound tasks on a busy mount, as "partly written by somebody else".

**Cause** The answer to a step across shards lacks the inodes of all shards but one, so the client makes up a record for those. That record kept the stamp from before the step, and the next write built its own stamp on it.

**Fix** The record gets the change's stamp and loses its acceptance, as on the shard.

**Test** `TestAStepAcrossShardsHidesNoWriterFromTheNext`, which shows both errors without the fix.

# A take is safe with a PNG that is the head of a killed run on the tail of another

**State** Fixed.

**Found by** an independent tester of the core (a model), at ebf2288e.

**Seen** A slow run had made its frame, and its duplicate delivered that. The slow run then began to write, and was killed. The file still ended as a PNG does, so a retry that skips existing frames accepted it.

**Cause** Another run's bytes were foreign only to a handle that had written before. Any run that overwrote its own take's frame in place, and was killed, did the same.

**Fix** Once a task overwrites bytes of another run of its step, all of that run's bytes are foreign until they are replaced. So are those of any step, to a task of the first, and all of them if the task itself has made the file.
A run that only appends to what it has found, and a later step that patches a frame, still build on it.

A flag in the stamp could have let the patching task itself accept the mixture, and no other. It needs a new format, and would accept a shorter frame that keeps the old one's tail.

**Cost** A retry that resumes a checkpoint by patching it in place is refused, with "partly written by somebody else". It must save the file anew.

**Test** The cases "overtaken", "overwritten" and "rendered again" of `TestAFrameOfTwoRunsIsMixedUnlessOneHasWrittenAllOfIt`, which fail without the fix.

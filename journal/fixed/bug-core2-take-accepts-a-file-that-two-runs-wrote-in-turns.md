# A take is safe with a file that two runs wrote in turns, each part by an open of its own

**State** Fixed.

**Found by** an independent tester of the core (a model), at ebf2288e.

**Seen** A task and its duplicate each ran `header >FILE`, and later `body >>FILE`. Both succeeded, and the take was safe with one header and two bodies.

**Cause** The stamp asked whether the *handle* had written before, and each append had a new one.

**Fix** [A task remembers its files](bug-core2-take-accepts-a-frame-emptied-under-its-writer.md). If it changes one again after another writer, all that is there is foreign.

It knows them by their inodes. If the duplicate has put a new file in the old one's place, an append to that looks like a retry that resumes, and is accepted unless the duplicate writes again.
Refusing that would refuse every such retry.

**Cost** None beyond that fix's.

**Test** "Written in turns" in `TestAFrameOfTwoRunsIsMixedUnlessOneHasWrittenAllOfIt`, which fails without the fix.

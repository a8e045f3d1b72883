# A render that lists the frames of a running take below its input is safe without some

**State** Open.

**Known issue** Wrong answer, by plain use: A render that lists the frames of a running take below its input is safe without some.

What follows is its finder's report. Its lines of code are those of the commit at which it was found.

- **Harm:** wrong answer. A frame made from two of three cache files is accepted, and the take is safe.
- **Promise:** docs/takes.md: "A task then fails if it opens a frame that the other take has yet to deliver, or looks for one that is missing, or lists its directory."
- **Needs:** plain use. The input is `assets`, a simulation runs as a take in `assets/smoke`, and the renderer finds the cache by a wildcard.
- **Showed:** 2 of 2 runs at 730ce292, 0 of 1 controls. ebf2288e has it too.

**Cause.** The two mends do not meet. `readsOf` in `internal/take/reads.go` judges a listing only by `awaitedFrom`, and `Awaited` has only the shots at and above an input. `declarerOf`, which looks below, is not asked about listings.

**Proposed fix.** For a listing, look for the shots above that directory, and fail if a standing take has an output there of which the input lacks a frame.

**Test** `internal/lab/e2e/reproducers/testdata/mends4-render-lists-a-running-take-below-its-input`, which is expected to fail.

# A render of a cache that is half of one take and half of the next is safe, if that lies below its input

**State** Open.

**Known issue** Wrong answer, by plain use: A render is safe though it read half of one take and half of the next, if that shot lies below its input.

What follows is its finder's report. Its lines of code are those of the commit at which it was found.

- **Harm:** wrong answer. A render of `sim2 sim2 sim1` is accepted, and its take is safe.
- **Promise:** docs/takes.md: "A task then fails if it opens a frame that the other take has yet to deliver".
- **Needs:** plain use. The input is `assets`. A simulation in `assets/smoke` is being run again when the render begins. With `--input assets/smoke` (the control) `begin` refuses.
- **Showed:** 2 of 2 runs at 730ce292, 0 of 1 controls. ebf2288e has it too.

**Cause.** `readsOf` in `internal/take/reads.go` asks `declarerOf` only about files that are missing or unaccepted. An older take's accepted frame passes, though a newer take has declared it and not delivered it. `Awaited` would catch that, but has no shots below an input. The simulation's shot lies outside the render's, so `take wait` does not find it outdated later.

**Proposed fix.** Ask about each accepted file too, and fail if the newest standing take that declared it when the input was pinned is not the one of its receipt.

**Test** `internal/lab/e2e/reproducers/testdata/mends4-render-mixes-two-takes-below-its-input`, which is expected to fail.

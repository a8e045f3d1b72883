# A comp misses a running layer whose directory has been cleared away, and is safe

**State** Open.

**Known issue** Wrong answer, by plain use: A comp is safe without a running layer whose directory had been cleared away.

What follows is its finder's report. Its lines of code are those of the commit at which it was found.

- **Harm:** wrong answer. The shot is safe with a comp that lacks a whole layer.
- **Promise:** docs/takes.md: "A task then fails if it opens a frame that the other take has yet to deliver, or looks for one that is missing".
- **Needs:** plain use. Somebody clears `render/bg` away after `take begin`, which `remakeDirs` provides for. A comp with the shot as its input begins before a task of `bg` has made it again.
- **Showed:** 2 of 2 runs at 730ce292, 0 of 1 controls (the directory stays). ebf2288e has it too.

**Cause.** The lookup that fails is that of `bg`. `noteMissed` in `internal/mount/opened_files.go` drops it, since `mayBeFrame` finds no digit. `Awaited.has` would not match it either, as that name has no frame number.

**Proposed fix.** Note the miss of an awaited output's directory, or of one above it. Or refuse to begin if an input lacks such a directory.

**Test** `internal/lab/e2e/reproducers/testdata/mends4-comp-misses-a-layer-whose-directory-is-gone`, which is expected to fail.

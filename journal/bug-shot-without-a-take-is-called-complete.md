# Without a take, a mixed shot can be called complete

**State** Open.

**Known issue** Wrong answer, by plain use: Without a take, a shot is called complete if two jobs each wrote some of its frames once, or a pass has not begun.

**Found by** An independent reader (a model), who compared the manual and the journal with the list of known issues.

See [the verdict without guesses](verdict-without-guesses.md). A pass that nobody declared cannot be known, but frames of two jobs could be reported.

**Test** `internal/lab/e2e/reproducers/testdata/shot-without-a-take-is-called-complete`, which is expected to fail.

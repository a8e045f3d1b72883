# Snapshots keep old modes, and a limited client learns facts above its subtrees

**State** Open.

**Known issue** Way in, by intent: A `chmod` hides nothing from older snapshots, `du` counts what its user cannot read, and a limited client sees attributes above its subtrees.

**Found by** An independent reader (a model), who compared the manual and the journal with the list of known issues.

See [weaknesses](weaknesses-and-promises.md).

**Test** `internal/lab/e2e/reproducers/testdata/old-modes-and-facts-above-a-subtree`, which is expected to fail.

# A cancelled take that has removed an undeclared pass leaves the shot safe, and a repeated job may differ

**State** Fixed.

**Seen** The pass was not missed. And `take begin --job` with other inputs or another `--fixes` said "Began", and kept the first.

**Found by** A reader of the code (a model).

**Cause** A cancelled take gave up its paths in earlier snapshots too. A repeat was compared only by frames and outputs.

**Fix** A missing file is given up only with contents that are newer than its take. A repeat must name the same inputs, by the links that the take has kept, and the same `--fixes`.

**Cost** None.

**Test** `TestCases/files`, in `internal/lab/e2e/takes`.

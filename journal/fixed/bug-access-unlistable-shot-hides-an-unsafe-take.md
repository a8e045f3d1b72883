# For a user who may not list the shot, the frames of an unsafe take are complete

**State** Fixed.

**Seen** `snapshot frames SHOT/render` told root that it was not safe, and a reviewer that it was complete.

**Found by** An independent tester of the product's guards (a model).

**Cause** The search for shots above ended at the first error.

**Fix** Ancestors are opened only as ways, which needs no right to list them. Declarations that cannot be read make the verdict "unchecked". So does an unaccepted frame of a take that is out of sight.

**Cost** A complete tree's frames are listed once more.

**Test** `TestCases/dailies`, in `internal/lab/e2e/takes`.

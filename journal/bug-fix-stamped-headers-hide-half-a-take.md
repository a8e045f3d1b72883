# Half a second take is safe once every frame has been patched

**State** Open.

**Found by** An independent tester of the check's fixes (a model).

**Seen** Frames 1-2 of four were rendered again, and then a tool patched four bytes of each. The shot was safe, with a snapshot of the first take or without. The last release does the same.

**Cause** By reading, the check takes any change of a frame for a new rendering, both in comparing snapshots and in ordering writes.

**Fix** None yet. A patch no longer counts as a rewrite, which is not enough.

**Test** internal/lab/e2e/reproducers/testdata/fix-stamped-headers-hide-half-a-take/run, which is marked.

# A second sync gives a copy another verdict than its original

**State** Open.

**Found by** An independent tester of the check's fixes (a model).

**Seen** A first take was synced while it ran and at its end, and its tasks removed test frames. It was safe, and its copy was mixed, as in the last release.
Half a take that evened out a mended frame was mixed, and its copy was safe. `mirror` and a first copy were right about that one.

**Cause** `historiesFor` (internal/snapshot/send/rewrites.go) restores the order of writing only if the originals' counts differ. Otherwise the copy keeps the order in which its files were copied. That matters if the copy's own counts differ, and to `mixtureByMends`.

**Fix** None. We had no time to try restoring the order whenever an original or a copy has a predecessor.

**Test** internal/lab/e2e/reproducers/testdata/copy-loses-the-order-of-its-frames/run, which is marked. It shows the first case.

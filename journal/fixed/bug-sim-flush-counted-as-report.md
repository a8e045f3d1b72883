# Ten seeds of the simulation failed with "a flush counted as the report of a loss"

**State** No bug. The test was wrong, and has been replaced.

**Seen** TestFaults 770195, 770824, 771025, 772462, 880172, 881355, 881598, 882647 and 883261, and TestGrowth 881017. All ten were replayed at 34e1abb, and failed.

**Cause** In each, r2 and r3, which share a mount, begin to recover at the very instant of the failure. One checks that the client is still stuck after its flushes, while the other closes its own files, which rightly reports their loss.

**Fix** The rule is now judged for each handle: one that held the client up before its flush must still do so, and the client must be stuck. See [test changes](../test-changes.md).

**Test** `closeAfterLoss` in `internal/lab/sim/renderer_test.go`. With only this rule changed, all ten seeds pass at 34e1abb. With a flush made to count there, it fails 4 of the first 40 seeds.

**Cost** None known.

**Attack** A second reader agreed with the cause. The new rule missed a flush that frees a later handle, so all handles are now noted before the first flush, and judged after the last.

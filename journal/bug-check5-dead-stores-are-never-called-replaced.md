# After the code had narrowed, dead stores were never called replaced

**State** Fixed.

**Found by** An independent tester of the promises (a model).

**Kind** A wrong answer of `status` (O5, O15, O46). New since ced2b657.

**Seen** Two of six stores died under coded data, which moved to a narrower code. All data was whole, but `status` said for good that copies were being made. 4 of 4 runs.

**Cause** The emptied sets of the old width counted as narrow, and so kept the dead stores as former members that widen them.

**Fix** A column that is whole, and whose set holds nothing and gets nothing, keeps no former member. That alone failed the test: the last report of a dead former member still counted as data in the set. It no longer does once that store is out.

**Test** `TestDeadStoresCountAsReplacedOnceTheDataHasANarrowerCode` in `internal/lab/sim`.

**Cost** None.

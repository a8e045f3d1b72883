# A stripe was lost if more pieces than it has parity had one bad block each

**State** Fixed.

**Found by** a reviewer of the known issues (a model), by reading. It had been listed as a limit.

**How it showed.** Three pieces of a 3+2 stripe each had one bad block, in different places. All three files gave EIO, where three copies would have mended each other.

**Cause.** A rebuild read whole pieces, and took a damaged one for missing.

**Fix.** If too few pieces are sound, and enough exist, `salvagePiece` decodes each block of 64 KiB from the pieces that are sound there. The result is checked against the stripe's checksum.

**Tests.** `TestAStripeOutlivesMoreDamagedPiecesThanItHasParity`, and `TestPiecesThatAreDamagedInDifferentBlocksMendEachOther` for pieces of unequal lengths.

**Cost.** A rebuild that fails makes one more read of no bytes for each piece.

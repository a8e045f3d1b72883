# A frame was declared lost although each of its blocks was sound on two disks

**State** Fixed.

**Seen** Each of three copies had one bad block, in another place. Nothing was repaired, and the read did not end.

**Cause** Repair took a version only whole, from one peer.

**Fix** If no peer has a whole copy, repair puts one together from the damaged ones, its own included, halving each range that none can give (`salvage.go`). Only then does the version
count as sourceless. The scrub tries the same for a version that was given up, so an early `--give-up` does no harm. A client's read sets repair off, and waits for it.
At first each such try made the other stores want the version again, so that they never came to rest. Damage that is known no longer does.

**Test** `TestCopiesThatAreDamagedInDifferentBlocksRepairEachOther` in `internal/store`.
Each was seen to fail without the fix, and the original reproducer now passes.
`TestCopiesThatCannotBeMendedAreLeftInPeaceOnceGivenUp` failed with the first form of the fix.

**Cost** Each try at a version without a source asks every peer once more, for no bytes. The mended copy needs room on one store.

**Attack** A second reader reran the reproducer and read `salvage.go`. Each range is checked against its checksums, the halving ends at the first byte that no copy has, and a peer that is
silent keeps the version from counting as sourceless. Nothing was found.

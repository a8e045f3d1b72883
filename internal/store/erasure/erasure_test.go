package erasure

import (
	"bytes"
	"errors"
	"fmt"
	"math/bits"
	"math/rand/v2"
	"slices"
	"testing"

	"github.com/realmfs/realmfs/internal/placement"
	"github.com/realmfs/realmfs/internal/wire"
	"github.com/realmfs/realmfs/internal/wire/pb"
)

func encode(t *testing.T, data, parity uint32, versions ...[]byte) (*pb.Stripe, [][]byte) {
	stripe := &pb.Stripe{DataColumns: data, ParityColumns: parity}
	for _, version := range versions {
		stripe.Entries = append(stripe.Entries, &pb.Stripe_Entry{Length: uint32(len(version)), Checksum: Checksum(wire.Checksums(version))})
	}
	pieces, err := Encode(stripe, versions)
	if err != nil {
		t.Fatal(err)
	}
	return stripe, pieces
}

func noise(count int) (versions [][]byte) {
	source := rand.NewChaCha8([32]byte{})
	for range count {
		version := make([]byte, 1+source.Uint64()%3000)
		_, _ = source.Read(version)
		versions = append(versions, version)
	}
	return versions
}

// Stored parity must decode in every later release, whatever the library's defaults become.
func TestParityAndChecksumsNeverChange(t *testing.T) {
	stripe, pieces := encode(t, 10, 3, bytes.Fields([]byte("one two three four five six seven eight nine ten"))...)
	const want = "[12b79eaaca 9df4c26413 9321e7b907] [96f7d7ddbf339361 d0484e0e14d3d702 fce85175f4fd9e32]"
	if got := fmt.Sprintf("%x %x", pieces[10:], stripe.ParityChecksums); got != want {
		t.Errorf("the parity is %s, and was %s", got, want)
	}
}

func TestAnyLossWithinTheParityIsRebuiltAndNoOther(t *testing.T) {
	for _, shape := range [][3]int{{3, 2, 3}, {3, 2, 1}, {10, 3, 10}, {10, 3, 2}} {
		stripe, pieces := encode(t, uint32(shape[0]), uint32(shape[1]), noise(shape[2])...)
		for mask := uint(1); mask < 1<<len(pieces); mask++ {
			left, lost := slices.Clone(pieces), []int(nil)
			for slot := range placement.Pieces(stripe) {
				if mask&(1<<slot) != 0 {
					left[slot], lost = nil, append(lost, slot)
				}
			}
			if len(lost) != bits.OnesCount(mask) || len(lost) > shape[1]+1 {
				continue
			}
			for _, slot := range lost {
				rebuilt, err := Rebuild(stripe, left, slot)
				if (err == nil) != (len(lost) <= shape[1]) || err == nil && !bytes.Equal(rebuilt[0], pieces[slot]) {
					t.Fatalf("%v without the slots %v gives other bytes for slot %d, or the error %v", shape, lost, slot, err)
				}
			}
		}
	}
}

func TestDamagedOrMisplacedInputsGiveAnErrorAndNoBytes(t *testing.T) {
	for name, spoil := range map[string]func([][]byte){
		"damaged":   func(pieces [][]byte) { pieces[1][0] ^= 1 },
		"misplaced": func(pieces [][]byte) { pieces[4], pieces[5] = pieces[5], pieces[4] },
	} {
		stripe, pieces := encode(t, 4, 2, noise(4)...)
		spoil(pieces)
		if rebuilt, err := Rebuild(stripe, pieces, 0); rebuilt != nil || !errors.Is(err, ErrMismatch) {
			t.Errorf("a %s piece gives the error %v", name, err)
		}
	}
}

// Parity that was computed wrongly has a checksum that fits it, so only decoding can tell.
func TestProveUsesEveryByteOfParity(t *testing.T) {
	for _, versions := range []int{1, 2, 3, 10} {
		for wrong := range 3 {
			stripe, pieces := encode(t, 10, 3, noise(versions)...)
			if err := Prove(stripe, pieces); err != nil {
				t.Fatal(err)
			}
			parity := pieces[10+wrong]
			parity[len(parity)-1] ^= 1
			stripe.ParityChecksums[wrong] = Checksum(wire.Checksums(parity))
			if err := Prove(stripe, pieces); !errors.Is(err, ErrMismatch) {
				t.Errorf("with %d versions, a wrong last byte of parity %d gives %v", versions, wrong, err)
			}
		}
	}
}

func TestPiecesThatAreDamagedInDifferentBlocksMendEachOther(t *testing.T) {
	const block = wire.ChecksumBlock
	var versions [][]byte
	for i, length := range []int{3*block + 5, 3 * block, block + 7} {
		versions = append(versions, bytes.Repeat(noise(3)[i], 4*block)[:length])
	}
	stripe, pieces := encode(t, 4, 2, versions...)
	for _, c := range []struct {
		badBlock map[int]int // By slot.
		mended   bool
	}{{map[int]int{0: 0, 1: 1, 2: 1, 4: 2, 5: 0}, true}, {map[int]int{0: 1, 2: 1, 5: 1}, false}} {
		for wanted := range c.badBlock {
			piece, err := RebuildByBlocks(stripe, wanted, func(slot int, into []byte, offset int) bool {
				bad, damaged := c.badBlock[slot]
				return (!damaged || bad != offset/block) && copy(into, pieces[slot][offset:]) == len(into)
			})
			if (err == nil) != c.mended || c.mended && !bytes.Equal(piece, pieces[wanted]) {
				t.Errorf("with the bad blocks %v, slot %d gives other bytes, or the error %v", c.badBlock, wanted, err)
			}
		}
	}
}

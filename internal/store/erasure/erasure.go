// Package erasure computes the parity of a stripe, and pieces from other pieces. It does no I/O.
//
// The code is Reed-Solomon with the library's default matrix, which is therefore part of the stored
// format. Short versions count as padded with zeros, and so do empty slots. The library gives wrong
// bytes and no error for a damaged or misplaced input, so every result is checked against the stripe.
package erasure

import (
	"encoding/binary"
	"errors"
	"fmt"
	"hash/fnv"
	"slices"

	"github.com/klauspost/reedsolomon"

	"github.com/realmfs/realmfs/internal/placement"
	"github.com/realmfs/realmfs/internal/wire"
	"github.com/realmfs/realmfs/internal/wire/pb"
)

// ErrMismatch means that bytes are not those which a stripe has recorded for their slot.
var ErrMismatch = errors.New("the bytes do not match the stripe's checksum")

// Checksum condenses the wire.Checksums of a whole version.
func Checksum(sums []uint32) uint64 {
	hash := fnv.New64a()
	_ = binary.Write(hash, binary.BigEndian, sums) // A hash takes anything.
	return hash.Sum64()
}

// Length returns the length of the piece in a slot.
func Length(stripe *pb.Stripe, slot int) (length int) {
	if slot < len(stripe.Entries) {
		return int(stripe.Entries[slot].Length)
	}
	for _, entry := range stripe.Entries {
		length = max(length, int(entry.Length))
	}
	return length
}

// Check fails with ErrMismatch unless the bytes are the piece of a slot.
func Check(stripe *pb.Stripe, slot int, piece []byte) error {
	var want uint64
	if slot < len(stripe.Entries) {
		want = stripe.Entries[slot].Checksum
	} else {
		want = stripe.ParityChecksums[slot-int(stripe.DataColumns)]
	}
	if len(piece) != Length(stripe, slot) || Checksum(wire.Checksums(piece)) != want {
		return fmt.Errorf("slot %d of stripe %d: %w", slot, stripe.Id, ErrMismatch)
	}
	return nil
}

// Encode takes the bytes of a stripe's entries. It returns the pieces by slot, and sets the checksums of the parity.
func Encode(stripe *pb.Stripe, versions [][]byte) (pieces [][]byte, _ error) {
	width := placement.WidthOf(stripe)
	pieces = make([][]byte, width.Columns())
	copy(pieces, versions)
	for slot := width.Data; slot < len(pieces); slot++ {
		pieces[slot] = make([]byte, Length(stripe, slot))
	}
	code, shards, err := prepare(stripe, pieces)
	if err != nil {
		return nil, err
	}
	if err := code.Encode(shards); err != nil {
		return nil, err
	}
	stripe.ParityChecksums = nil
	for _, parity := range pieces[width.Data:] {
		stripe.ParityChecksums = append(stripe.ParityChecksums, Checksum(wire.Checksums(parity)))
	}
	return pieces, nil
}

// Rebuild computes the pieces of some slots from the others. It takes them by slot, with nil for those that are absent.
func Rebuild(stripe *pb.Stripe, pieces [][]byte, slots ...int) (rebuilt [][]byte, _ error) {
	code, shards, err := prepare(stripe, pieces)
	if err != nil {
		return nil, err
	}
	required := make([]bool, len(shards))
	for _, slot := range slots {
		shards[slot], required[slot] = nil, true
	}
	if slices.Max(slots) < int(stripe.DataColumns) {
		err = code.ReconstructSome(shards, required)
	} else {
		err = code.Reconstruct(shards)
	}
	if err != nil {
		return nil, fmt.Errorf("decoding stripe %d: %w", stripe.Id, err)
	}
	for _, slot := range slots {
		piece := shards[slot][:Length(stripe, slot)]
		if err := Check(stripe, slot, piece); err != nil {
			return nil, err
		}
		rebuilt = append(rebuilt, piece)
	}
	return rebuilt, nil
}

// RebuildByBlocks computes the piece of a slot from damaged ones, of which enough must be sound at each block.
// It reads a part of a slot's piece with read, which reports whether that is there and sound.
func RebuildByBlocks(stripe *pb.Stripe, wanted int, read func(slot int, into []byte, offset int) bool) ([]byte, error) {
	width, piece := placement.WidthOf(stripe), make([]byte, Length(stripe, wanted))
	code, err := newCode(width)
	if err != nil {
		return nil, err
	}
	for offset := 0; offset < len(piece); offset += wire.ChecksumBlock {
		block := piece[offset:min(offset+wire.ChecksumBlock, len(piece))]
		if read(wanted, block, offset) {
			continue
		}
		shards := make([][]byte, width.Columns())
		for slot, have := 0, 0; slot < len(shards) && have < width.Data; slot++ {
			shard, stored := make([]byte, len(block)), 0
			if slot < len(stripe.Entries) || slot >= width.Data {
				stored = min(Length(stripe, slot)-offset, len(block))
			}
			if slot != wanted && (stored <= 0 || read(slot, shard[:stored], offset)) {
				shards[slot], have = shard, have+1
			}
		}
		if err := code.Reconstruct(shards); err != nil {
			return nil, fmt.Errorf("decoding stripe %d at byte %d: %w", stripe.Id, offset, err)
		}
		copy(block, shards[wanted])
	}
	if err := Check(stripe, wanted, piece); err != nil {
		return nil, err
	}
	return piece, nil
}

// Prove checks all pieces of a new stripe, and then decodes its longest versions
// without their own pieces, so that every byte of parity is put to use.
func Prove(stripe *pb.Stripe, pieces [][]byte) error {
	var data, parity []int
	for slot := range placement.Pieces(stripe) {
		if err := Check(stripe, slot, pieces[slot]); err != nil {
			return err
		} else if slot < len(stripe.Entries) {
			data = append(data, slot)
		} else {
			parity = append(parity, slot)
		}
	}
	slices.SortStableFunc(data, func(a, b int) int { return Length(stripe, b) - Length(stripe, a) })
	// A decoding uses only as much parity as it lacks versions, so a short stripe takes several.
	for used := range slices.Chunk(parity, len(data)) {
		some := make([][]byte, len(pieces))
		for _, slot := range slices.Concat(data, used) {
			some[slot] = pieces[slot]
		}
		if _, err := Rebuild(stripe, some, data[:len(used)]...); err != nil {
			return err
		}
	}
	return nil
}

// prepare returns the pieces at one length, as the library needs them. Those that have it already are not copied.
func prepare(stripe *pb.Stripe, pieces [][]byte) (reedsolomon.Encoder, [][]byte, error) {
	width, shards := placement.WidthOf(stripe), slices.Clone(pieces)
	length := Length(stripe, width.Data)
	for slot, piece := range pieces[:width.Data] {
		if slot >= len(stripe.Entries) || piece != nil && len(piece) < length {
			shards[slot] = make([]byte, length)
			copy(shards[slot], piece)
		}
	}
	code, err := newCode(width)
	return code, shards, err
}

func newCode(width placement.Width) (reedsolomon.Encoder, error) {
	return reedsolomon.New(width.Data, width.Parity, reedsolomon.WithMaxGoroutines(1), reedsolomon.WithInversionCache(false))
}

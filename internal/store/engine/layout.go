package engine

import (
	"math/bits"
	"slices"

	"github.com/realmfs/realmfs/internal/realm"
	"github.com/realmfs/realmfs/internal/wire"
)

const (
	// blockSize is the unit in which blobs are checksummed and freed. It is the
	// protocol's, so a client's checksums go to the disk as they are.
	blockSize = wire.ChecksumBlock
	maxBlocks = realm.ObjectSize / blockSize
	// maxExtents bounds what a read gathers and an index entry holds. A version
	// that would have more is written out whole.
	maxExtents = 128
)

// ID names a version, as pb.Version does.
type ID struct {
	Group, Shard    uint32
	Session, Number uint64
	Digest          realm.Digest
}

// Context is the snapshot context under which a version was written.
type Context struct {
	Realm, Sequence uint64
}

// Range is a stretch of a version.
type Range struct {
	Offset, Length uint32
}

func (r Range) end() uint32 { return r.Offset + r.Length }

type segmentID uint32

// place is a position in the log.
type place uint64

func placeAt(segment segmentID, offset int64) place { return place(segment)<<32 | place(offset) }
func (p place) segment() segmentID                  { return segmentID(p >> 32) }
func (p place) offset() int64                       { return int64(uint32(p)) }

// blobID is the place of the record that first held the blob. Compaction does
// not change it, so moving a blob touches none of the versions that use it.
type blobID place

// ownBlob stands for the blob of a record whose place is not known yet.
const ownBlob blobID = 0

// extent says that a range of a version is found in a blob.
type extent struct {
	Range
	blob blobID
	from uint32 // Where in the blob it starts.
	of   uint32 // The blob's length.
}

// clip returns the part of the extent that lies in [start, end).
func (x extent) clip(start, end uint32) (extent, bool) {
	start, end = max(start, x.Offset), min(end, x.end())
	return extent{Range{start, end - start}, x.blob, x.from + start - x.Offset, x.of}, start < end
}

// blocks is a set of the blocks of a blob.
type blocks uint16

// Larger objects need a wider set: this overflows if they are raised without one.
const _ blocks = 1<<maxBlocks - 1

func blocksOf(from, length uint32) blocks {
	if length == 0 {
		return 0
	}
	return blocks(1<<((from+length-1)/blockSize+1) - 1<<(from/blockSize))
}

func (b blocks) has(i int) bool           { return b>>i&1 != 0 }
func (b blocks) covers(other blocks) bool { return other&^b == 0 }
func (b blocks) first() int               { return bits.TrailingZeros16(uint16(b)) }
func (b blocks) last() int                { return bits.Len16(uint16(b)) - 1 }

// layout is what a version consists of. Bytes in no extent are zeros.
type layout struct {
	length  uint32
	context Context
	marks   uint8
	extents []extent // Ascending, not overlapping, none empty.
}

// markDamaged says that some block failed its checksum, or could not be read. The others still serve.
// The lowest bit of the marks is no longer used, and may be set on older disks.
const markDamaged = 1 << 1

// markTrashed says that the version is in the trash (trash.go).
const markTrashed = 1 << 2

func (l *layout) inTrash() bool { return l != nil && l.marks&markTrashed != 0 }

// own gives a name to the blob of the layout's own record.
func (l *layout) own(id blobID) {
	for i := range l.extents {
		if x := &l.extents[i]; x.blob == ownBlob {
			x.blob = id
		}
	}
}

// within returns the parts of the extents that lie in [start, end).
func within(extents []extent, start, end uint32) []extent {
	var parts []extent
	for _, x := range extents {
		if part, ok := x.clip(start, end); ok {
			parts = append(parts, part)
		}
	}
	return parts
}

// overlay lays the ranges, whose bytes follow each other in an ownBlob of the
// given length, over the first keep bytes of a base.
func overlay(base []extent, keep uint32, ranges []Range, length uint32) []extent {
	var extents []extent
	var done, from uint32
	for _, r := range ranges {
		if r.Length > 0 {
			extents = append(extents, within(base, done, min(r.Offset, keep))...)
			extents = append(extents, extent{r, ownBlob, from, length})
			done, from = r.end(), from+r.Length
		}
	}
	return append(extents, within(base, done, keep)...)
}

// uses returns the blocks that the extents need, by blob.
func uses(extents []extent) map[blobID]blocks {
	used := make(map[blobID]blocks, 1)
	for _, x := range extents {
		used[x.blob] |= blocksOf(x.from, x.Length)
	}
	return used
}

// contents describes the bytes that a record holds of a blob: the present
// blocks, one after another.
type contents struct {
	length  uint32 // Of the whole blob, as first written.
	present blocks
	sums    [maxBlocks]uint32
}

func (c *contents) blockLength(i int) int { return min(blockSize, int(c.length)-i*blockSize) }

// size returns the length of some blocks together.
func (c *contents) size(set blocks) int {
	size := 0
	for i := range maxBlocks {
		if set.has(i) {
			size += c.blockLength(i)
		}
	}
	return size
}

// position returns where a present block starts among the record's bytes.
func (c *contents) position(i int) int { return c.size(c.present & (1<<i - 1)) }

// blob is the index's entry for a blob. It goes when no block has a user.
type blob struct {
	contents
	at     place  // Of the record that holds it now.
	header uint32 // That record's header length.
	origin ID     // The version that brought it.
	users  [maxBlocks]uint32
}

func (b *blob) shared() bool { return slices.Max(b.users[:]) > 1 }

// footprint is what a blob that is in use takes of the disk, without garbage.
func (b *blob) footprint() int64 { return int64(b.size(b.live())) + int64(b.header) }

func (b *blob) live() blocks {
	var live blocks
	for i, users := range b.users {
		if users > 0 {
			live |= 1 << i
		}
	}
	return live
}

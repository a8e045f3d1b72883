package sums

import (
	"encoding/binary"
	"math"
	"syscall"

	"github.com/realmfs/realmfs/internal/meta/kv"
	"github.com/realmfs/realmfs/internal/wire/pb"
)

// Sum is what some inodes add up to, or a change to that. It is exact whatever the
// order of the changes, although a few thousand sparse files outgrow 64 bits.
type Sum struct {
	Bytes  int64 // The sizes of regular files.
	Stored int64 // The same without their holes.
	Files  int64 // Inodes of every type.
	Dirs   int64 // Those of them that are directories.

	wraps int64 // How many times 2^64 the bytes are more than Bytes.
	links int64 // How often link groups name the directory, or one below it.
}

// Of returns what an inode, which may be nil, adds to each directory above it.
func Of(inode *pb.Inode) Sum {
	switch {
	case inode == nil:
		return Sum{}
	case inode.Mode&syscall.S_IFMT == syscall.S_IFREG:
		return Sum{Bytes: int64(inode.Size), Stored: int64(min(inode.Allocated, inode.Size)), Files: 1}
	case inode.Mode&syscall.S_IFMT == syscall.S_IFDIR:
		return Sum{Files: 1, Dirs: 1}
	}
	return Sum{Files: 1}
}

// Plus returns the sum of both.
func (s Sum) Plus(o Sum) Sum {
	return s.carry(Sum{s.Bytes + o.Bytes, s.Stored + o.Stored, s.Files + o.Files, s.Dirs + o.Dirs, s.wraps + o.wraps, s.links + o.links}, o.Bytes > 0)
}

// Minus returns the difference.
func (s Sum) Minus(o Sum) Sum {
	return s.carry(Sum{s.Bytes - o.Bytes, s.Stored - o.Stored, s.Files - o.Files, s.Dirs - o.Dirs, s.wraps - o.wraps, s.links - o.links}, o.Bytes < 0)
}

// carry counts the wrap, if the bytes went the other way than they should have.
func (s Sum) carry(result Sum, shouldGrow bool) Sum {
	if shouldGrow && result.Bytes < s.Bytes {
		result.wraps++
	} else if !shouldGrow && result.Bytes > s.Bytes {
		result.wraps--
	}
	return result
}

// ClampedBytes returns the bytes, or the nearest number from 0 to math.MaxInt64.
func (s Sum) ClampedBytes() uint64 {
	switch {
	case s.wraps > 0:
		return math.MaxInt64
	case s.wraps < 0:
		return 0
	}
	return uint64(max(0, s.Bytes))
}

// sumSize is the length of a stored Sum:
//
//	| bytes | stored | files | dirs | wraps | links |
const sumSize = 6 * 8

func (s Sum) appendTo(out []byte) []byte {
	for _, n := range [...]int64{s.Bytes, s.Stored, s.Files, s.Dirs, s.wraps, s.links} {
		out = binary.BigEndian.AppendUint64(out, uint64(n))
	}
	return out
}

func decodeSum(value []byte) Sum {
	at := func(i int) int64 { return int64(kv.Key(value).UintAt(8 * i)) }
	return Sum{at(0), at(1), at(2), at(3), at(4), at(5)}
}

package device

import (
	"os"

	"github.com/hanwen/go-fuse/v2/fuse"
)

// MaxWrite is the size of the pieces into which the kernel cuts a long write(). It does
// not mark the last piece, so a shorter one is the only sign that the write() is over.
// The number of pages is prime, so that hardly any write ends with a full piece.
//
// The kernel also ends a piece when it refers to MaxRequest of the caller's memory,
// counted in whole pages. A piece has half as many, so that it fills up first even when
// a writev's buffers are single pages that each straddle two.
const MaxWrite = 127 << 12

// negotiate notes what the kernel offers, and lets requests have more pages than go-fuse
// would, which derives their number from MaxWrite.
func (d *Device) negotiate(request, answer []byte) {
	d.mapsDirect.Store(as[fuse.InitIn](request).Flags64()&fuse.CAP_DIRECT_IO_ALLOW_MMAP != 0)
	as[fuse.InitOut](answer[outHeaderSize:]).MaxPages = uint16(MaxRequest / os.Getpagesize())
}

// MapsDirectHandles reports whether the kernel allows a shared mapping of a file that
// was opened with FOPEN_DIRECT_IO, as Linux does from 6.6 on.
func (d *Device) MapsDirectHandles() bool { return d.mapsDirect.Load() }

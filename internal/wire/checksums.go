package wire

import (
	"hash/crc32"
	"runtime"

	"github.com/realmfs/realmfs/internal/realm"
	"github.com/realmfs/realmfs/internal/wire/pb"
)

// DigestOf returns the digest in a version's name.
func DigestOf(v *pb.Version) realm.Digest {
	return realm.Digest{High: v.GetDigestHigh(), Low: v.GetDigestLow()}
}

// ChecksumBlock is how many bytes one checksum covers.
const ChecksumBlock = 64 << 10

var castagnoli = crc32.MakeTable(crc32.Castagnoli)

// Checksums returns the CRC-32C of each ChecksumBlock of the pieces, taken as
// one run of bytes. The last block may be short.
func Checksums(pieces ...[]byte) []uint32 {
	var sums []uint32
	room := 0
	for _, piece := range pieces {
		for len(piece) > 0 {
			if room == 0 {
				sums, room = append(sums, 0), ChecksumBlock
			}
			n := min(room, len(piece))
			last := &sums[len(sums)-1]
			fetch(piece[:n])
			*last = crc32.Update(*last, castagnoli, piece[:n])
			piece, room = piece[n:], room-n
		}
	}
	return sums
}

// fetch brings bytes into the processor's cache. The CRC reads three places at once, in
// short runs, so nothing is fetched ahead for it, and it would spend most of its time waiting.
func fetch(b []byte) {
	const cacheLine = 64
	var sum byte
	for i := 0; i < len(b); i += cacheLine {
		sum += b[i]
	}
	runtime.KeepAlive(sum)
}

package replica

import (
	"crypto/sha256"
	"encoding/binary"

	"github.com/cockroachdb/pebble/v2"

	"github.com/realmfs/realmfs/internal/meta/kv"
)

// KeptDigests is how many of its latest commands a group can tell from those of another history.
// They take about 6 MB.
const KeptDigests = 1 << 18

// Digests is the prefix under which a machine keeps a running digest of each of its latest commands,
// in a ring. A crew that is put back with its memory keeps its leader, and uses its indexes again,
// so only the commands themselves tell its two histories apart.
type Digests kv.Key

func (d Digests) slot(index uint64) kv.Key { return kv.Key(d).Uint(index % KeptDigests) }

// Add returns the digest of a command and of all that the previous digest covers. It is never 0.
func (d Digests) Add(state *kv.State, previous, index uint64, command []byte) uint64 {
	own := sha256.Sum256(command)
	sum := sha256.Sum256(kv.Key(own[:]).Uint(previous).Uint(index))
	digest := binary.BigEndian.Uint64(sum[:]) | 1
	kv.Set(state, d.slot(index), kv.Key(nil).Uint(index).Uint(digest))
	return digest
}

// Differ reports whether an index is known to have had another digest. Neither one that has
// been forgotten nor a digest of 0, which is from an earlier release, proves anything.
func (d Digests) Differ(state pebble.Reader, index, digest uint64) (differ bool) {
	kv.Read(state, d.slot(index), func(value []byte) {
		differ = digest != 0 && kv.Key(value).UintAt(0) == index && kv.Key(value).LastUint() != digest
	})
	return differ
}

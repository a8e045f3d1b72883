package warrant

import (
	"crypto/hmac"
	"crypto/sha256"
	"encoding/binary"

	"github.com/realmfs/realmfs/internal/realm"
	"github.com/realmfs/realmfs/internal/wire/pb"
)

// A site cache must check permits without the cluster's secret, and without a round trip for each.
// So a permit has two parts:
//
//	| 16 bytes under the cluster's secret | 8 bytes under the credential's CheckKey |
//
// A store checks both. A cache checks the second, which also covers the first.
// A permit for only the first bytes of a version ends with their number, which both parts cover:
//
//	| 16 bytes | 8 bytes | length (4), big-endian |

const checkSize, lengthSize = 8, 4

func isPart(permit []byte) bool { return len(permit) == size+checkSize+lengthSize }

// PermittedLength returns how many bytes of a version its permit claims to cover.
func PermittedLength(v *pb.Version) uint32 {
	if !isPart(v.GetPermit()) {
		return realm.ObjectSize
	}
	return binary.BigEndian.Uint32(v.Permit[size+checkSize:])
}

// CheckKey checks the permits of one credential. It cannot make one that a server accepts.
type CheckKey []byte

// CheckKey derives the key for a credential.
func (k *Key) CheckKey(serial uint64) CheckKey { return k.sign(begin(checkKind).numbers(serial)) }

// derivedKey is a CheckKey that a Key has used lately.
type derivedKey struct {
	serial uint64
	key    CheckKey
}

// recentCheckKey spares a listing of many files the derivation for each.
func (k *Key) recentCheckKey(serial uint64) CheckKey {
	slot := &k.checkKeys[serial%uint64(len(k.checkKeys))]
	derived := slot.Load()
	if derived == nil || derived.serial != serial {
		derived = &derivedKey{serial, k.CheckKey(serial)}
		slot.Store(derived)
	}
	return derived.key
}

// tag returns the second part of a permit. A hash with the key in front is a sound MAC for messages of one length.
func (c CheckKey) tag(first []byte, v *pb.Version) [checkSize]byte {
	sum := sha256.Sum256(append(append(begin(checkKind), c...), first...).version(v))
	return [checkSize]byte(sum[:])
}

// partTag is tag for a permit that has a length.
func (c CheckKey) partTag(first []byte, v *pb.Version, length uint32) [checkSize]byte {
	sum := sha256.Sum256(append(append(begin(partCheckKind), c...), first...).version(v).numbers(uint64(length)))
	return [checkSize]byte(sum[:])
}

// Permits checks the permit that comes with a version. A session's pass does not count.
// The caller must also keep to PermittedLength.
func (c CheckKey) Permits(v *pb.Version) bool {
	permit := v.GetPermit()
	if isPart(permit) {
		tag := c.partTag(permit[:size], v, PermittedLength(v))
		return hmac.Equal(permit[size:size+checkSize], tag[:])
	}
	if len(permit) != size+checkSize {
		return false
	}
	tag := c.tag(permit[:size], v)
	return hmac.Equal(permit[size:], tag[:])
}

// HasPass reports whether a version comes with the pass of the session that wrote it, in place of a permit.
func HasPass(v *pb.Version) bool { return len(v.GetPermit()) == size }

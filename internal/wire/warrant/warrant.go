// Package warrant makes and checks the proofs that a client carries from one server
// to another, so that servers need not ask each other what it may do:
//
//	pass     timeline -> all    this credential opened this session
//	permit   shard -> store     this credential may read this version, or its first bytes
//	receipt  store -> shard     this store holds this version, of this length
//	seal     shard -> itself    this shard has applied this command
//
// Each is an HMAC-SHA-256 of a kind and some numbers, cut to 16 bytes, under a secret
// that the timeline draws once and gives to servers only. None expires: a version
// never changes, and the end of a session or an incarnation is checked apart.
//
// The package also seals what stores and site caches pass on for the shards (blobs.go).
//
// Only the secret is stored, in the Raft groups, so proofs outlast any crash.
package warrant

import (
	"crypto/aes"
	"crypto/cipher"
	"crypto/ed25519"
	"crypto/hmac"
	"crypto/rand"
	"crypto/sha256"
	"encoding/binary"
	"hash"
	"sync"
	"sync/atomic"

	"github.com/realmfs/realmfs/internal/realm"
	"github.com/realmfs/realmfs/internal/wire/pb"
)

const size = 16

// kind keeps one proof from passing for another.
type kind byte

const (
	passKind kind = iota + 1
	permitKind
	receiptKind
	digestKind
	hashKind
	sealKind
	checkKind
	attestKind
	partPermitKind
	partCheckKind
	editionKind
	questionKind
	pointerKind
	sharedSerialKind
	nameKind
	heldNameKind
)

// NewSecret draws a cluster's secret.
func NewSecret() []byte {
	secret := make([]byte, sha256.Size)
	rand.Read(secret)
	return secret
}

// Key is a secret, ready for use. It is safe for concurrent use.
type Key struct {
	macs     sync.Pool
	gcm      cipher.AEAD
	attester func() ed25519.PrivateKey

	checkKeys [64]atomic.Pointer[derivedKey] // By serial number.
}

// NewKey prepares a secret.
func NewKey(secret []byte) *Key {
	k := &Key{macs: sync.Pool{New: func() any { return hmac.New(sha256.New, secret) }}}
	// Neither fails with a key of this size.
	block, _ := aes.NewCipher(k.sign(message{byte(hashKind)}))
	k.gcm, _ = cipher.NewGCM(block)
	k.attester = sync.OnceValue(k.deriveAttester)
	return k
}

// message is what gets signed. All its numbers have eight bytes.
type message []byte

func begin(what kind) message { return append(make(message, 0, 192), byte(what)) }

func (m message) numbers(numbers ...uint64) message {
	for _, n := range numbers {
		m = binary.BigEndian.AppendUint64(m, n)
	}
	return m
}

func (m message) version(v *pb.Version) message {
	return m.numbers(uint64(v.GetGroup()), uint64(v.GetShard()), v.GetSession(), v.GetNumber(), v.GetDigestHigh(), v.GetDigestLow())
}

func (k *Key) sign(m message) []byte {
	mac := k.macs.Get().(hash.Hash)
	defer k.macs.Put(mac)
	mac.Reset()
	mac.Write(m)
	return mac.Sum(nil)[:size]
}

// Pass is given only to the process that opened the session, so that others with
// the same credential lack it.
func (k *Key) Pass(serial, session uint64) []byte {
	return k.sign(begin(passKind).numbers(serial, session))
}

// Owns reports whether a pass is that of a session, for this credential.
func (k *Key) Owns(serial, session uint64, pass []byte) bool {
	return hmac.Equal(pass, k.Pass(serial, session))
}

// Permit lets one credential read a version, and build on it. check.go has its layout.
func (k *Key) Permit(serial uint64, v *pb.Version) []byte {
	first := k.sign(begin(permitKind).numbers(serial).version(v))
	tag := k.recentCheckKey(serial).tag(first, v)
	return append(first, tag[:]...)
}

// PermitPart is Permit for only the first bytes of a version. Mounts and site caches know it from level.Four.
func (k *Key) PermitPart(serial uint64, v *pb.Version, length uint32) []byte {
	first := k.sign(begin(partPermitKind).numbers(serial, uint64(length)).version(v))
	tag := k.recentCheckKey(serial).partTag(first, v, length)
	return binary.BigEndian.AppendUint32(append(first, tag[:]...), length)
}

// Permits checks the proof that comes with a version. The pass of the session that
// wrote it is as good as a permit. The caller must also keep to PermittedLength.
func (k *Key) Permits(serial uint64, v *pb.Version) bool {
	if isPart(v.GetPermit()) {
		return hmac.Equal(v.Permit, k.PermitPart(serial, v, PermittedLength(v)))
	}
	return hmac.Equal(v.GetPermit(), k.Permit(serial, v)) || k.Owns(serial, v.GetSession(), v.GetPermit())
}

// Receipt is a store's word that it holds an object's version durably.
func (k *Key) Receipt(store uint32, incarnation uint64, object *pb.Object) []byte {
	return k.sign(begin(receiptKind).numbers(uint64(store), incarnation, uint64(object.GetLength()), object.GetSequence()).version(object.GetVersion()))
}

// Confirms checks a holder's receipt.
func (k *Key) Confirms(holder *pb.Staged_Holder, object *pb.Object) bool {
	return hmac.Equal(holder.Receipt, k.Receipt(holder.Store, holder.Incarnation, object))
}

// Seal lets a shard believe anybody who tells it of a point of its own log.
func (k *Key) Seal(shard realm.Shard, point *pb.LogPoint) []byte {
	numbers := []uint64{uint64(shard), point.Era, point.Reign, point.Index}
	if point.Digest != 0 { // Stores may still have points from before there were digests.
		numbers = append(numbers, point.Digest)
	}
	return k.sign(begin(sealKind).numbers(numbers...))
}

// Sealed checks a point's seal.
func (k *Key) Sealed(shard realm.Shard, point *pb.LogPoint) bool {
	return hmac.Equal(point.Seal, k.Seal(shard, point))
}

// Digest covers all that decides a new version's contents, its base's digest
// included. It becomes part of the version's name, so a client that sends two stores
// different bytes has made two versions.
//
// The bytes go through GCM's hash, which is several times faster than SHA-256. That
// hash resists collisions only while nobody sees its output, so it is signed and
// never sent. For the same reason the nonce may be fixed.
func (k *Key) Digest(write *pb.WriteRequest, data []byte) realm.Digest {
	m := begin(digestKind).version(write.Version).version(write.Base).
		numbers(uint64(write.Keep), uint64(write.Length), write.Context.GetRealm(), write.Context.GetSequence())
	for _, extent := range write.Extents {
		m = m.numbers(uint64(extent.Offset)<<32 | uint64(extent.Length))
	}
	sum := k.sign(k.gcm.Seal(m, make([]byte, k.gcm.NonceSize()), nil, data))
	return realm.Digest{High: binary.BigEndian.Uint64(sum), Low: binary.BigEndian.Uint64(sum[8:])}
}

package warrant

import (
	"bytes"
	"crypto/ed25519"
	"crypto/sha256"
	"encoding/binary"
	"slices"

	"github.com/realmfs/realmfs/internal/wire/pb"
)

// A mount does not trust a site cache with the bytes. A store attests to them, and the cache passes that on:
//
//	| length (4), big-endian | SHA-256 of each AttestedBlock | Ed25519 signature of the version's name and all that |
//
// Unlike the other proofs it is signed, since whoever checks it must not be able to make one.

// AttestedBlock is the unit in which a part of a version can be checked.
const AttestedBlock = 64 << 10

// AttestKey checks attestations.
type AttestKey []byte

// AttestKey returns the public key.
func (k *Key) AttestKey() AttestKey { return AttestKey(k.attester().Public().(ed25519.PublicKey)) }

func (k *Key) deriveAttester() ed25519.PrivateKey {
	return ed25519.NewKeyFromSeed(append(k.sign(begin(attestKind).numbers(0)), k.sign(begin(attestKind).numbers(1))...))
}

// Attest takes all the bytes of a version.
func (k *Key) Attest(v *pb.Version, data []byte) []byte {
	attestation := appendHashes(binary.BigEndian.AppendUint32(nil, uint32(len(data))), data)
	return append(attestation, ed25519.Sign(k.attester(), append(begin(attestKind).version(v), attestation...))...)
}

// AttestedLength returns the length of the version that an attestation describes, or 0 given none.
func AttestedLength(attestation []byte) uint32 {
	if len(attestation) < lengthSize {
		return 0
	}
	return binary.BigEndian.Uint32(attestation)
}

func appendHashes(to, data []byte) []byte {
	for block := range slices.Chunk(data, AttestedBlock) {
		hash := sha256.Sum256(block)
		to = append(to, hash[:]...)
	}
	return to
}

// Attests reports whether some bytes are all that a version has of a range of whole blocks.
func (a AttestKey) Attests(attestation []byte, v *pb.Version, offset, length int, data []byte) bool {
	end := len(attestation) - ed25519.SignatureSize
	if len(a) != ed25519.PublicKeySize || end < 4 || !ed25519.Verify(ed25519.PublicKey(a), append(begin(attestKind).version(v), attestation[:end]...), attestation[end:]) {
		return false
	}
	total, hashes := int(AttestedLength(attestation)), attestation[4:end]
	hashes = hashes[min(offset/AttestedBlock*sha256.Size, len(hashes)):]
	return len(data) == max(min(length, total-offset), 0) && bytes.HasPrefix(hashes, appendHashes(nil, data))
}

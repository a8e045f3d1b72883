package warrant

import (
	"crypto/aes"
	"crypto/cipher"
	"crypto/ed25519"
	"crypto/hmac"
	"crypto/sha256"
	"encoding/binary"
	"slices"

	"github.com/realmfs/realmfs/internal/realm"
	"github.com/realmfs/realmfs/internal/wire/pb"
)

// Stores and site caches pass on the shards' answers about snapshots. A cache must neither read nor forge
// those, even if it knows a client, and yet equal questions and equal answers must look equal to it.
//
//	question  | tag (16) | pb.Question |                        under the edition's key
//	pointer   | tag (16) | pb.Pointer  | signature (64) |       likewise
//	blob      | the answer, packed by DEFLATE |                 under its own SHA-256
//
// All are encrypted with AES in counter mode. A tag is the HMAC of what follows it in the clear, and also the
// counter's start. The Ed25519 signature ties a pointer to its question. A blob's name is the SHA-256 of
// its key, so it is the same in every snapshot that has the same answer.

// SharedSerial is the serial number for which the permits in an edition are made. Every credential
// with these subtrees may use them, since a shard would show it the same files.
func SharedSerial(subtrees []realm.Ino) uint64 {
	m := begin(sharedSerialKind)
	for _, top := range slices.Compact(slices.Sorted(slices.Values(subtrees))) {
		m = m.numbers(uint64(top))
	}
	sum := sha256.Sum256(m)
	return binary.BigEndian.Uint64(sum[:])
}

func (m message) edition(e *pb.Edition) message {
	m = m.numbers(uint64(e.GetShard()), e.GetSnapshot(), e.GetEra(), e.GetReign(), e.GetPeriod(), uint64(len(e.GetSubtrees())))
	return m.numbers(e.GetSubtrees()...)
}

// EditionKey seals an edition's questions and pointers. Its first half encrypts, and the second makes the tags.
type EditionKey [2 * size]byte

// EditionKey derives the key of an edition.
func (k *Key) EditionKey(edition *pb.Edition) EditionKey {
	return EditionKey(append(k.sign(begin(editionKind).numbers(0).edition(edition)), k.sign(begin(editionKind).numbers(1).edition(edition))...))
}

// crypt appends to a slice. It both encrypts and decrypts.
func crypt(to, key, start, data []byte) []byte {
	block, _ := aes.NewCipher(key) // Every key here has one of its sizes.
	to = append(to, data...)
	cipher.NewCTR(block, start).XORKeyStream(to[len(to)-len(data):], data)
	return to
}

func (e EditionKey) tag(what kind, plain []byte) []byte {
	mac := hmac.New(sha256.New, e[size:])
	mac.Write([]byte{byte(what)})
	mac.Write(plain)
	return mac.Sum(nil)[:size]
}

func (e EditionKey) seal(what kind, plain []byte) []byte {
	tag := e.tag(what, plain)
	return crypt(slices.Clip(tag), e[:size], tag, plain)
}

func (e EditionKey) open(what kind, sealed []byte) (plain []byte, ok bool) {
	if len(sealed) < size {
		return nil, false
	}
	plain = crypt(nil, e[:size], sealed[:size], sealed[size:])
	return plain, hmac.Equal(sealed[:size], e.tag(what, plain))
}

// SealQuestion takes an encoded pb.Question.
func (e EditionKey) SealQuestion(question []byte) []byte { return e.seal(questionKind, question) }

// OpenQuestion fails unless its sender had the key.
func (e EditionKey) OpenQuestion(sealed []byte) (question []byte, ok bool) {
	return e.open(questionKind, sealed)
}

// SealName hides a snapshot's directory and name from all but the servers. It uses the key of an edition that no shard has.
//
//	| tag (16) | directory (8), big-endian | name |
func (k *Key) SealName(snapshot *pb.Snapshot) []byte {
	return k.EditionKey(nil).seal(nameKind, append(message(nil).numbers(snapshot.Dir), snapshot.Name...))
}

// OpenName fails unless a server has sealed it.
func (k *Key) OpenName(sealed []byte) (dir uint64, name []byte, ok bool) {
	plain, ok := k.EditionKey(nil).open(nameKind, sealed)
	if !ok {
		return 0, nil, false
	}
	return binary.BigEndian.Uint64(plain), plain[8:], true
}

func signedPointer(request *pb.BlobRequest, sealed []byte) message {
	name := NameOf(request)
	return append(append(begin(pointerKind), name[:]...), sealed...)
}

// SealPointer takes the encoded pb.Pointer that answers a request.
func (k *Key) SealPointer(request *pb.BlobRequest, pointer []byte) []byte {
	sealed := k.EditionKey(request.Edition).seal(pointerKind, pointer)
	return append(sealed, ed25519.Sign(k.attester(), signedPointer(request, sealed))...)
}

// OpenPointer fails unless a server has made it for this request.
func (e EditionKey) OpenPointer(signer AttestKey, request *pb.BlobRequest, sealed []byte) (pointer []byte, ok bool) {
	end := len(sealed) - ed25519.SignatureSize
	if len(signer) != ed25519.PublicKeySize || end < 0 || !ed25519.Verify(ed25519.PublicKey(signer), signedPointer(request, sealed[:end]), sealed[end:]) {
		return nil, false
	}
	return e.open(pointerKind, sealed[:end])
}

// BlobKey opens one blob, and proves that it is the one meant.
type BlobKey [sha256.Size]byte

// BlobName is that of a blob or a pointer. It tells nothing of the contents.
type BlobName [sha256.Size]byte

// KeyOfBlob returns the key for an answer.
func KeyOfBlob(answer []byte) BlobKey { return sha256.Sum256(answer) }

// Name returns the name of the key's blob.
func (b BlobKey) Name() BlobName { return sha256.Sum256(b[:]) }

// Seal returns the blob, given the answer of which this is the key.
func (b BlobKey) Seal(answer []byte) []byte {
	return crypt(nil, b[:], make([]byte, aes.BlockSize), answer)
}

// Open fails for any other blob than the key's.
func (b BlobKey) Open(blob []byte) (answer []byte, ok bool) {
	answer = b.Seal(blob)
	return answer, KeyOfBlob(answer) == b
}

// NameOf returns the name of what a request asks for.
func NameOf(request *pb.BlobRequest) BlobName {
	if len(request.Name) == len(BlobName{}) {
		return BlobName(request.Name)
	}
	return sha256.Sum256(append(begin(pointerKind).edition(request.Edition), request.Question...))
}

// Number is for spreading names evenly.
func (n BlobName) Number() uint64 { return binary.BigEndian.Uint64(n[:]) }

package warrant

import (
	"crypto/hmac"
	"encoding/binary"
)

// HeldName proves that a process has had a credential, given the serial with which that process started:
//
//	| MAC (16) | the credential's serial (8), big-endian | its name |
func (k *Key) HeldName(first, serial uint64, name string) []byte {
	held := append(binary.BigEndian.AppendUint64(nil, serial), name...)
	return append(k.sign(append(begin(heldNameKind).numbers(first), held...)), held...)
}

// OpenHeldName undoes HeldName. It gives zeros for a false proof.
func (k *Key) OpenHeldName(first uint64, proof []byte) (serial uint64, name string) {
	if len(proof) < size+8 {
		return 0, ""
	}
	serial, name = binary.BigEndian.Uint64(proof[size:]), string(proof[size+8:])
	if !hmac.Equal(proof, k.HeldName(first, serial, name)) {
		return 0, ""
	}
	return serial, name
}

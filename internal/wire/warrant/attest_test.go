package warrant

import (
	"math/rand/v2"
	"testing"

	"github.com/realmfs/realmfs/internal/wire/pb"
)

func TestAnAttestationCoversEachRangeOfOneVersion(t *testing.T) {
	const block = AttestedBlock
	key, version, data := NewKey(NewSecret()), &pb.Version{Session: 5, Number: 1}, make([]byte, 2*block+100)
	_, _ = rand.NewChaCha8([32]byte{}).Read(data)
	attestation := key.Attest(version, data)
	for name, c := range map[string]struct {
		offset, length int
		data           []byte
		right          bool
	}{
		"all":               {0, 16 * block, data, true},
		"a middle block":    {block, block, data[block : 2*block], true},
		"the tail":          {2 * block, block, data[2*block:], true},
		"past the end":      {4 * block, block, nil, true},
		"cut short":         {0, 16 * block, data[:2*block], false},
		"another block":     {block, block, data[:block], false},
		"beyond the length": {4 * block, block, data[:block], false},
	} {
		if got := key.AttestKey().Attests(attestation, version, c.offset, c.length, c.data); got != c.right {
			t.Errorf("%s: %v", name, got)
		}
	}
	if NewKey(NewSecret()).AttestKey().Attests(attestation, version, 0, 16*block, data) {
		t.Error("another cluster's key accepts it")
	}
}

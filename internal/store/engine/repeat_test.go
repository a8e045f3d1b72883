package engine

import (
	"errors"
	"testing"

	"github.com/cockroachdb/pebble/v2/vfs"

	"github.com/realmfs/realmfs/internal/wire"
)

func TestARepeatMustHaveTheSameBytes(t *testing.T) {
	r := newRig(t, vfs.NewMem(), "/store", 1<<30)
	id := func(number uint64) ID { return ID{Group: 1, Shard: 1, Session: 1, Number: number} }
	write := func(number uint64, base ID, offset uint32, data string) error {
		w := &Write{
			ID: id(number), Base: base, Length: offset + uint32(len(data)),
			Ranges: []Range{{offset, uint32(len(data))}}, Data: []byte(data), Sums: wire.Checksums([]byte(data)),
		}
		if base != (ID{}) {
			w.Keep = offset
		}
		return r.Write(w)
	}
	for range 2 {
		must(t, errors.Join(write(1, ID{}, 0, "first"), write(2, ID{}, 0, "other"), write(3, id(1), 5, " frame")))
	}
	for what, err := range map[string]error{
		"other bytes":    write(1, ID{}, 0, "First"),
		"fewer bytes":    write(1, ID{}, 0, "firs"),
		"more bytes":     write(1, ID{}, 0, "first frame"),
		"another base":   write(3, id(2), 5, " frame"),
		"zeros for base": write(3, ID{}, 5, " frame"),
	} {
		if !errors.Is(err, ErrNameTaken) {
			t.Errorf("a repeat with %s gave %v", what, err)
		}
	}
	must(t, r.Drop([]ID{id(1)}))
	must(t, write(3, id(1), 5, " frame"))
	if err := write(3, id(1), 5, " Frame"); !errors.Is(err, ErrNameTaken) {
		t.Errorf("a repeat with other bytes, whose base has gone, gave %v", err)
	}
}

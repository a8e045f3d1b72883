package kv

import (
	"bytes"
	"errors"
	"io"

	"github.com/cockroachdb/pebble/v2"
)

// FreezeForScan is Freeze for one goroutine that will read very many keys, each near the last.
func (s *State) FreezeForScan() *State {
	frozen := s.Freeze()
	it, err := frozen.below.NewIter(nil)
	must(err)
	frozen.below = seeking{frozen.below, it}
	return frozen
}

// seeking answers Get with one iterator, which keeps its tables open and its blocks decoded.
// Pebble's own Get does all that anew for each key.
type seeking struct {
	pebble.Reader
	it *pebble.Iterator
}

func (s seeking) Get(key []byte) ([]byte, io.Closer, error) {
	if !s.it.SeekGE(key) || !bytes.Equal(s.it.Key(), key) {
		if err := s.it.Error(); err != nil {
			return nil, nil, err
		}
		return nil, nil, pebble.ErrNotFound
	}
	value, err := s.it.ValueAndErr()
	return bytes.Clone(value), nothingToClose{}, err
}

func (s seeking) Close() error { return errors.Join(s.it.Close(), s.Reader.Close()) }

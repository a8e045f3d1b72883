package kv

import (
	"bytes"
	"context"
	"io"
	"sync"
	"sync/atomic"

	"github.com/RaduBerinde/btreemap"
	"github.com/cockroachdb/pebble/v2"
)

const (
	treeDegree = 16
	// editOverhead is about what an edit takes in memory besides its key and value.
	editOverhead = 96
)

// State is a part of a Pebble, with its latest changes held back in memory. Most of
// what commands write is overwritten or removed within a second, and then never reaches
// Pebble, where each write costs a search, a flush and some compactions.
//
// Reads may run side by side, and beside WriteBack. A change, or Cut, must run alone.
// Each WriteBack is atomic, so Pebble always holds the state as it was at some Cut.
type State struct {
	db    *pebble.DB
	below pebble.Reader // The db, or a snapshot of it.

	young *edits
	size  int                   // Of young, in bytes.
	cut   atomic.Pointer[edits] // Older, and on their way to the db. They change no more.

	cloning sync.Mutex

	omissions *Omissions
	scratch   []byte // Where PutAfter encodes.
}

type edits = btreemap.BTreeMap[[]byte, edit]

type edit struct {
	value []byte // Nil if the key is deleted.
	added bool   // Nothing beneath has the key.
}

func newEdits() *edits { return btreemap.New[[]byte, edit](treeDegree, bytes.Compare) }

// NewState returns a state with nothing held back.
func NewState(db *pebble.DB) *State { return &State{db: db, below: db, young: newEdits()} }

// Held returns about how many bytes of memory the changes since the last Cut take.
func (s *State) Held() int { return s.size }

// Set stores bytes.
func Set(state *State, key Key, value []byte) { state.set(key, value, false) }

// Add is Set for a key that the caller knows to be absent. If it is soon deleted again,
// Pebble is spared both.
func Add(state *State, key Key, value []byte) { state.set(key, value, true) }

// set returns its copy of the value. It keeps neither argument, so both can be on the stack.
func (s *State) set(key Key, value []byte, added bool) []byte {
	both := append(append(make([]byte, 0, len(key)+len(value)), key...), value...)
	ownKey, ownValue := both[:len(key):len(key)], both[len(key):]
	// What it replaces may have been hiding a key beneath.
	if !s.omissions.has(key) && s.replace(ownKey, edit{ownValue, added}) && added {
		s.replace(ownKey, edit{value: ownValue})
	}
	return ownValue
}

func (s *State) replace(key Key, e edit) (replaced bool) {
	_, old, replaced := s.young.ReplaceOrInsert(key, e)
	if s.size += len(e.value) - len(old.value); !replaced {
		s.size += editOverhead + len(key)
	}
	return replaced
}

// Delete removes a key.
func Delete(state *State, key Key) {
	_, old, held := state.young.Delete(key)
	if held {
		state.size -= editOverhead + len(key) + len(old.value)
	}
	if !old.added {
		state.replace(bytes.Clone(key), edit{})
	}
}

// Cut sets aside the changes so far for WriteBack, which must come before the next Cut.
func (s *State) Cut() {
	s.cut.Store(s.young)
	s.young, s.size, s.scratch = newEdits(), 0, nil
}

// WriteBack gives Pebble what Cut has set aside, and does not sync. It may run beside
// changes. After a failure the state must not be cut again.
func (s *State) WriteBack() error {
	batch := s.db.NewBatch()
	defer func() { _ = batch.Close() }() // It only goes back to a pool.
	for key, e := range s.cut.Load().Ascend(btreemap.Min[[]byte](), btreemap.Max[[]byte]()) {
		e.addTo(batch, key)
	}
	if err := batch.Commit(pebble.NoSync); err != nil {
		return err
	}
	s.cut.Store(nil)
	return nil
}

// addTo cannot fail short of 4 GiB.
func (e edit) addTo(batch *pebble.Batch, key []byte) {
	if e.value == nil {
		must(batch.Delete(key, nil))
	} else {
		must(batch.Set(key, e.value, nil))
	}
}

// Freeze returns a copy that later changes leave alone, for reading with this
// package's functions. It must be closed.
func (s *State) Freeze() *State {
	s.cloning.Lock() // A clone shares the tree's nodes, and marks the tree.
	defer s.cloning.Unlock()
	frozen := &State{young: s.young.Clone()}
	frozen.cut.Store(s.cut.Load()) // First: once it is nil, the db has it.
	frozen.below = s.db.NewSnapshot()
	return frozen
}

// Close ends a state that came from Freeze.
func (s *State) Close() error {
	if s.db != nil {
		return nil
	}
	return s.below.Close()
}

// Get implements pebble.Reader.
func (s *State) Get(key []byte) ([]byte, io.Closer, error) {
	_, e, held := s.young.Get(key)
	if cut := s.cut.Load(); !held && cut != nil {
		_, e, held = cut.Get(key)
	}
	switch {
	case !held:
		return s.below.Get(key)
	case e.value == nil:
		return nil, nil, pebble.ErrNotFound
	}
	return e.value, nothingToClose{}, nil
}

type nothingToClose struct{}

func (nothingToClose) Close() error { return nil }

// NewIter implements pebble.Reader, though not for a frozen state. Open costs less.
func (s *State) NewIter(options *pebble.IterOptions) (*pebble.Iterator, error) {
	return s.NewIterWithContext(context.Background(), options)
}

// NewIterWithContext is like NewIter.
func (s *State) NewIterWithContext(ctx context.Context, options *pebble.IterOptions) (*pebble.Iterator, error) {
	batch := s.db.NewIndexedBatch() // The collector takes it, after the iterator.
	for _, held := range s.within(options.GetLowerBound(), options.GetUpperBound()) {
		held.addTo(batch, held.key)
	}
	return batch.NewIterWithContext(ctx, options)
}

type keyedEdit struct {
	key []byte
	edit
}

// within returns the latest edit of each key in [from, to), in order. A nil end is open.
// Pebble must be read afterwards, since a WriteBack may end meanwhile.
func (s *State) within(from, to []byte) (list []keyedEdit) {
	start, end := btreemap.GE(from), btreemap.LT(to)
	if to == nil {
		end = btreemap.Max[[]byte]()
	}
	var older []keyedEdit
	if cut := s.cut.Load(); cut != nil {
		for key, e := range cut.Ascend(start, end) {
			older = append(older, keyedEdit{key, e})
		}
	}
	for key, e := range s.young.Ascend(start, end) {
		for ; len(older) > 0 && bytes.Compare(older[0].key, key) <= 0; older = older[1:] {
			if !bytes.Equal(older[0].key, key) {
				list = append(list, older[0])
			}
		}
		list = append(list, keyedEdit{key, e})
	}
	return append(list, older...)
}

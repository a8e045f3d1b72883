// Package kv is how the replicated state machines read and write Pebble: ordered
// keys, protobuf values, and no error returns. A machine that skipped a command
// because its disk failed would diverge from its peers, so any error here stops the
// process. If its files are corrupt, it restarts empty and copies from the others.
//
// Changes go to a State, and survive a crash once it has written them back and Pebble
// has flushed them.
package kv

import (
	"encoding/binary"
	"errors"
	"fmt"
	"iter"

	"github.com/cockroachdb/pebble/v2"
	"google.golang.org/protobuf/proto"
)

// Key is a key or a prefix. Its methods return a longer copy, and numbers are
// big-endian, so that keys sort as their parts do.
type Key []byte

// Byte appends one byte.
func (k Key) Byte(b byte) Key { return append(k.grown(1), b) }

// Uint appends eight bytes.
func (k Key) Uint(n uint64) Key { return binary.BigEndian.AppendUint64(k.grown(8), n) }

// Bytes appends bytes as they are.
func (k Key) Bytes(b []byte) Key { return append(k.grown(len(b)), b...) }

func (k Key) grown(n int) Key { return append(make(Key, 0, len(k)+n), k...) }

// UintAt reads what Uint appended at an offset.
func (k Key) UintAt(offset int) uint64 { return binary.BigEndian.Uint64(k[offset:]) }

// LastUint reads what Uint appended last.
func (k Key) LastUint() uint64 { return k.UintAt(len(k) - 8) }

// Next returns the first key after k.
func (k Key) Next() Key { return k.Byte(0) }

// End returns the first key after all that start with k.
func (k Key) End() Key {
	end := k.grown(0)
	for i := len(end) - 1; i >= 0; i-- {
		if end[i]++; end[i] != 0 {
			return end[:i+1]
		}
	}
	return nil
}

// Read passes a key's value to use, which must not keep it, and reports whether
// there is one.
func Read(state pebble.Reader, key Key, use func(value []byte)) bool {
	value, closer, err := state.Get(key)
	if errors.Is(err, pebble.ErrNotFound) {
		return false
	}
	must(err)
	use(value)
	must(closer.Close())
	return true
}

// Get returns the message at a key, or nil.
func Get[M any](state pebble.Reader, key Key) (message *M) {
	Read(state, key, func(value []byte) { message = Decode[M](value) })
	return message
}

// GetUint returns the number at a key, or 0.
func GetUint(state pebble.Reader, key Key) (n uint64) {
	Read(state, key, func(value []byte) { n = Key(value).UintAt(0) })
	return n
}

// Put stores a message.
func Put(state *State, key Key, message proto.Message) { PutAfter(state, key, nil, message) }

// PutAfter stores some bytes and then a message. It returns that value, which nobody may change.
func PutAfter(state *State, key Key, head []byte, message proto.Message) []byte {
	state.scratch = Encode(append(state.scratch[:0], head...), state.Strip(message))
	return state.set(key, state.scratch, false)
}

// PutUint stores a number.
func PutUint(state *State, key Key, n uint64) { Set(state, key, Key(nil).Uint(n)) }

// DeleteUnder removes the keys that start with a prefix.
func DeleteUnder(state *State, prefix Key) {
	for key := range Under(state, prefix) {
		Delete(state, key)
	}
}

// Under yields the keys that start with a prefix, as Range does.
func Under(state pebble.Reader, prefix Key) iter.Seq2[Key, []byte] {
	return Range(state, prefix, prefix.End())
}

// Range yields the keys in [from, to) with their values, which last until the
// next step. It does not see what is written meanwhile.
func Range(state pebble.Reader, from, to Key) iter.Seq2[Key, []byte] {
	return func(yield func(Key, []byte) bool) {
		cursor := Open(state, from, to)
		defer cursor.Close()
		for ok := cursor.First(); ok && yield(cursor.Key(), cursor.Value()); {
			ok = cursor.Next()
		}
	}
}

// Any reports whether a key starts with the prefix.
func Any(state pebble.Reader, prefix Key) bool {
	for range Under(state, prefix) {
		return true
	}
	return false
}

func must(err error) {
	if err != nil {
		panic(fmt.Errorf("the metadata on this disk cannot be used: %w", err))
	}
}

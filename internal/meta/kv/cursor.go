package kv

import (
	"bytes"
	"slices"

	"github.com/cockroachdb/pebble/v2"
)

// Cursor moves freely within a range of keys, as they were when it was opened. Each move
// reports whether it has found one. Only Error and Close report a failure, so what was
// read counts only once they have returned.
type Cursor struct {
	below *pebble.Iterator
	held  []keyedEdit // What a State holds back. It hides the same keys below.

	// Both sources rest on their first key from the cursor's on, in its direction.
	next      int // In held.
	direction int // 1 or -1.
	onHeld    bool
}

// Open returns a cursor on [from, to).
func Open(state pebble.Reader, from, to Key) *Cursor {
	c := &Cursor{}
	if s, ok := state.(*State); ok {
		c.held, state = s.within(from, to), s.below
	}
	var err error
	c.below, err = state.NewIter(&pebble.IterOptions{LowerBound: from, UpperBound: to})
	must(err)
	return c
}

// First goes to the first key.
func (c *Cursor) First() bool {
	c.below.First()
	return c.settle(0, 1)
}

// Last goes to the last key.
func (c *Cursor) Last() bool {
	c.below.Last()
	return c.settle(len(c.held)-1, -1)
}

// SeekGE goes to the first key that is not before the given one.
func (c *Cursor) SeekGE(key []byte) bool {
	next := c.search(key) // First, since the key may be the iterator's own.
	c.below.SeekGE(key)
	return c.settle(next, 1)
}

// Next goes on from a key.
func (c *Cursor) Next() bool {
	if c.direction < 0 {
		return c.SeekGE(Key(c.Key()).Next())
	}
	c.pass()
	return c.settle(c.next, 1)
}

// Prev goes back from a key.
func (c *Cursor) Prev() bool {
	if c.direction > 0 {
		key := bytes.Clone(c.Key())
		c.below.SeekLT(key)
		return c.settle(c.search(key)-1, -1)
	}
	c.pass()
	return c.settle(c.next, -1)
}

func (c *Cursor) search(key []byte) int {
	i, _ := slices.BinarySearchFunc(c.held, key, func(e keyedEdit, key []byte) int { return bytes.Compare(e.key, key) })
	return i
}

// pass moves the sources beyond the cursor's key.
func (c *Cursor) pass() {
	if c.onHeld {
		hides := c.below.Valid() && bytes.Equal(c.below.Key(), c.Key())
		if c.next += c.direction; !hides {
			return
		}
	}
	if c.direction > 0 {
		c.below.Next()
	} else {
		c.below.Prev()
	}
}

// settle chooses the nearer source, and passes what is deleted.
func (c *Cursor) settle(next, direction int) bool {
	for c.next, c.direction = next, direction; ; c.pass() {
		valid := c.below.Valid()
		c.onHeld = c.next >= 0 && c.next < len(c.held) &&
			(valid && direction*bytes.Compare(c.held[c.next].key, c.below.Key()) <= 0 || !valid && c.below.Error() == nil)
		if !c.onHeld || c.held[c.next].value != nil {
			return c.onHeld || valid
		}
	}
}

// Key lasts until the next move.
func (c *Cursor) Key() []byte {
	if c.onHeld {
		return c.held[c.next].key
	}
	return c.below.Key()
}

// Value lasts until the next move.
func (c *Cursor) Value() []byte {
	if c.onHeld {
		return c.held[c.next].value
	}
	value, err := c.below.ValueAndErr()
	must(err)
	return value
}

// Error returns why the last move found nothing, if the disk is to blame.
func (c *Cursor) Error() error { return c.below.Error() }

// Close releases the cursor.
func (c *Cursor) Close() { must(c.below.Close()) }

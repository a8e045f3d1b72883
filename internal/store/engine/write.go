package engine

import (
	"bytes"
	"errors"
	"fmt"
	"time"

	"github.com/realmfs/realmfs/internal/wire"
)

// Write describes a new version: the first Keep bytes of Base, overlaid with the
// ranges, with zeros in any gap. The caller has checked it.
type Write struct {
	ID      ID
	Base    ID // Zero for a new object.
	Keep    uint32
	Length  uint32 // At least Keep, and at most realm.ObjectSize.
	Context Context
	Ranges  []Range  // Ascending, not overlapping, within Length.
	Data    []byte   // The ranges' bytes, one after another.
	Sums    []uint32 // wire.Checksums of Data.
	Repair  bool     // It is a copy from another store.

	// OnlyIfLight makes it fail with ErrHeavy if it is a repeat, or has to be written out whole.
	// Either takes memory and time for the whole version, however little Data there is.
	OnlyIfLight bool
}

// needsBase reports whether any byte of the base shows through.
func (w *Write) needsBase() bool {
	var covered uint32
	for _, r := range w.Ranges {
		if r.Offset == covered {
			covered = r.end()
		}
	}
	return covered < w.Keep
}

// Write returns once the whole version is durable. It leaves the base as it is.
// ErrAbsent and ErrDamaged are about the base.
func (e *Engine) Write(w *Write) (err error) {
	if !w.Repair {
		e.lastWrite.Store(time.Now().UnixNano())
	}
	if err := e.checkHeld(w); !errors.Is(err, ErrAbsent) && !errors.Is(err, ErrDamaged) {
		return err
	}
	e.lacking.writes.RLock()
	defer e.lacking.writes.RUnlock()
	if err := e.stopLacking(w.ID); err != nil {
		return err
	}
	if len(w.Data) == 0 && w.Length > 0 {
		if w, err = e.withLastByte(w); err != nil {
			return err
		}
	}
	for {
		var base *layout
		if w.Base != (ID{}) {
			if base, err = get(e, e.db, versionKey(w.Base), decodeLayout); err != nil {
				return err
			}
		}
		// Each new try follows a drop or a replacement of the base, which ends.
		if err = e.writeOn(base, w); !errors.Is(err, errBaseGone) {
			return err
		}
	}
}

// checkHeld fails with ErrAbsent or ErrDamaged unless the write is a repeat.
func (e *Engine) checkHeld(w *Write) error {
	switch sound, err := e.Sound(w.ID); {
	case err != nil:
		return err
	case !sound:
		return ErrAbsent
	case w.OnlyIfLight:
		return ErrHeavy
	}
	// A repeat vouches for the bytes anew, so it has to look at them.
	if _, err := e.Verify(w.ID, &Pass{}); err != nil || w.Repair {
		return err
	}
	return e.checkRepeat(w)
}

// withLastByte gives a write that brings no bytes one of its own. Compaction keeps a record only for
// the sake of its blob, and without its record a version would be lost to a rebuild of the index.
func (e *Engine) withLastByte(w *Write) (*Write, error) {
	last, own := Range{w.Length - 1, 1}, *w
	own.Ranges, own.Data = []Range{last}, []byte{0}
	if w.Keep == w.Length {
		base, err := e.Read(w.Base, last)
		if err != nil {
			return nil, err
		}
		copy(own.Data, base.Data)
	}
	own.Sums = wire.Checksums(own.Data)
	return &own, nil
}

// ErrNameTaken refuses a write that would give a version's name a second meaning.
var ErrNameTaken = errors.New("a version of that name is here, and has other bytes")

// checkRepeat compares a write with the version of the same name that is here. If the
// base has gone meanwhile, only what the write itself brings can be compared.
func (e *Engine) checkRepeat(w *Write) error {
	held, err := e.Read(w.ID, Range{0, w.Length})
	if err != nil {
		return err
	}
	same := held.Length == w.Length
	if whole, err := e.flatten(w); err == nil {
		same = same && bytes.Equal(whole, held.Data)
	}
	rest := w.Data
	for _, r := range w.Ranges {
		same = same && bytes.Equal(rest[:r.Length], held.Data[r.Offset:r.end()])
		rest = rest[r.Length:]
	}
	if !same {
		return fmt.Errorf("%w: %+v", ErrNameTaken, w.ID)
	}
	return nil
}

func (e *Engine) writeOn(base *layout, w *Write) error {
	var shared []extent
	if w.needsBase() {
		if base == nil || base.marks&markDamaged != 0 {
			return ErrAbsent
		}
		shared = base.extents
	}
	l := &layout{length: w.Length, context: w.Context, extents: overlay(shared, w.Keep, w.Ranges, uint32(len(w.Data)))}
	data, sums := w.Data, w.Sums
	if l.wasteful() {
		if w.OnlyIfLight {
			return ErrHeavy
		}
		var err error
		if data, err = e.flatten(w); err != nil {
			return err
		}
		l.extents, sums = []extent{{Range{0, w.Length}, ownBlob, 0, w.Length}}, wire.Checksums(data)
	}
	r := &record{id: w.ID, layout: l, contents: contents{length: uint32(len(data)), present: blocksOf(0, uint32(len(data)))}}
	copy(r.sums[:], sums)
	a := newAppending(r, data)
	session := w.ID.Session
	if w.Repair {
		session = 0
	}
	if size := int64(a.size()); !e.space.admit(session, size) && (w.Repair || !e.admitIntoSlack(size)) {
		return ErrNoSpace
	}
	defer e.space.admitted(int64(a.size()))
	defer e.notePatched(w.ID, len(shared), len(l.extents))
	return e.append(a)
}

// wasteful reports whether a version has too many pieces, or keeps much more
// than its own length alive in blocks of which it uses only a part.
func (l *layout) wasteful() bool {
	if len(l.extents) > maxExtents {
		return true
	}
	used, held := uses(l.extents), 0
	for _, x := range l.extents {
		held += (&contents{length: x.of}).size(used[x.blob])
		delete(used, x.blob)
	}
	return held > 2*int(l.length)+blockSize
}

// flatten returns all the bytes of the new version.
func (e *Engine) flatten(w *Write) ([]byte, error) {
	data := make([]byte, w.Length)
	if w.needsBase() {
		base, err := e.Read(w.Base, Range{0, w.Keep})
		if err != nil {
			return nil, err
		}
		copy(data, base.Data)
	}
	rest := w.Data
	for _, r := range w.Ranges {
		rest = rest[copy(data[r.Offset:r.end()], rest):]
	}
	return data, nil
}

// Package oplog is the pure logic of a client's log: how writes coalesce, where
// a stretch of them may be split, and which entries may share a commit. Its one
// invariant is P2: whatever is committed is a prefix of what was issued. It does
// no I/O, takes no locks, and keeps nothing across a crash.
package oplog

import "github.com/realmfs/realmfs/internal/realm"

const (
	// Small writes take little memory but much time to stage, so the backlog
	// charges for each object and extent. That also bounds the size of a step.
	objectCost = 16 << 10
	extentCost = 1 << 10

	maxArena = 256 << 10
	// maxUnderlay is how many times larger a patch may get, to need no base.
	maxUnderlay = 4
)

// Delta is all that one stretch of the log did to one file: the first Kept
// bytes of the earlier contents less the holes, overlaid with the patches, Size bytes in all.
type Delta struct {
	Before  uint64 // The earlier size.
	Kept    uint64 // At most Before and Size.
	Size    uint64
	Holes   []Hole            // In order. They touch neither each other nor Kept.
	Patches map[uint64]*Patch // By object index. None is empty or reaches past Size.
	Cost    int64             // What it counts for in the backlog. It never falls.

	arena []byte
}

// Patch is what a delta wrote into one object.
type Patch struct {
	All Extents
	// Sent says that All was handed to a stager, which has all but Since.
	Sent  bool
	Since Extents
}

// NewDelta returns the delta that does nothing to a file of the given size.
func NewDelta(size uint64) *Delta {
	return &Delta{Before: size, Kept: size, Size: size, Patches: map[uint64]*Patch{}, Cost: extentCost}
}

// Copy returns a lasting copy of a few bytes. Successive copies adjoin, so that a stream of small writes makes few
// extents. A large delta first asks prepared for an empty slice with so much room, which may give nil.
func (d *Delta) Copy(data []byte, prepared func(size int) []byte) []byte {
	if len(data) > cap(d.arena)-len(d.arena) {
		size := max(len(data), min(2*cap(d.arena), maxArena))
		if d.arena = nil; size == maxArena && d.Cost >= realm.ObjectSize {
			d.arena = prepared(size)
		}
		if d.arena == nil {
			d.arena = make([]byte, 0, size)
		}
	}
	d.arena = append(d.arena, data...)
	return d.arena[len(d.arena)-len(data):]
}

// Write records bytes, which must never change afterwards.
func (d *Delta) Write(offset uint64, data []byte) {
	for len(data) > 0 {
		index, within := offset/realm.ObjectSize, int(offset%realm.ObjectSize)
		piece := data[:min(len(data), realm.ObjectSize-within)]
		patch := d.Patches[index]
		if patch == nil {
			patch = &Patch{}
			d.Patches[index] = patch
			d.Cost += objectCost
		}
		extents := len(patch.All)
		patch.All = patch.All.Put(within, piece)
		if patch.Sent {
			patch.Since = patch.Since.Put(within, piece)
		}
		d.Cost += int64(len(piece) + max(0, len(patch.All)-extents)*extentCost)
		offset, data = offset+uint64(len(piece)), data[len(piece):]
		d.Size = max(d.Size, offset)
	}
}

// Truncate sets the size. A patch that loses bytes no longer counts as sent.
func (d *Delta) Truncate(size uint64) {
	d.Kept, d.Size = min(d.Kept, size), size
	d.absorbHoles()
	d.trimPatches(func(index uint64) int { return Share(size, index) })
}

// trimPatches leaves of each patch what lies in the first so many bytes of its object.
func (d *Delta) trimPatches(spared func(index uint64) int) {
	for index, patch := range d.Patches {
		length := spared(index)
		if length <= patch.All[0].Offset {
			delete(d.Patches, index)
		} else if length < patch.All.End() {
			*patch = Patch{All: patch.All.Within(0, length)}
		}
	}
}

// Cuts reports whether the delta drops the end of the earlier contents.
func (d *Delta) Cuts() bool { return d.Kept < d.Before }

// Touches reports whether the delta may change an object's line in the map.
func (d *Delta) Touches(index uint64) bool {
	return d.Patches[index] != nil || d.KeptOf(index) < Share(d.Before, index)
}

// NeedsBase reports whether earlier bytes may show through a patch.
func (d *Delta) NeedsBase(index uint64) bool {
	return !d.Patches[index].All.Covers(0, d.KeptOf(index))
}

// Underlay frees a patch of its base, if earlier deltas wrote all that shows through
// it and that is not much more than the patch itself. It reports whether it did.
func (d *Delta) Underlay(index uint64, earlier []*Delta) bool {
	whole := View{Index: index, To: realm.ObjectSize}
	for _, delta := range earlier {
		whole.Apply(delta)
	}
	whole.Apply(d)
	own, all := d.Patches[index].All.Bytes(), whole.Dirty.Bytes()
	if !whole.Dirty.Covers(0, d.KeptOf(index)) || all > maxUnderlay*own {
		return false
	}
	*d.Patches[index] = Patch{All: whole.Dirty}
	d.Cost += int64(all - own)
	return true
}

// Ripe reports whether a whole object's worth of the patch waits to be staged.
func (p *Patch) Ripe() bool {
	if p.Sent {
		return p.Since.Covers(0, realm.ObjectSize)
	}
	return p.All.Covers(0, realm.ObjectSize)
}

// Share returns how many of a file's first size bytes lie in one object.
func Share(size, index uint64) int {
	start := index * realm.ObjectSize
	return int(min(max(size, start)-start, realm.ObjectSize))
}

// View is the range [From, To) of one object, as its writer sees it: committed
// bytes below Keep, then zeros, and Dirty over both.
type View struct {
	Index    uint64
	From, To int
	Keep     int
	Dirty    Extents
}

// Apply lays a delta over the view.
func (v *View) Apply(d *Delta) {
	kept := d.KeptOf(v.Index)
	v.Keep = min(v.Keep, kept)
	v.Dirty = v.Dirty.Within(0, kept)
	if patch := d.Patches[v.Index]; patch != nil {
		for _, extent := range patch.All.Within(v.From, v.To) {
			v.Dirty = v.Dirty.Put(extent.Offset, extent.Data)
		}
	}
}

// NeedsBase reports whether any committed byte shows in the view.
func (v *View) NeedsBase() bool { return !v.Dirty.Covers(v.From, min(v.To, v.Keep)) }

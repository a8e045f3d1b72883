package engine

import (
	"errors"
	"time"
)

// A version in the trash keeps its place in the index and its blocks, and can be read, since its name
// means the same bytes for ever. But it may go at any time, so it counts as no copy: it is not Sound,
// not listed and not in StoredBytes. Restore or a write of the same version takes it out again.
//
// A crash may undo Trash, and a rebuild of the index undoes it for all. The versions are then
// held as before, and the owner puts them into the trash again.

const (
	// TrashFor is how long a version stays in the trash, if there is room.
	TrashFor = 7 * 24 * time.Hour
	// maxTrash bounds the memory that the trash takes.
	maxTrash = 1 << 17
	// The trash goes while this much room is left, or a quarter of a small disk.
	// Compaction so has time to free it before any write needs the room.
	trashHeadroom = 8 << 30

	trashPrefix = 't'
)

// trash is worked out from the index at each start. Engine.mu guards it.
type trash struct {
	since  map[ID]uint64 // Unix seconds.
	blobs  map[blobID]*trashUse
	groups map[uint32]int64 // The bytes that only the trash uses.
	// headers has, by group, those of the blobs that only the trash uses.
	headers map[uint32]int64
}

// trashUse is the trash's part in a blob.
type trashUse struct {
	users  [maxBlocks]uint32
	bytes  int64 // Of the blocks that have no other users.
	header int64 // Zero unless those are all that the blob has left.
}

func newTrash() trash {
	return trash{since: map[ID]uint64{}, blobs: map[blobID]*trashUse{}, groups: map[uint32]int64{}, headers: map[uint32]int64{}}
}

func trashKey(since uint64, id ID) []byte {
	return appendID(bigEndian.AppendUint64([]byte{trashPrefix}, since), id)
}

// scanTrash visits the versions in the trash, oldest first, until visit returns false.
func (e *Engine) scanTrash(visit func(id ID, since uint64) bool) error {
	return e.scan([]byte{trashPrefix}, []byte{trashPrefix + 1}, func(key, _ []byte) (bool, error) {
		d := decoder{rest: key[1:]}
		since, id := bigEndian.Uint64(d.bytes(8)), d.id()
		err := d.finish()
		return err == nil && visit(id, since), err
	})
}

func (e *Engine) loadTrash() error {
	return e.update(func(c *change) {
		err := e.scanTrash(func(id ID, since uint64) bool {
			if l := c.version(id); l.inTrash() {
				c.enterTrash(id, l, since)
			} else { // An earlier release, which knows no trash, has dropped the version or written it anew.
				c.delete(trashKey(since, id))
			}
			return true
		})
		c.err = errors.Join(c.err, err)
	})
}

func (c *change) enterTrash(id ID, l *layout, since uint64) {
	c.e.trash.since[id] = since
	c.countTrash(l, +1)
}

// leaveTrash comes before a version's layout is replaced or removed.
func (c *change) leaveTrash(id ID, l *layout) {
	if l.inTrash() {
		c.delete(trashKey(c.e.trash.since[id], id))
		delete(c.e.trash.since, id)
		c.countTrash(l, -1)
	}
}

func (c *change) countTrash(l *layout, delta int) {
	blobs := c.e.trash.blobs
	for id, set := range uses(l.extents) {
		if c.blob(id) == nil { // Having been read, the blob is measured at the end of the change.
			continue
		}
		if blobs[id] == nil {
			blobs[id] = &trashUse{}
		}
		for i := range maxBlocks {
			if set.has(i) {
				blobs[id].users[i] += uint32(delta)
			}
		}
	}
}

// measure follows every change to a blob's users.
func (t *trash) measure(id blobID, b *blob) {
	use := t.blobs[id]
	if use == nil {
		return
	}
	var alone blocks
	for i, users := range use.users {
		if users > 0 && users == b.users[i] {
			alone |= 1 << i
		}
	}
	bytes, group := int64(b.size(alone)), b.origin.Group
	if t.groups[group] += bytes - use.bytes; t.groups[group] == 0 {
		delete(t.groups, group)
	}
	var header int64
	if alone != 0 && alone == b.live() {
		header = int64(b.header)
	}
	if t.headers[group] += header - use.header; t.headers[group] == 0 {
		delete(t.headers, group)
	}
	if use.bytes, use.header = bytes, header; *use == (trashUse{}) {
		delete(t.blobs, id)
	}
}

// Trash puts versions into the trash.
func (e *Engine) Trash(ids []ID) error {
	now := uint64(time.Now().Unix())
	return e.updateEach(ids, func(c *change, id ID, l *layout) {
		if !l.inTrash() {
			l.marks |= markTrashed
			c.set(versionKey(id), l.appendTo(nil))
			c.set(trashKey(now, id), nil)
			c.enterTrash(id, l, now)
		}
	})
}

// Restore durably takes versions out of the trash, and returns those that were in it. Some may be damaged.
func (e *Engine) Restore(ids []ID) (restored []ID, err error) {
	e.mu.RLock()
	for _, id := range ids {
		if _, found := e.trash.since[id]; found {
			restored = append(restored, id)
		}
	}
	e.mu.RUnlock()
	if len(restored) == 0 {
		return nil, nil
	}
	var pass Pass
	for _, id := range restored {
		_, _ = e.Verify(id, &pass) // Nothing scrubs the trash. This marks what has rotted there.
	}
	err = e.updateEach(restored, func(c *change, id ID, l *layout) {
		c.leaveTrash(id, l)
		l.marks &^= markTrashed
		c.set(versionKey(id), l.appendTo(nil))
	})
	if err != nil {
		return nil, err
	}
	return restored, e.checkpoint(e.stopped)
}

// HasTrash reports whether any version is in the trash.
func (e *Engine) HasTrash() bool { return e.trashCount() > 0 }

// HasOnlyTrash reports whether a group has versions here, and all of them are in the trash.
func (e *Engine) HasOnlyTrash(group uint32) bool {
	e.mu.RLock()
	defer e.mu.RUnlock()
	return e.groupSizes[group] > 0 && e.groupSizes[group] == e.trash.groups[group]+e.trash.headers[group]
}

func (e *Engine) trashCount() int {
	e.mu.RLock()
	defer e.mu.RUnlock()
	return len(e.trash.since)
}

// TrimTrash drops all of the trash if room is short, and the oldest of it if it is too large.
// With expire, it also drops what has been there for TrashFor. It returns how many versions went.
func (e *Engine) TrimTrash(expire bool) (int, error) {
	count := e.trashCount()
	if count == 0 {
		return 0, nil
	}
	keep := maxTrash
	if !e.space.hasRoomForTrash() {
		keep = 0
	}
	var due []ID
	err := e.scanTrash(func(id ID, since uint64) bool {
		goes := count-len(due) > keep || expire && time.Since(time.Unix(int64(since), 0)) >= TrashFor
		if goes {
			due = append(due, id)
		}
		return goes
	})
	if err != nil {
		return 0, err
	}
	return len(due), e.updateEach(due, func(c *change, id ID, l *layout) {
		if l.inTrash() { // It may have been restored meanwhile.
			c.drop(id, l)
		}
	})
}

func (s *space) hasRoomForTrash() bool {
	pressed := s.pressed()
	s.mu.Lock()
	defer s.mu.Unlock()
	return !pressed && s.roomBeside(s.reserved) >= min(s.capacity/4, trashHeadroom)
}

package engine

import (
	"errors"
	"fmt"
	"maps"
	"slices"
	"time"

	"github.com/cockroachdb/pebble/v2"
)

// change is one atomic update of the index. After its first error it reads
// nothing more, and is not committed.
type change struct {
	e       *Engine
	batch   *pebble.Batch
	blobs   map[blobID]*blob // Read or changed; written back at the end.
	touched map[segmentID]bool
	groups  []uint32 // Those whose size has changed.
	err     error
}

// update runs a change.
func (e *Engine) update(run func(*change)) error {
	e.mu.Lock()
	defer e.mu.Unlock()
	c := &change{e: e, batch: e.db.NewIndexedBatch(), blobs: map[blobID]*blob{}, touched: map[segmentID]bool{}, err: e.err()}
	defer c.batch.Close()
	before := e.head
	run(c)
	c.writeBack()
	if e.head != before {
		c.set([]byte(headKey), e.head.encode())
	}
	if c.err != nil || c.batch.Empty() {
		return e.indexFailed(c.err)
	}
	e.changes++
	return e.indexFailed(c.batch.Commit(pebble.NoSync))
}

func (c *change) writeBack() {
	for id, b := range c.blobs {
		c.e.trash.measure(id, b)
		if b.live() != 0 {
			c.set(blobKey(id), b.encode())
			continue
		}
		c.delete(blobKey(id))
		if b.at != place(id) {
			c.delete(movedKey(b.at.segment(), id))
		}
	}
	for id := range c.touched {
		segment := c.e.segments[id]
		segment.touch(time.Now())
		c.e.catalog.update(id, segment)
		c.saveSize(id, segment)
		if segment.footprint() > 0 {
			c.set(usageKey(id), segment.encode())
		} else {
			c.delete(usageKey(id))
		}
	}
	c.saveGroupSizes()
}

func (c *change) set(key, value []byte) { c.err = errors.Join(c.err, c.batch.Set(key, value, nil)) }
func (c *change) delete(key []byte)     { c.err = errors.Join(c.err, c.batch.Delete(key, nil)) }

func (c *change) version(id ID) (l *layout) {
	if c.err == nil {
		l, c.err = get(c.e, c.batch, versionKey(id), decodeLayout)
	}
	if c.err != nil {
		return nil
	}
	return l
}

// blob returns nil if the blob is gone.
func (c *change) blob(id blobID) *blob {
	b, known := c.blobs[id]
	if !known && c.err == nil {
		if b, c.err = get(c.e, c.batch, blobKey(id), decodeBlob); b != nil && c.err == nil {
			c.blobs[id] = b
		}
	}
	if c.err != nil || b == nil || b.live() == 0 {
		return nil
	}
	return b
}

// account adds a blob to its segment's usage, or with sign -1 takes it off.
func (c *change) account(b *blob, sign int64) {
	live, segment := b.live(), c.e.segments[b.at.segment()]
	if live == 0 {
		return
	}
	if segment == nil {
		c.err = fmt.Errorf("%w: a blob lies in the unknown segment %x", errMalformed, b.at.segment())
		return
	}
	segment.data += sign * int64(b.size(live))
	segment.headers += sign * int64(b.header)
	segment.needed = max(segment.needed, b.dataEnd())
	c.touched[b.at.segment()] = true
	c.growGroup(b.origin.Group, sign*b.footprint())
}

// use adds a user to some blocks, or with delta -1 takes one away.
func (c *change) use(b *blob, set blocks, delta int) {
	c.account(b, -1)
	for i := range b.users {
		if set.has(i) {
			b.users[i] += uint32(delta)
		}
	}
	c.account(b, +1)
}

func (c *change) release(l *layout) {
	for id, set := range uses(l.extents) {
		if b := c.blob(id); b != nil && b.live().covers(set) {
			c.use(b, set, -1)
		} else if c.err == nil {
			c.err = fmt.Errorf("%w: a version uses the unknown blob %x", errMalformed, id)
		}
	}
}

// put enters a record's version, in place of any earlier copy. It reports false,
// and changes nothing, if bytes that the version shares are gone by now.
func (c *change) put(r *record, at place, header int) bool {
	own, fresh := r.blobID(at), r.blob(at, header)
	r.layout.own(own)
	find := func(id blobID) *blob {
		if id == own {
			return fresh
		}
		return c.blob(id)
	}
	if !r.layout.complete(find) {
		return false
	}
	if slices.ContainsFunc(r.layout.extents, func(x extent) bool { return x.blob == own }) {
		c.addBlob(own, fresh)
	}
	c.enter(r.id, r.layout)
	return true
}

// complete reports whether all the blocks that a layout needs can be found.
func (l *layout) complete(find func(blobID) *blob) bool {
	return !slices.ContainsFunc(l.extents, func(x extent) bool {
		b := find(x.blob)
		return b == nil || b.length != x.of || !b.present.covers(blocksOf(x.from, x.Length))
	})
}

// addBlob enters a blob, which stays only if it gets a user in this change.
func (c *change) addBlob(id blobID, b *blob) {
	if c.blobs[id] = b; b.at != place(id) {
		c.set(movedKey(b.at.segment(), id), nil)
	}
}

// enter takes a layout that was found complete in this change. It takes the place of any earlier copy of the version.
func (c *change) enter(id ID, l *layout) {
	for blob, set := range uses(l.extents) {
		c.use(c.blobs[blob], set, +1)
	}
	if old := c.version(id); old != nil {
		c.leaveTrash(id, old)
		c.release(old)
	} else {
		c.e.head.versions++
	}
	c.set(versionKey(id), l.appendTo(nil))
}

// move points a blob at its new copy, unless that lacks a block that is in use.
func (c *change) move(r *record, at place, header int) {
	b := c.blob(r.moved)
	if b == nil || !r.present.covers(b.live()) {
		return
	}
	c.account(b, -1)
	if b.at != place(r.moved) {
		c.delete(movedKey(b.at.segment(), r.moved))
	}
	b.contents, b.at, b.header = r.contents, at, uint32(header)
	c.set(movedKey(at.segment(), r.moved), nil)
	c.account(b, +1)
}

// Drop forgets versions, and frees the blocks that no others use.
func (e *Engine) Drop(ids []ID) error { return e.updateEach(ids, (*change).drop) }

func (c *change) drop(id ID, l *layout) {
	c.leaveTrash(id, l)
	c.release(l)
	c.delete(versionKey(id))
	c.e.head.versions--
	c.e.drops++
}

// noteDamage marks those of the versions that still have the extents that were found damaged,
// and returns how many were not marked before.
func (e *Engine) noteDamage(found map[ID][]extent) (int, error) {
	count := 0
	err := e.updateEach(slices.Collect(maps.Keys(found)), func(c *change, id ID, l *layout) {
		if l.marks&markDamaged == 0 && slices.Equal(l.extents, found[id]) {
			l.marks |= markDamaged
			c.set(versionKey(id), l.appendTo(nil))
			count++
		}
	})
	return count, err
}

// clearDamage takes the mark off a version, if it still has the extents that were found sound.
func (e *Engine) clearDamage(id ID, checked []extent) error {
	return e.updateEach([]ID{id}, func(c *change, id ID, l *layout) {
		if slices.Equal(l.extents, checked) {
			l.marks &^= markDamaged
			c.set(versionKey(id), l.appendTo(nil))
		}
	})
}

// While clients write, a long list rests this many times as long as it works. The
// limit leaves each shard's notices a pace of about 10,000 a second.
const updateRest, maxUpdateRest = 4, time.Millisecond

// updateEach visits those of the versions that are here. It takes a few at a
// time, because writes wait for the index meanwhile.
func (e *Engine) updateEach(ids []ID, visit func(*change, ID, *layout)) error {
	for len(ids) > 0 {
		few, start := ids[:min(len(ids), 16)], time.Now()
		ids = ids[len(few):]
		err := e.update(func(c *change) {
			for _, id := range few {
				if l := c.version(id); l != nil {
					visit(c, id, l)
				}
			}
		})
		if err != nil {
			return err
		}
		if len(ids) > 0 && e.Busy() {
			time.Sleep(min(updateRest*time.Since(start), maxUpdateRest))
		}
	}
	return nil
}

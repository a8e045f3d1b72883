package engine

import (
	"errors"
	"slices"
	"sync"
	"sync/atomic"
)

// A wary engine cannot tell what it has missed. But it can remember, from before, what it cannot
// have missed: versions that it lacked and has not written since, and groups that were none of its
// business. Both are in the index, so a rebuild, which may miss anything, begins without them.

const (
	lackingPrefix = 'l'
	mapKey        = "p"
)

// lacking guards the index's list of versions of which no segment has a sound copy.
type lacking struct {
	writes     sync.RWMutex // Shared by writes, so that no version is listed while its record is on its way.
	forgetting sync.Mutex
	listed     atomic.Bool // The list may have entries, if only on the disk.
}

func lackingKey(id ID) []byte { return appendID([]byte{lackingPrefix}, id) }

func (e *Engine) recallLacking() error {
	return e.scan([]byte{lackingPrefix}, []byte{lackingPrefix + 1}, func(_, _ []byte) (bool, error) {
		e.lacking.listed.Store(true)
		return false, nil
	})
}

// NoteLacking lists those of some versions that have no sound copy here. A wary engine cannot say.
func (e *Engine) NoteLacking(ids []ID) error {
	ids = slices.DeleteFunc(slices.Clone(ids), e.Lacked)
	if len(ids) == 0 || e.Wary() {
		return nil
	}
	for few := range slices.Chunk(ids, 256) {
		if err := e.listLacking(few); err != nil {
			return err
		}
	}
	return nil
}

func (e *Engine) listLacking(ids []ID) error {
	e.lacking.writes.Lock()
	defer e.lacking.writes.Unlock()
	return e.update(func(c *change) {
		for _, id := range ids {
			if l := c.version(id); l == nil || l.marks&markDamaged != 0 {
				e.lacking.listed.Store(true)
				c.set(lackingKey(id), nil)
			}
		}
	})
}

// Lacked reports whether a version is listed, so that no start can have missed it.
func (e *Engine) Lacked(id ID) bool {
	if !e.lacking.listed.Load() {
		return false
	}
	// An error has stopped the engine.
	listed, _ := get(e, e.db, lackingKey(id), func([]byte) (bool, error) { return true, nil })
	return listed
}

// stopLacking comes before a version's record is written. It empties the whole list, since
// others are likely to follow, and each would wait for a checkpoint.
func (e *Engine) stopLacking(id ID) error {
	if !e.lacking.listed.Load() {
		return nil
	}
	e.lacking.forgetting.Lock()
	defer e.lacking.forgetting.Unlock()
	if !e.Lacked(id) {
		return nil
	}
	return e.emptyLacking()
}

// ForgetLacking is for an owner that lacks nothing any more.
func (e *Engine) ForgetLacking() error {
	if !e.lacking.listed.Load() {
		return nil
	}
	e.lacking.writes.RLock()
	defer e.lacking.writes.RUnlock()
	e.lacking.forgetting.Lock()
	defer e.lacking.forgetting.Unlock()
	return e.emptyLacking()
}

func (e *Engine) emptyLacking() error {
	err := e.update(func(c *change) {
		c.err = errors.Join(c.err, c.batch.DeleteRange([]byte{lackingPrefix}, []byte{lackingPrefix + 1}, nil))
	})
	if err == nil {
		err = e.checkpoint(e.stopped)
	}
	if err == nil {
		e.lacking.listed.Store(false)
	}
	return err
}

// NoteMap takes the position of a cluster map that the owner has. A wary engine keeps the one from before.
func (e *Engine) NoteMap(position uint64) error {
	if noted, err := e.NotedMap(); err != nil || noted == position || e.Wary() {
		return err
	}
	return e.update(func(c *change) { c.set([]byte(mapKey), appendVarints(nil, position)) })
}

// ForgetMap is for an owner that is about to take another id. The map then says nothing of its former groups.
func (e *Engine) ForgetMap() error {
	if err := e.update(func(c *change) { c.set([]byte(mapKey), appendVarints(nil, 0)) }); err != nil {
		return err
	}
	return e.checkpoint(e.stopped)
}

// NotedMap returns the position of a map that the owner had before any record that was missed, or 0.
func (e *Engine) NotedMap() (uint64, error) {
	return get(e, e.db, []byte(mapKey), decodeNumber)
}

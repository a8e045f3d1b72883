package save

import (
	"bytes"
	"slices"
	"time"

	"github.com/realmfs/realmfs/internal/realm"
	"github.com/realmfs/realmfs/internal/wire"
)

// A frame's bytes are copied into memory that nothing has touched for a long time, if ever. Clearing that and faulting
// it in takes longer than the copy, and the program would wait for both. So once a file has grown large, another
// goroutine prepares the memory ahead. Slabs are never reused, since stagers and readers use logged bytes without a lock.
// journal/large-frames.md has the measurements.

const (
	// slabBytes holds the kernel's largest request.
	slabBytes  = 512 << 10
	slabsAhead = 3
	// slabsStay is for how long those are kept without a taker.
	slabsStay = 100 * time.Millisecond
)

// slabs is the memory that has been prepared. Committer.mu guards it.
type slabs struct {
	rest  []byte      // Of the latest.
	ready chan []byte // Nil unless prepareSlabs is running.
}

// takeMemoryLocked returns an empty slice with room for exactly so many bytes, or nil if none is ready.
func (c *Committer) takeMemoryLocked(size int) []byte {
	s := &c.slabs
	if s.ready == nil {
		ready := make(chan []byte, slabsAhead)
		s.ready = ready
		c.conn.Go(func() { c.prepareSlabs(ready) })
	}
	if size > len(s.rest) {
		select {
		case s.rest = <-s.ready:
		default:
			return nil
		}
	}
	taken := s.rest[:0:size]
	s.rest = s.rest[size:]
	return taken
}

func (c *Committer) prepareSlabs(ready chan<- []byte) {
	for wanted := true; wanted; {
		select {
		case ready <- wire.NewPopulated(slabBytes):
		case <-time.After(slabsStay):
			wanted = false
		case <-c.conn.Context().Done():
			wanted = false
		}
	}
	c.mu.Lock()
	defer c.mu.Unlock()
	c.slabs = slabs{}
}

// copyLarge copies a write outside the lock, and in chunks, so that a late third copy pins little.
func (f *File) copyLarge(data []byte) (copies [][]byte) {
	var memory []byte
	if c := f.committer; len(data) <= slabBytes {
		c.mu.Lock()
		if f.unconfirmed >= realm.ObjectSize {
			memory = c.takeMemoryLocked(len(data))
		}
		c.mu.Unlock()
	}
	if memory != nil {
		return [][]byte{append(memory, data...)}
	}
	for chunk := range slices.Chunk(data, realm.ObjectSize) {
		copies = append(copies, bytes.Clone(chunk))
	}
	return copies
}

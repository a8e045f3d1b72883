package engine

import "github.com/realmfs/realmfs/internal/realm"

// Block is some stored bytes, which several versions may use.
type Block struct {
	ID            uint64
	Length, Users uint32
}

// Measure returns the length of a sound version, and the blocks that it uses. It reads only the index.
func (e *Engine) Measure(id ID) (length uint32, used []Block, _ error) {
	v, err := e.view(id, Range{0, realm.ObjectSize})
	if err != nil {
		return 0, nil, err
	}
	defer v.close()
	if v.marks&(markDamaged|markTrashed) != 0 {
		return 0, nil, ErrAbsent
	}
	for blobID, set := range v.used {
		for i, b := set.first(), v.blobs[blobID]; i <= set.last(); i++ {
			if set.has(i) {
				// A blob's id is where it was first written, so the next is further on than it has blocks.
				used = append(used, Block{uint64(blobID) + uint64(i), uint32(b.blockLength(i)), max(b.users[i], 1)})
			}
		}
	}
	return v.length, used, nil
}

// CanGiveRoom reports whether new writes could still take an eighth of the store. Work that gives nothing back must leave them that.
func (e *Engine) CanGiveRoom() bool {
	s := &e.space
	s.mu.Lock()
	defer s.mu.Unlock()
	return s.roomBeside(0) >= s.capacity/8
}

// CanSpareRoom reports whether at least half of the margin is free. Work that will give back more than it takes may use the other half.
func (e *Engine) CanSpareRoom() bool {
	s := &e.space
	s.mu.Lock()
	defer s.mu.Unlock()
	return s.admits(0, s.margin()/2)
}

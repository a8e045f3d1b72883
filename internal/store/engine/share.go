package engine

import "github.com/realmfs/realmfs/internal/realm"

// Measure returns the length of a sound version, and its share of the disk: a block that
// several versions use is divided among them. It reads only the index.
func (e *Engine) Measure(id ID) (length, share uint32, _ error) {
	v, err := e.view(id, Range{0, realm.ObjectSize})
	if err != nil {
		return 0, 0, err
	}
	defer v.close()
	if v.marks&(markDamaged|markTrashed) != 0 {
		return 0, 0, ErrAbsent
	}
	for blobID, set := range v.used {
		for i, b := set.first(), v.blobs[blobID]; i <= set.last(); i++ {
			if set.has(i) {
				share += uint32(b.blockLength(i)) / max(b.users[i], 1)
			}
		}
	}
	return v.length, share, nil
}

// CanSpareRoom reports whether at least half of the margin is free. Work that will give back more than it takes may use the other half.
func (e *Engine) CanSpareRoom() bool {
	s := &e.space
	s.mu.Lock()
	defer s.mu.Unlock()
	return s.admits(0, s.margin()/2)
}

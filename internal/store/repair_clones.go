package store

import (
	"bytes"
	"context"
	"sync"

	"github.com/realmfs/realmfs/internal/store/engine"
	"github.com/realmfs/realmfs/internal/wire"
)

const (
	// maxFamilies bounds what kin remembers. Forgetting costs only space.
	maxFamilies = 1 << 15
	// diffUnit is how finely a copy is compared with its kin.
	diffUnit = 4096
)

// kin keeps repair from multiplying clones. A thousand snapshots of a patched
// object share its bytes at the source, and would be a thousand whole copies here.
// So the source names each copy's family, and the store keeps only what differs
// from the last that it got of that family.
type kin struct {
	mu       sync.Mutex
	families map[engine.ID]*family
}

type family struct {
	turn slots // Guards last, and makes copies that arrive together share too.
	last engine.ID
}

func (k *kin) family(id engine.ID) *family {
	k.mu.Lock()
	defer k.mu.Unlock()
	if k.families[id] == nil {
		if k.families == nil || len(k.families) >= maxFamilies {
			k.families = map[engine.ID]*family{}
		}
		// The version that names a family is the first of it, and may be here.
		k.families[id] = &family{turn: make(slots, 1), last: id}
	}
	return k.families[id]
}

// keepCopy stores a version that was fetched whole.
func (s *store) keepCopy(ctx context.Context, c *fetched) error {
	if c.family == (engine.ID{}) {
		return s.stage(c.whole)
	}
	family := s.kin.family(c.family)
	if err := family.turn.take(ctx); err != nil {
		return err
	}
	defer family.turn.give()
	base := family.last
	family.last = c.whole.ID
	if base != c.whole.ID {
		piece, err := s.engine.Read(base, engine.Range{Length: c.whole.Length})
		if err == nil {
			err = s.stage(difference(c.whole, base, piece.Data))
		}
		if s.noteDamage(base, err); err == nil {
			return nil
		}
	}
	return s.stage(c.whole)
}

// difference turns the write of a whole version into an overwrite of a base.
func difference(whole *engine.Write, base engine.ID, old []byte) *engine.Write {
	w := *whole
	w.Base, w.Keep, w.Ranges, w.Data = base, uint32(len(old)), nil, nil
	for start := 0; start < len(whole.Data); start += diffUnit {
		end := min(start+diffUnit, len(whole.Data))
		if end <= len(old) && bytes.Equal(whole.Data[start:end], old[start:end]) {
			continue
		}
		if last := len(w.Ranges) - 1; last >= 0 && int(w.Ranges[last].Offset+w.Ranges[last].Length) == start {
			w.Ranges[last].Length += uint32(end - start)
		} else {
			w.Ranges = append(w.Ranges, engine.Range{Offset: uint32(start), Length: uint32(end - start)})
		}
		w.Data = append(w.Data, whole.Data[start:end]...)
	}
	w.Sums = wire.Checksums(w.Data)
	return &w
}

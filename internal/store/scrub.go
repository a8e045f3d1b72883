package store

import (
	"context"
	"errors"
	"math"
	"time"

	"github.com/realmfs/realmfs/internal/store/engine"
	"github.com/realmfs/realmfs/internal/wire"
)

const (
	// The scrub's pace in bytes a second. A version counts for at least scrubSeek.
	scrubIdle = 32 << 20
	scrubBusy = 4 << 20
	scrubSeek = 16 << 10
)

// scrubLoop reads everything again and again, to find rot while other copies are
// sound. The rest between passes grows faster than the pass, so that a small
// store is read every minute, and a full disk about once a week.
func (s *store) scrubLoop(ctx context.Context) {
	for rest := 5 * time.Second; wire.Sleep(ctx, rest) == nil; {
		start := time.Now()
		if err := s.scrub(ctx); err != nil && ctx.Err() == nil {
			s.log.Warn("could not scrub", "error", err)
		}
		minutes := time.Since(start).Minutes()
		rest = 20*time.Second + time.Duration(min(minutes*minutes, 6*24*60)*float64(time.Minute))
	}
}

func (s *store) scrub(ctx context.Context) error {
	var owed time.Duration
	var pass engine.Pass
	for after := (engine.ID{}); ; {
		page, err := s.engine.List(after, engine.LastOf(math.MaxUint32), 256)
		if err != nil || len(page) == 0 {
			return err
		}
		for _, held := range page {
			size, sound, err := s.check(held, &pass)
			if err != nil {
				s.log.Warn("could not scrub", "version", held.ID, "error", err)
			} else if !sound && held.Damaged && s.ledger.neglected(held.ID) {
				// It has been given up, but a store may have come back with the blocks that it lacks.
				_ = s.fetch(ctx, held.ID, effort{})
			}
			pace := time.Duration(scrubIdle)
			if s.engine.Busy() {
				pace = scrubBusy
			}
			if owed += time.Duration(max(size, scrubSeek)) * time.Second / pace; owed >= 20*time.Millisecond {
				if err := wire.Sleep(ctx, owed); err != nil {
					return err
				}
				owed = 0
			}
		}
		after = page[len(page)-1].ID
	}
}

// check reads a version from the disk, and returns how many bytes that took. One that was
// damaged is read again, since the fault may have lain elsewhere. One that has gone counts as sound.
func (s *store) check(held engine.Held, pass *engine.Pass) (size int, sound bool, err error) {
	if !held.Damaged {
		size, err = s.engine.Verify(held.ID, pass)
		s.noteDamage(held.ID, err)
	} else if size, err = s.engine.Reconsider(held.ID); err == nil {
		s.log.Info("a copy that seemed damaged is sound", "version", held.ID)
		s.arrived(held.ID)
	}
	switch {
	case errors.Is(err, engine.ErrDamaged):
		return size, false, nil
	case errors.Is(err, engine.ErrAbsent):
		return size, true, nil
	}
	return size, err == nil, err
}

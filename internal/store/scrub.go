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

	firstScrubAfter = 5 * time.Second
	// The rest between passes grows faster than the pass, so that a small store is read
	// every minute, and a full disk about once a week.
	minPassRest, maxPassRest = 20 * time.Second, 6 * 24 * time.Hour
)

// scrubLoop reads everything again and again, to find rot while other copies are sound.
// A pass over a large disk takes days, so it goes on after a restart from where it was.
func (s *store) scrubLoop(ctx context.Context, dir *directory) {
	place := dir.scrubPlace()
	for wire.Sleep(ctx, max(time.Until(place.resumes), firstScrubAfter)) == nil {
		saved := place.spent > 0
		if err := s.scrub(ctx, dir, &place); err != nil {
			if ctx.Err() == nil {
				s.log.Warn("could not scrub", "error", err)
			}
			place.resumes = time.Now().Add(minPassRest)
			continue
		}
		saved = saved || place.spent >= saveScrubEvery
		minutes := place.spent.Minutes()
		rest := minPassRest + time.Duration(min(minutes*minutes, maxPassRest.Minutes())*float64(time.Minute))
		if place = (scrubPlace{resumes: time.Now().Add(rest)}); saved {
			s.saveScrubPlace(dir, place)
		}
	}
}

// scrub finishes a pass.
func (s *store) scrub(ctx context.Context, dir *directory, place *scrubPlace) error {
	var owed time.Duration
	var pass engine.Pass
	began, saved := time.Now().Add(-place.spent), time.Now()
	for {
		page, err := s.engine.List(place.after, engine.LastOf(math.MaxUint32), 256)
		if err != nil || len(page) == 0 {
			return err
		}
		for _, held := range page {
			if place.spent = time.Since(began); time.Since(saved) >= saveScrubEvery {
				s.saveScrubPlace(dir, *place)
				saved = time.Now()
			}
			place.after = held.ID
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

package store

import (
	"cmp"
	"context"
	"errors"
	"math"
	"slices"
	"time"

	"github.com/realmfs/realmfs/internal/store/engine"
	"github.com/realmfs/realmfs/internal/wire"
)

const (
	// The scrub's pace in bytes a second. A read counts for at least scrubSeek.
	scrubIdle = 32 << 20
	scrubBusy = 4 << 20
	scrubSeek = 16 << 10

	// scrubWithin bounds a pass and the rest after it. A large store goes as fast as it takes
	// to end a pass in scrubAim, busy or not, which leaves some slack for restarts.
	scrubWithin, scrubAim = 14 * 24 * time.Hour, 12 * 24 * time.Hour
	// scrubReads is how many reads a pass may take: four a second for scrubAim, which a spinning
	// disk can spare. They are no larger than that needs, since clients wait behind them.
	scrubReads = 4 * int64(scrubAim/time.Second)

	firstScrubAfter = 5 * time.Second
	// The rest between passes grows faster than the pass, so that a small store is read
	// every minute, and a full disk every two weeks.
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
		rest = max(min(rest, scrubWithin-place.spent), minPassRest)
		if place = (scrubPlace{resumes: time.Now().Add(rest)}); saved {
			s.saveScrubPlace(dir, place)
		}
	}
}

// scrub finishes a pass.
func (s *store) scrub(ctx context.Context, dir *directory, place *scrubPlace) error {
	if place.End == 0 {
		place.ScrubPlace = s.engine.BeginScrub()
	}
	scrubber, pace := s.engine.NewScrubber(place.ScrubPlace), newScrubPace(s.engine.Stats().DiskBytes)
	began, saved := time.Now().Add(-place.spent), time.Now()
	for !scrubber.Done() {
		if time.Since(saved) >= saveScrubEvery {
			s.saveScrubPlace(dir, *place)
			saved = time.Now()
		}
		size, suspects, err := scrubber.Step(pace.step())
		if err != nil {
			return err
		}
		suspects = slices.DeleteFunc(suspects, func(held engine.Held) bool { return held.Damaged })
		if err := errors.Join(s.scrubVersions(ctx, suspects, pace), pace.rest(ctx, size, s.engine.Busy())); err != nil {
			return err
		}
		place.ScrubPlace, place.spent = scrubber.ScrubPlace, time.Since(began)
	}
	return s.scrubDamaged(ctx, pace)
}

// scrubNow reads a segment that is known to be damaged, without a rest.
func (s *store) scrubNow(ctx context.Context, segment engine.ScrubPlace) {
	var pass engine.Pass
	for scrubber := s.engine.NewScrubber(segment); !scrubber.Done() && ctx.Err() == nil; {
		_, suspects, err := scrubber.Step(engine.MaxScrubStep)
		if err != nil {
			s.log.Warn("could not scrub", "error", err)
			return
		}
		for _, held := range suspects {
			_, _, _ = s.check(held, &pass) // The next pass tries again.
		}
	}
}

// scrubDamaged gives the versions that are marked as damaged another chance.
func (s *store) scrubDamaged(ctx context.Context, pace *scrubPace) error {
	for after := (engine.ID{}); ; {
		page, err := s.engine.List(after, engine.LastOf(math.MaxUint32), 256)
		if err != nil || len(page) == 0 {
			return err
		}
		after = page[len(page)-1].ID
		damaged := slices.DeleteFunc(page, func(held engine.Held) bool { return !held.Damaged })
		if err := errors.Join(s.scrubVersions(ctx, damaged, pace), pace.rest(ctx, 0, s.engine.Busy())); err != nil {
			return err
		}
	}
}

func (s *store) scrubVersions(ctx context.Context, versions []engine.Held, pace *scrubPace) error {
	var pass engine.Pass
	for _, held := range versions {
		size, sound, err := s.check(held, &pass)
		if err != nil {
			s.log.Warn("could not scrub", "version", held.ID, "error", err)
		} else if !sound && held.Damaged && s.ledger.neglected(held.ID) && s.engine.Damaged(held.ID) {
			// It has been given up, but a store may have come back with the blocks that it lacks.
			_ = s.fetch(ctx, held.ID, effort{})
		}
		if err := pace.rest(ctx, int64(size), s.engine.Busy()); err != nil {
			return err
		}
	}
	return nil
}

// scrubPace spaces the reads of one pass.
type scrubPace struct {
	total int64         // The bytes of a whole pass.
	owed  time.Duration // Rest that has been earned, and not taken yet.
	due   time.Time     // When the next read must begin, for the pass to end in scrubAim.
}

func newScrubPace(total int64) *scrubPace { return &scrubPace{total: max(total, 1), due: time.Now()} }

// step returns how many bytes to read at a time.
func (p *scrubPace) step() int64 { return min(p.total/scrubReads, engine.MaxScrubStep) }

// rest follows a read.
func (p *scrubPace) rest(ctx context.Context, size int64, busy bool) error {
	rate := time.Duration(scrubIdle)
	if busy {
		rate = scrubBusy
	}
	size = max(size, scrubSeek)
	p.due = p.due.Add(time.Duration(min(float64(size)/float64(p.total), 1) * float64(scrubAim)))
	if p.owed += time.Duration(size) * time.Second / rate; p.owed < 20*time.Millisecond {
		return nil
	}
	pause := min(p.owed, time.Until(p.due))
	p.owed = 0
	return cmp.Or(ctx.Err(), wire.Sleep(ctx, pause))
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

package store

import (
	"context"
	"errors"
	"fmt"
	"math"
	"time"

	"github.com/realmfs/realmfs/internal/durable"
	"github.com/realmfs/realmfs/internal/store/engine"
	"github.com/realmfs/realmfs/internal/wire"
)

const (
	// The scrub's pace in bytes a second, on an idle disk and on one in use. A version counts for at least scrubSeek.
	scrubIdle = 32 << 20
	scrubBusy = 4 << 20
	scrubSeek = 16 << 10
	// On a disk in use the scrub also rests this many times as long as a read took, up to
	// maxScrubRest. On a strained one it rests that long after every read.
	scrubRest    = 9
	maxScrubRest = 500 * time.Millisecond

	firstScrubAfter = 5 * time.Second
	// The rest between passes grows faster than the pass, so that a small store is read
	// every minute, and a full disk about once a week.
	minPassRest, maxPassRest = 20 * time.Second, 6 * 24 * time.Hour

	// scrubFile holds a scrubPlace as one line of text. It is written every saveScrubEvery, and
	// not at all in a shorter pass. If it is lost or damaged, a pass starts from the beginning.
	scrubFile      = stampFile + ".scrub"
	scrubLine      = "realmfs scrub 1 after %d %d %d %d spent %d resumes %d\n"
	saveScrubEvery = time.Minute
)

// scrubPlace is how far the scrub has got.
type scrubPlace struct {
	after   engine.ID     // The pass has checked everything up to here.
	spent   time.Duration // On this pass so far.
	resumes time.Time     // The end of the rest before this pass.
}

func (d *directory) scrubPlace() (p scrubPlace) {
	var resumes int64
	_, err := fmt.Sscanf(d.readLine(scrubFile), scrubLine, &p.after.Group, &p.after.Shard, &p.after.Session, &p.after.Number, &p.spent, &resumes)
	// A time that is too far off is from a wrong clock.
	if p.resumes = time.Unix(resumes, 0); err != nil || time.Until(p.resumes) > minPassRest+maxPassRest {
		return scrubPlace{}
	}
	return p
}

func (s *store) saveScrubPlace(dir *directory, p scrubPlace) {
	line := fmt.Appendf(nil, scrubLine, p.after.Group, p.after.Shard, p.after.Session, p.after.Number, p.spent, p.resumes.Unix())
	if err := durable.WriteFile(dir.fs, dir.path, scrubFile, line); err != nil {
		s.log.Debug("could not save the scrub's place", "error", err) // A restart then repeats some reading.
	}
}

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
			if owed += s.scrubVersion(held, &pass); owed >= 20*time.Millisecond {
				if err := wire.Sleep(ctx, owed); err != nil {
					return err
				}
				owed = 0
			}
			place.after, place.spent = held.ID, time.Since(began)
			if time.Since(saved) >= saveScrubEvery {
				s.saveScrubPlace(dir, *place)
				saved = time.Now()
			}
		}
	}
}

// scrubVersion returns how long to rest afterwards.
func (s *store) scrubVersion(held engine.Held, pass *engine.Pass) time.Duration {
	if held.Damaged {
		return 0
	}
	began := time.Now()
	size, err := s.engine.Verify(held.ID, pass)
	if err != nil && !s.noteDamage(held.ID, err) && !errors.Is(err, engine.ErrAbsent) {
		s.log.Warn("could not scrub", "version", held.ID, "error", err)
	}
	counted := time.Duration(max(size, scrubSeek)) * time.Second
	switch {
	case size > 0 && s.engine.Strained():
		return maxScrubRest
	case s.engine.InUse():
		return max(counted/scrubBusy, min(scrubRest*time.Since(began), maxScrubRest))
	}
	return counted / scrubIdle
}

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
			if held.Damaged {
				continue
			}
			size, err := s.engine.Verify(held.ID, &pass)
			if err != nil && !s.noteDamage(held.ID, err) && !errors.Is(err, engine.ErrAbsent) {
				s.log.Warn("could not scrub", "version", held.ID, "error", err)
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

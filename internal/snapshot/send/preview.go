package send

import (
	"context"
	"errors"
	"io/fs"
	"os"

	"github.com/realmfs/realmfs/internal/snapshot/copier"
)

// Preview tells what Run would do, and changes nothing. It shows a rename as a removal and an addition.
// The Send must have been opened with copier.Options.DryRun.
func (s *Send) Preview(ctx context.Context, tell func(action copier.Action, path string)) error {
	if err := s.preparePreview(); err != nil {
		return err
	}
	return s.Copier.Preview(ctx, tell)
}

// preparePreview tells the copier which files to compare and which to remove, as Run would.
func (s *Send) preparePreview() error {
	if s.snapshot.Sequence == 0 {
		_, err := s.checkSource()
		return err
	}
	s.SetAside = s.makeAside // A preview only asks whether there is one.
	history, err := ReadHistory(s.liveDir, s.destination)
	if err != nil {
		return err
	}
	if _, err := s.hasCopy(history); err != nil {
		return err
	}
	if known := s.learnChanges(history); known != nil && s.Suspect == nil {
		s.Suspect = known.suspects().has
	}
	return nil
}

func isMissing(path string) bool {
	_, err := os.Stat(path)
	return errors.Is(err, fs.ErrNotExist)
}

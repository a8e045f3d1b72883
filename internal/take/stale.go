package take

import (
	"cmp"
	"context"
	"crypto/sha256"
	"errors"
	"fmt"
	"io"
	"slices"
	"sync"

	"github.com/realmfs/realmfs/client"
	"github.com/realmfs/realmfs/internal/snapshot/frames"
)

// A snapshot never changes, and a frame may be requeued or copied in after its take's snapshot was taken.

// Stale is the error for a take's snapshot that lacks frames which the take has accepted since.
type Stale struct{ Name, Frames string }

func (s Stale) Error() string {
	return fmt.Sprintf("the snapshot %q lacks the frames %s as they were accepted later: delete it, and 'realmfs take wait' takes a new one", s.Name, s.Frames)
}

// CheckSnapshot reports whether the shot has one under a take's name. The error may be Stale.
func (s *Shot) CheckSnapshot(ctx context.Context, t *Take) (exists bool, _ error) {
	snapshot, exists, err := s.snapshotOf(t)
	if err != nil || !exists {
		return false, err
	}
	return true, s.checkFresh(ctx, snapshot, t)
}

// checkFresh reads only those files that have been accepted again, since a duplicate task may have left the same bytes.
func (s *Shot) checkFresh(ctx context.Context, snapshot client.Snapshot, t *Take) error {
	parts := t.parts()
	in, err := s.In(snapshot)
	if err != nil {
		return err
	}
	defer in.Close()
	var lacking []int64
	var mu sync.Mutex
	err = each(ctx, len(parts), func(i int) error {
		now, err := s.look(&parts[i])
		if err != nil {
			return err
		}
		then, err := in.look(&parts[i])
		if err != nil {
			return err
		}
		for _, files := range [][]file{now, then} {
			slices.SortFunc(files, func(a, b file) int { return cmp.Compare(a.frame, b.frame) })
		}
		return each(ctx, len(now), func(i int) error {
			has, err := s.isAlsoIn(in, now[i], then[i])
			if mu.Lock(); !has {
				lacking = append(lacking, now[i].frame)
			}
			mu.Unlock()
			return err
		})
	})
	if slices.Sort(lacking); err == nil && len(lacking) > 0 {
		return Stale{t.Name, formatFrames(slices.Compact(lacking))}
	}
	return err
}

// isAlsoIn is true of a file that is not accepted now.
func (s *Shot) isAlsoIn(snapshot *Shot, now, then file) (bool, error) {
	if !now.isAccepted() || now.version() == then.version() {
		return true, nil
	} else if !then.IsRegular || now.Size != then.Size {
		return false, nil
	}
	before, err := snapshot.sumOf(then.path)
	if errors.Is(err, frames.ErrGivenUp) {
		return false, nil
	} else if err != nil {
		return false, err
	}
	after, err := s.sumOf(now.path)
	if isAbsent(err) || errors.Is(err, frames.ErrGivenUp) {
		return true, nil
	} else if err != nil || after == before {
		return true, err
	}
	again := []file{now} // A task may have begun to write it meanwhile.
	err = s.fill(again)
	return !again[0].isAccepted(), err
}

func (s *Shot) sumOf(way string) (string, error) {
	hash := sha256.New()
	err := s.source.Tree().Read(way, func(f frames.File) error {
		_, err := io.Copy(hash, io.NewSectionReader(f, 0, f.Size))
		return err
	})
	return string(hash.Sum(nil)), err
}

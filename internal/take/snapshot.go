package take

import (
	"context"
	"errors"
	"fmt"
	"math/rand/v2"
	"syscall"
	"time"

	"github.com/realmfs/realmfs/client"
	"github.com/realmfs/realmfs/internal/mount/control"
	"github.com/realmfs/realmfs/internal/wire"
)

// Whoever accepts a take's last file takes its snapshot. No task knows that it is the last, so each looks at a few
// files first, and at all of them only if those are accepted. The snapshot is a draft until it has been found safe.

const (
	// sampled is how many files that first look takes in.
	sampled = 32
	// waitPoll is the pause between two looks of Wait.
	waitPoll = time.Second
)

var errNotDue = errors.New("a file is not accepted, or the snapshot exists")

// Conclude takes the snapshot of a take that has become safe, and of any fix of it that has. It returns their names.
func (s *Shot) Conclude(ctx context.Context, changed *Take) (taken []string, _ error) {
	all, err := s.Takes()
	for _, t := range all {
		if Takes(t.history()).withID(changed.ID) == nil {
			continue
		}
		isNew, failure := s.conclude(ctx, t)
		if err = errors.Join(err, failure); isNew {
			taken = append(taken, t.Name)
		}
	}
	return taken, err
}

func (s *Shot) conclude(ctx context.Context, t *Take) (isNew bool, _ error) {
	if t.whyVoid() != "" {
		return false, nil
	}
	if err := s.checkDue(ctx, t); errors.Is(err, errNotDue) {
		return false, nil
	} else if err != nil {
		return false, err
	}
	draft, err := control.OpenDraft(s.self(), t.Name, 0)
	if err != nil {
		return false, fmt.Errorf("cannot take the snapshot %q: %w", t.Name, err)
	}
	defer draft.Close()
	if status, err := s.judgeIn(ctx, draft.Snapshot, t); err != nil || !status.Safe {
		return false, err
	}
	// Another task may have got there first.
	if err = draft.Keep(); err != nil && !errors.Is(err, syscall.EEXIST) {
		return false, fmt.Errorf("cannot name the snapshot %q: %w", t.Name, err)
	}
	return err == nil, nil
}

// snapshotOf returns the shot's own snapshot that has a take's name.
func (s *Shot) snapshotOf(t *Take) (_ client.Snapshot, exists bool, _ error) {
	snapshot := client.Snapshot{Name: t.Name}
	in, err := s.In(snapshot)
	if errors.Is(err, syscall.ENOENT) {
		return snapshot, false, nil
	} else if err != nil {
		return snapshot, false, err
	}
	in.Close()
	return snapshot, true, nil
}

// checkDue gives errNotDue as soon as it finds that a take's snapshot is not to be taken now.
func (s *Shot) checkDue(ctx context.Context, t *Take) error {
	parts := t.parts()
	// Most managers go through the frames in order, so this is all that most tasks look at.
	if err := s.checkAccepted(ctx, parts[0].only(len(parts[0].frames)-1)); err != nil {
		return err
	} else if _, exists, err := s.snapshotOf(t); err != nil {
		return err
	} else if exists {
		return errNotDue
	}
	var sample []part
	for range sampled {
		p := parts[rand.N(len(parts))]
		sample = append(sample, p.only(rand.N(len(p.frames))))
	}
	for _, some := range [][]part{sample, parts[:1], parts[1:]} {
		if err := s.checkAccepted(ctx, some...); err != nil {
			return err
		}
	}
	return nil
}

func (s *Shot) checkAccepted(ctx context.Context, parts ...part) error {
	return each(ctx, len(parts), func(i int) error {
		files, err := s.look(&parts[i])
		for _, f := range files {
			if !f.isAccepted() {
				return errNotDue
			}
		}
		return err
	})
}

func (p part) only(i int) part { return part{p.take, p.Output, p.frames[i : i+1]} }

// judgeIn goes by the declarations that the snapshot has.
func (s *Shot) judgeIn(ctx context.Context, snapshot client.Snapshot, t *Take) (*Status, error) {
	in, err := s.In(snapshot)
	if err != nil {
		return nil, err
	}
	defer in.Close()
	all, err := in.Takes()
	if err != nil {
		return nil, err
	} else if then := all.withID(t.ID); then != nil {
		return in.Judge(ctx, then, Records)
	}
	return &Status{Name: t.Name, Frames: t.Frames, Void: "the snapshot does not have that take", Problems: []Problem{}}, nil
}

// HasSnapshot reports whether the shot has one under a take's name.
func (s *Shot) HasSnapshot(t *Take) (bool, error) {
	_, exists, err := s.snapshotOf(t)
	return exists, err
}

// Wait returns the verdict on a take in its snapshot, once that exists. It takes the snapshot itself if the last task
// has not. It fails at once if the take can no longer become safe, and gives context.DeadlineExceeded
// after a look that has ended past the deadline, unless that is zero.
func (s *Shot) Wait(ctx context.Context, name string, deadline time.Time) (*Status, error) {
	for id := uint64(0); ; {
		t, all, err := s.Find(name)
		if id != 0 && (errors.Is(err, ErrNoTake) || err == nil && t.ID != id) {
			return nil, Over{errors.New("the take has been rolled back or removed")}
		} else if err != nil {
			return nil, err
		}
		id = t.ID
		if _, err := s.conclude(ctx, t); err != nil && !errors.Is(err, syscall.ESTALE) { // A draft goes with a fence or a remount.
			return nil, err
		}
		switch snapshot, exists, err := s.snapshotOf(t); {
		case err != nil:
			return nil, err
		case t.whyVoid() != "":
			return nil, Over{errors.New(t.whyVoid())}
		case exists:
			return s.judgeIn(ctx, snapshot, t)
		}
		if err := s.checkReplaced(ctx, t, all); err != nil {
			return nil, err
		}
		pause := waitPoll
		if !deadline.IsZero() {
			pause = min(pause, time.Until(deadline))
		}
		if pause <= 0 {
			return nil, context.DeadlineExceeded
		} else if err := wire.Sleep(ctx, pause); err != nil {
			return nil, err
		}
	}
}

// checkReplaced fails if a take lacks a file for which none of its tasks could start.
func (s *Shot) checkReplaced(ctx context.Context, t *Take, all Takes) error {
	if all.checkCurrent(t.parts()) == nil {
		return nil
	}
	files, err := s.lookAtAll(ctx, t.parts())
	if err != nil {
		return err
	}
	for _, f := range files {
		if f.isAccepted() {
			continue
		}
		if err := all.checkCurrent([]part{{f.take, f.Output, []int64{f.frame}}}); err != nil {
			return Over{err}
		}
	}
	return nil
}

// Over is the error of a wait for a take that can never become safe.
type Over struct{ error }

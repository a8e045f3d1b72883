package take

import (
	"context"
	"errors"
	"fmt"
	"io/fs"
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

var (
	errNotDue     = errors.New("a file is not accepted, or the snapshot exists")
	errCannotTake = errors.New("cannot take the snapshot")
)

// Conclude follows Accept or a task. It takes the snapshot of a take that has become safe, and of any fix of it that has. It returns
// their names, and a remark on each that it cannot take. The files stay accepted in any case.
func (s *Shot) Conclude(ctx context.Context, changed *Take) (taken, remarks []string) {
	note := func(err error) {
		if _, isOver := errors.AsType[Over](err); isOver {
			remarks = append(remarks, err.Error())
		} else if err != nil {
			remarks = append(remarks, err.Error()+"; 'realmfs take wait' tries again")
		}
	}
	for _, t := range s.found { // The caller has just looked, and a draft is judged by its own declarations.
		if Takes(t.history()).withID(changed.ID) == nil {
			continue
		}
		isNew, err := s.conclude(ctx, t)
		if note(err); isNew {
			taken = append(taken, t.Name)
		}
	}
	return taken, remarks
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
		return false, fmt.Errorf("%w %q: %w", errCannotTake, t.Name, err)
	}
	defer draft.Close()
	if status, err := s.judgeIn(ctx, draft.Snapshot, t); err != nil {
		return false, err
	} else if !status.Safe {
		return false, status.over()
	}
	// Another task may have got there first.
	if err = draft.Keep(); err != nil && !errors.Is(err, syscall.EEXIST) {
		return false, fmt.Errorf("cannot name the snapshot %q: %w", t.Name, err)
	}
	return err == nil, nil
}

// over returns nil unless the take's tasks cannot make it safe, since they would read the same again.
func (s *Status) over() error {
	if !s.needsFix {
		return nil
	}
	return Over{errors.New(s.Outdated)}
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
		return in.Status(ctx, then, all)
	}
	return &Status{Name: t.Name, Frames: t.Frames, Void: "the snapshot does not have that take", Problems: []Problem{}}, nil
}

// Wait returns the verdict on a take in its snapshot, once that exists. It takes the snapshot itself if the last task
// has not. It fails at once if the take can no longer become safe, and gives Late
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
		_, err = s.conclude(ctx, t)
		var denied error
		if errors.Is(err, errCannotTake) && (errors.Is(err, fs.ErrPermission) || errors.Is(err, syscall.EROFS)) { // The last task will.
			var status *Status
			denied = err
			if status, err = s.Status(ctx, t, all); err == nil {
				err = status.over()
			}
		}
		if err != nil && !errors.Is(err, syscall.ESTALE) { // A draft goes with a fence or a remount.
			return nil, err
		}
		switch snapshot, exists, err := s.snapshotOf(t); {
		case err != nil:
			return nil, err
		case t.whyVoid() != "":
			return nil, Over{errors.New(t.whyVoid())}
		case exists:
			return s.judgeOwn(ctx, snapshot, t)
		}
		if err := s.checkReplaced(ctx, t, all); err != nil {
			return nil, err
		}
		pause := waitPoll
		if !deadline.IsZero() {
			pause = min(pause, time.Until(deadline))
		}
		if pause <= 0 {
			return nil, Late{denied}
		} else if err := wire.Sleep(ctx, pause); err != nil {
			return nil, err
		}
	}
}

// judgeOwn is judgeIn for the snapshot that has the take's name. The error may be Stale.
func (s *Shot) judgeOwn(ctx context.Context, snapshot client.Snapshot, t *Take) (*Status, error) {
	status, err := s.judgeIn(ctx, snapshot, t)
	if err != nil {
		return nil, err
	}
	return status, s.checkFresh(ctx, snapshot, t)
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

// Late is the error of a wait that has passed its deadline.
type Late struct {
	Denied error // It is set if every file is accepted, and the caller may not take the snapshot.
}

func (Late) Error() string { return "the take has no snapshot yet" }

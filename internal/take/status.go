package take

import (
	"cmp"
	"context"
	"errors"
	"maps"
	"slices"
	"sync"

	"github.com/realmfs/realmfs/client"
	"github.com/realmfs/realmfs/internal/realm"
	"github.com/realmfs/realmfs/internal/snapshot/frames"
)

// Status is the verdict on one take.
type Status struct {
	Name   string `json:"name"`
	Frames string `json:"frames"` // With those of the takes that it fixes.
	Fixes  string `json:"fixes,omitempty"`
	Safe   bool   `json:"safe"`
	// Void says why no task can make it safe. Its files are then not looked at.
	Void     string    `json:"void,omitempty"`
	Files    int       `json:"files"`
	Accepted int       `json:"accepted"` // Those of them that have no fault.
	ByHand   int       `json:"by_hand"`
	Requeue  string    `json:"requeue"` // The frames that have a problem, as --frames takes them.
	Problems []Problem `json:"problems"`
}

// Problem is the frames of one output that have the same fault.
type Problem struct {
	Take   string `json:"take"` // Whose task must deliver them.
	Step   string `json:"step"`
	Output string `json:"output"`
	Frames string `json:"frames"`
	Fault  Fault  `json:"fault"`
}

// problems collects the frames of each. It is ready as its zero value.
type problems struct{ frames map[Problem][]int64 }

// add ignores the empty fault.
func (all *problems) add(f file, fault Fault) {
	if fault == "" {
		return
	} else if all.frames == nil {
		all.frames = map[Problem][]int64{}
	}
	key := Problem{Take: f.take.Name, Step: f.Step, Output: f.Pattern, Fault: fault}
	all.frames[key] = append(all.frames[key], f.frame)
}

func (all *problems) list() []Problem {
	list := []Problem{}
	for p, frames := range all.frames {
		slices.Sort(frames)
		p.Frames = formatFrames(frames)
		list = append(list, p)
	}
	slices.SortFunc(list, func(a, b Problem) int {
		return cmp.Or(cmp.Compare(a.Output, b.Output), cmp.Compare(a.Take, b.Take), cmp.Compare(a.Fault, b.Fault))
	})
	return list
}

// Depth is how far a verdict looks.
type Depth int

const (
	// Records reads no file: each was checked when it was accepted, and has not changed since.
	Records Depth = iota
	// Contents also has the stores send every byte, if all else is well. The cluster need not know yet that it has lost some.
	Contents
)

// whyVoid returns "" if the take can become safe.
func (t *Take) whyVoid() string {
	for _, each := range t.history() {
		switch {
		case each.Cancelled && each == t:
			return "it has been cancelled"
		case each.Cancelled:
			return "a take that it fixes has been cancelled"
		case each.Fixes != 0 && each.fixed == nil:
			return "the declaration of a take that it fixes has gone"
		}
	}
	return ""
}

// Judge returns the verdict on one of the shot's takes. A live shot is not read at one instant.
func (s Reader) Judge(ctx context.Context, t *Take, depth Depth) (*Status, error) {
	history := t.history()
	status := &Status{Name: t.Name, Frames: history[len(history)-1].Frames, Void: t.whyVoid(), Problems: []Problem{}}
	if t.fixed != nil {
		status.Fixes = t.fixed.Name
	}
	if status.Void != "" {
		return status, nil
	}
	var found problems
	shards := map[realm.Shard]bool{}
	err := s.eachOutput(ctx, t, func(files []file, mu *sync.Mutex) error {
		usual := usualShape(files)
		mu.Lock()
		defer mu.Unlock()
		for _, f := range files {
			fault := f.fault(usual)
			found.add(f, fault)
			status.count(f, fault)
			shards[realm.Ino(f.Ino).Shard()] = true
		}
		return nil
	})
	if err == nil && len(found.frames) == 0 {
		err = s.findLosses(ctx, t, depth, shards, &found)
	}
	if err != nil {
		return nil, err
	}
	requeue := slices.Concat(slices.Collect(maps.Values(found.frames))...)
	slices.Sort(requeue)
	status.Accepted = status.Files - len(requeue)
	status.Problems, status.Requeue, status.Safe = found.list(), formatFrames(slices.Compact(requeue)), len(requeue) == 0
	return status, nil
}

func (s *Status) count(f file, fault Fault) {
	if s.Files++; fault == "" && f.Acceptance.ByHand {
		s.ByHand++
	}
}

// eachOutput visits the files of each output, whichever takes have them. The visits run side by side, and get a lock to share.
func (s Reader) eachOutput(ctx context.Context, t *Take, visit func([]file, *sync.Mutex) error) error {
	byPattern := map[string][]part{}
	for _, p := range t.parts() {
		byPattern[p.Pattern] = append(byPattern[p.Pattern], p)
	}
	outputs := slices.Collect(maps.Values(byPattern))
	var mu sync.Mutex
	return each(ctx, len(outputs), func(i int) error {
		files, err := s.lookAtAll(ctx, outputs[i])
		if err != nil {
			return err
		}
		return visit(files, &mu)
	})
}

// fault returns "" if the file counts for its take. One that is open does, for as long as its contents are those that were accepted.
func (f file) fault(usualShape uint32) Fault {
	switch {
	case !f.isAccepted() && f.Size > 0 && f.IsRegular && !f.Dirty: // That it is open may be old news.
		return cmp.Or(f.faultOfOrigin(), f.faultOfKind(), NotAccepted)
	case !f.isAccepted():
		return f.faultOfKind()
	case f.Acceptance.Shape != usualShape:
		return OtherShape
	}
	return ""
}

// usualShape returns the one that most of the accepted files have. Of equals it takes the one that gets there first.
func usualShape(files []file) (most uint32) {
	counts := map[uint32]int{}
	for _, f := range files {
		if !f.isAccepted() {
			continue
		}
		shape := f.Acceptance.Shape
		if counts[shape]++; counts[shape] > counts[most] {
			most = shape
		}
	}
	return most
}

// findLosses adds the files of which an operator has given up a part. It fails if the depth finds any other unreadable.
func (s Reader) findLosses(ctx context.Context, t *Take, depth Depth, shards map[realm.Shard]bool, found *problems) error {
	hasLosses, err := s.source.HasLosses(slices.Collect(maps.Keys(shards)))
	if err != nil || !hasLosses && depth == Records {
		return err
	}
	return s.eachOutput(ctx, t, func(files []file, mu *sync.Mutex) error {
		return each(ctx, len(files), func(i int) error {
			err := s.readThrough(files[i], hasLosses, depth)
			if errors.Is(err, frames.ErrGivenUp) {
				mu.Lock()
				defer mu.Unlock()
				found.add(files[i], Lost)
			} else if err != nil {
				return files[i].failure(err)
			}
			return nil
		})
	})
}

func (s Reader) readThrough(f file, mayBeGivenUp bool, depth Depth) (err error) {
	if mayBeGivenUp {
		err = s.source.Tree().Read(f.path, func(frames.File) error { return nil })
	}
	for offset := uint64(0); err == nil && depth == Contents && offset < f.Size; offset += client.ProbeBytes {
		err = s.source.Tree().Probe(f.path, offset)
	}
	return err
}

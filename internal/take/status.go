package take

import (
	"cmp"
	"context"
	"errors"
	"fmt"
	"io/fs"
	"maps"
	"path"
	"slices"
	"sync"

	"github.com/realmfs/realmfs/client"
	"github.com/realmfs/realmfs/internal/realm"
	"github.com/realmfs/realmfs/internal/snapshot/frames"
)

// Status is the verdict on one take.
type Status struct {
	Name   string `json:"name"`
	Shot   string `json:"shot,omitempty"` // The way to its shot, if another directory is judged.
	Frames string `json:"frames"`         // With those of the takes that it fixes.
	Fixes  string `json:"fixes,omitempty"`
	Safe   bool   `json:"safe"`
	// Void says why no task can make it safe. Its files are then not looked at.
	Void     string    `json:"void,omitempty"`
	Files    int       `json:"files"`
	Accepted int       `json:"accepted"` // Those of them that have no fault.
	ByHand   int       `json:"by_hand"`
	Requeue  string    `json:"requeue"` // The frames that have a problem, as --frames takes them.
	Problems []Problem `json:"problems"`
	// Outdated says why some frames are, and how to go on.
	Outdated string `json:"outdated,omitempty"`
	// Unchecked says why it is not safe for now, whatever its files seem to be.
	Unchecked string `json:"unchecked,omitempty"`

	needsFix bool // The tasks of some outdated frames would only read the same again.
}

// FirstFault returns "" if the take is safe.
func (s *Status) FirstFault() string {
	switch {
	case s.Void != "":
		return fmt.Sprintf("take %s: %s", s.Name, s.Void)
	case s.Unchecked != "" || s.Outdated != "" || len(s.Problems) == 0:
		return cmp.Or(s.Unchecked, s.Outdated)
	}
	p := s.Problems[0]
	return fmt.Sprintf("take %s: %s %s: %s", p.Take, p.Output, p.Frames, p.Fault)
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

// Status returns the verdict on one of the shot's takes, for all the files that it declares or keeps. It reads no frame,
// and a live shot is not read at one instant.
func (s Reader) Status(ctx context.Context, t *Take, all Takes) (*Status, error) {
	tree := s.tree()
	tree.shots[""] = all
	return tree.status(ctx, t, t.parts(), Records)
}

// status judges some files of a take, of the takes that it fixes, or of their other fixes.
func (t *tree) status(ctx context.Context, of *Take, parts []part, depth Depth) (*Status, error) {
	status := &Status{Name: of.Name, Frames: of.root().Frames, Void: of.whyVoid(), Problems: []Problem{}}
	if of.fixed != nil {
		status.Fixes = of.fixed.Name
	}
	for _, p := range parts {
		status.Void = cmp.Or(status.Void, p.take.whyVoid())
	}
	if status.Void != "" {
		return status, nil
	}
	var found problems
	shards, made := map[realm.Shard]bool{}, map[writer][]slot{}
	err := t.eachSequence(ctx, parts, func(files []file, mu *sync.Mutex) error {
		usual, differ := usualShape(files)
		mu.Lock()
		defer mu.Unlock()
		for _, f := range files {
			fault := f.fault(usual, differ)
			found.add(f, fault)
			status.count(f, fault)
			shards[realm.Ino(f.Ino).Shard()], t.shapes[outputOf{f.take, f.Output}] = true, usual
			if w := writerOf(f); fault == "" && w.take != nil {
				made[w] = append(made[w], slot{f.part, f.frame})
			}
		}
		return nil
	})
	if err == nil {
		status.Unchecked, err = t.findHalfCopied(ctx, parts)
	}
	if err == nil {
		if err = t.findOutdated(ctx, made, &found, status); errors.Is(err, fs.ErrPermission) {
			status.Unchecked, err = fmt.Sprint("it is unchecked, since what its tasks have read cannot be looked at: ", err), nil
		}
	}
	if err == nil && len(found.frames) == 0 {
		err = t.findLosses(ctx, parts, depth, shards, &found)
	}
	if err != nil {
		return nil, err
	}
	requeue := slices.Concat(slices.Collect(maps.Values(found.frames))...)
	slices.Sort(requeue)
	status.Accepted = status.Files - len(requeue)
	status.Problems, status.Requeue, status.Safe = found.list(), formatFrames(slices.Compact(requeue)), len(requeue) == 0
	status.Safe = status.Safe && status.Unchecked == ""
	return status, nil
}

// findHalfCopied returns Status.Unchecked. A copy marks each directory from its top down to what it has yet to finish.
func (t *tree) findHalfCopied(ctx context.Context, parts []part) (string, error) {
	dirs := map[string]bool{}
	for _, p := range parts {
		dirs[path.Clean(p.take.home)], dirs[path.Join(p.take.home, Declarations)], dirs[path.Join(p.take.home, p.dir())] = true, true, true
	}
	var markers []file
	for _, dir := range slices.Sorted(maps.Keys(dirs)) {
		if t.holds(dir) {
			markers = append(markers, file{path: path.Join(dir, realm.CopyMarker)})
		}
	}
	err := each(ctx, len(markers), func(i int) error {
		if err := t.fill(markers[i : i+1]); !errors.Is(err, fs.ErrPermission) { // The caller may only pass the shot.
			return err
		}
		return nil
	})
	if i := slices.IndexFunc(markers, func(f file) bool { return f.Ino != 0 }); i >= 0 {
		return fmt.Sprintf("%s is unchecked: %s", path.Join(t.name, path.Dir(markers[i].path)), frames.IsHalfCopied), err
	}
	return "", err
}

// slot is a declared file's place.
type slot struct {
	*part
	frame int64
}

// findOutdated adds the files of the tasks that are, and fills in Status.Outdated.
func (t *tree) findOutdated(ctx context.Context, made map[writer][]slot, found *problems, status *Status) error {
	all, err := t.outdated(ctx, slices.Collect(maps.Keys(made)))
	var first staleness
	var name string
	for w, stale := range all {
		for _, s := range made[w] {
			found.add(file{part: s.part, frame: s.frame}, Outdated)
			if name == "" || cmp.Or(stale.compare(first), cmp.Compare(w.take.Name, name)) < 0 {
				first, name = stale, w.take.Name
			}
		}
	}
	advice := "requeue those frames, and remove them first if the renderer skips those that exist"
	if status.needsFix = first.isCertain; first.isCertain {
		advice = "render those frames as a fix that names its inputs with --input"
	}
	if name != "" {
		status.Outdated = fmt.Sprintf("take %q is outdated: %s; %s", name, first.why, advice)
	}
	return err
}

func (s *Status) count(f file, fault Fault) {
	if s.Files++; fault == "" && f.Acceptance.ByHand {
		s.ByHand++
	}
}

// eachSequence visits the files of each, whichever takes have them. The visits run side by side, and get a lock to share.
func (s Reader) eachSequence(ctx context.Context, parts []part, visit func([]file, *sync.Mutex) error) error {
	all := sequences(parts)
	var mu sync.Mutex
	return each(ctx, len(all), func(i int) error {
		files, err := s.lookAtAll(ctx, all[i])
		if err != nil {
			return err
		}
		return visit(files, &mu)
	})
}

// fault returns "" if the file counts for its take. One that is open does, for as long as its contents are those that were accepted.
// If the shapes in its sequence differ, none counts, since the majority may be wrong.
func (f file) fault(usualShape uint32, shapesDiffer bool) Fault {
	switch {
	case !f.isAccepted() && f.Size > 0 && f.IsRegular && !f.Dirty && !f.isTwice: // That it is open may be old news.
		return cmp.Or(f.faultOfOrigin(), f.faultOfKind(), NotAccepted)
	case !f.isAccepted():
		return f.faultOfKind()
	case f.Acceptance.Shape != usualShape:
		return OtherShape
	case shapesDiffer:
		return UsualShape
	}
	return ""
}

// usualShape returns the one that most of the accepted files have. Of equals it takes the one that gets there first.
func usualShape(files []file) (most uint32, differ bool) {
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
	return most, len(counts) > 1
}

// findLosses adds the files of which an operator has given up a part. It fails if the depth finds any other unreadable.
func (s Reader) findLosses(ctx context.Context, parts []part, depth Depth, shards map[realm.Shard]bool, found *problems) error {
	hasLosses, err := s.source.HasLosses(slices.Collect(maps.Keys(shards)))
	if err != nil || !hasLosses && depth == Records {
		return err
	}
	return s.eachSequence(ctx, parts, func(files []file, mu *sync.Mutex) error {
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

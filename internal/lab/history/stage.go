package history

import (
	"fmt"
	"maps"
	"slices"
	"strings"
	"syscall"
)

// A stage is a short-lived directory for rollbacks and clones, and all its events
// carry its name. One director changes it, in steps that are each atomic and
// confirmed, and stops at the first that fails. So it goes through one line of
// states, and whatever anybody reads must be one of them.
//
// As steps, Open makes an empty file and Write opens, writes and closes Path. Chmod
// and Write are never applied to a file with several names. A Review without a
// Name reads the live tree, while nobody changes it.

// StagesDir holds the stages. It is no part of the tree that the writers share.
const StagesDir = "stages"

// The kinds that only stages have.
const (
	// Rollback makes Path what it was in snapshot Name. To names the undo snapshot.
	Rollback Kind = "rollback"
	// Clone makes To what Path was in snapshot Name.
	Clone Kind = "clone"
	// Lend leaves the empty file Path to a rival, until the next step rolls it back.
	Lend Kind = "lend"
	// Scribble is all that the rival of step Handle did. Through one descriptor it
	// tried to write Length cells in a row, and had the first Offset confirmed.
	Scribble Kind = "scribble"
	// Glance opens and reads live files in turn. Names has "PATH=DATA" for each,
	// or "PATH" after ENOENT.
	Glance Kind = "glance"
)

// lent stands for the bytes of a file that a rival writes.
const lent = "lent"

// scene is one state of a stage. It leaves out link counts and times, which a rollback need not restore.
type scene map[string]Entry

type stage struct {
	steps     []*Event // From 1.
	states    []scene  // After each step.
	snapshots map[string]*stageSnapshot
	reviews   map[string][]*Event // Those that succeeded, by snapshot.
	retired   Time
	seen      []stageSighting
}

type stageSnapshot struct {
	request *Event
	state   int // If the director took it, else -1.
}

// stageSighting says which states explain what was there from start to end.
type stageSighting struct {
	by          *Event
	start, end  Time
	least, most int
}

func newStage(name string, events []*Event) (*stage, error) {
	s := &stage{steps: []*Event{{}}, states: []scene{{}}, snapshots: map[string]*stageSnapshot{}, reviews: map[string][]*Event{}, retired: never}
	for _, e := range events {
		now := len(s.states) - 1
		switch {
		case e.Kind == Retire:
			s.retired = min(s.retired, e.Start)
		case e.Kind == Review && e.succeeded():
			s.reviews[e.Name] = append(s.reviews[e.Name], e)
		case e.Who != name && e.Kind == Snapshot:
			s.snapshots[e.Name] = &stageSnapshot{e, -1}
		case e.Who == name:
			if e.N != now+1 {
				return nil, fmt.Errorf("a step is missing before %v", e)
			}
			next, err := s.apply(e, now)
			if err != nil {
				return nil, err
			}
			s.steps, s.states = append(s.steps, e), append(s.states, next)
		}
	}
	return s, nil
}

func (s *stage) apply(e *Event, now int) (scene, error) {
	old := s.states[now]
	next, entry := maps.Clone(old), old[e.Path]
	switch e.Kind {
	case Mkdir:
		next[e.Path] = Entry{Mode: syscall.S_IFDIR | DirMode}
	case Open:
		next[e.Path] = Entry{Mode: syscall.S_IFREG | FileMode}
	case Write:
		next[e.Path] = Entry{Mode: entry.Mode, Data: parseRuns(entry.Data).written(e.N, e.Offset, e.Offset+e.Length).String()}
	case Chmod:
		next[e.Path] = Entry{Mode: syscall.S_IFREG | e.Mode, Data: entry.Data}
	case Lend:
		next[e.Path] = Entry{Mode: entry.Mode, Data: lent}
	case Link:
		next[e.To] = entry
	case Unlink, Rmdir:
		delete(next, e.Path)
	case Rename:
		next.graft(e.Path, nil, "")
		next.graft(e.To, old, e.Path)
	case Snapshot:
		s.snapshots[e.Name] = &stageSnapshot{e, now}
	case Rollback, Clone:
		source := s.snapshots[e.Name]
		if source == nil || source.state < 0 {
			return nil, fmt.Errorf("%v uses a snapshot that its director did not take", e)
		}
		if e.Kind == Clone {
			next.graft(e.To, s.states[source.state], e.Path)
			break
		}
		// If it failed, the undo snapshot is filed under no name, since its own is unknown.
		s.snapshots[e.To] = &stageSnapshot{e, now}
		next.graft(e.Path, s.states[source.state], e.Path)
	}
	return next, nil
}

// graft replaces what is at and below a name with what is at and below another.
func (t scene) graft(at string, from scene, source string) {
	maps.DeleteFunc(t, func(name string, _ Entry) bool { return Within(name, at) })
	for name, entry := range from {
		if Within(name, source) {
			t[at+name[len(source):]] = entry
		}
	}
}

// window returns the first and the last state that may have held at some time
// from start to end.
func (s *stage) window(start, end Time) (lo, hi int) {
	for i, step := range s.steps {
		if step.succeeded() && step.End < start {
			lo = i
		}
		if step.Start <= end {
			hi = i
		}
	}
	return lo, max(lo, hi)
}

// unlike lists how a tree that was read differs from a state.
func (t scene) unlike(e *Event) []string {
	found := scene{}
	for name, entry := range e.Entries {
		if t[name].Data == lent {
			entry.Data = lent
		}
		found[name] = Entry{Mode: entry.Mode, Data: entry.Data}
	}
	return differences(found, below(t, e.Path))
}

// shows reports whether one reading of a Glance fits a state.
func (t scene) shows(reading string) bool {
	name, data, found := strings.Cut(reading, "=")
	entry, exists := t[name]
	return found == exists && data == entry.Data
}

// has reports whether a step of some kind leads to a state after lo, up to hi.
func (s *stage) has(lo, hi int, kinds ...Kind) bool {
	return slices.ContainsFunc(s.steps[lo+1:hi+1], func(e *Event) bool { return slices.Contains(kinds, e.Kind) })
}

package history

import (
	"cmp"
	"slices"
	"strings"
	"time"
)

// A reel is a directory beside the stages, for what supervisors rely on. Each load
// has one, which all its mounts use, and all its events carry its name. There:
//
//   - Frames are made by Open, and then get Write, Fsync, Close and Unlink, by Path.
//   - A Snapshot of the reel is asked for its Frames, and gets Hold, Release and
//     Delete, by Name. Nobody holds a snapshot twice, and no name is used again.
//   - A Schedule, named as the reel is, takes snapshots too. List shows all of them,
//     with the Sequence of each.
//   - Rename replaces one name again and again with a file whose contents are Data.
//     Link gives it another name, and a Peek with the same Path reads that.

// The kinds that only reels have.
const (
	Frames     Kind = "frames" // Entries has a Frame's state in Data, by name.
	Hold       Kind = "hold"
	Release    Kind = "release"
	Schedule   Kind = "schedule"
	Unschedule Kind = "unschedule"
)

// The words in a reel's Data.
const (
	IsEmpty     = "empty"     // A frame.
	IsOpen      = "open"      // A frame, for writing.
	IsHeld      = "held"      // An entry of a List.
	IsScheduled = "scheduled" // A List: the schedule exists.
)

// The schedule of every reel.
const (
	ScheduleEvery = time.Second
	ScheduleKeeps = 3
)

type reel struct {
	name   string
	byKind map[Kind][]*Event // By start.
	// about has the calls on a snapshot, a frame or a new link.
	about map[string]calls
}

// calls are in the order of their starts.
type calls []*Event

func newReel(name string, events []*Event) *reel {
	r := &reel{name: name, byKind: map[Kind][]*Event{}, about: map[string]calls{}}
	for _, e := range events {
		r.byKind[e.Kind] = append(r.byKind[e.Kind], e)
		subject := cmp.Or(e.Name, e.Path)
		r.about[subject] = append(r.about[subject], e)
	}
	return r
}

func (r *reel) isScheduled(snapshot string) bool { return strings.HasPrefix(snapshot, r.name) }

// begun returns when a call of some kind was first made, or never.
func (c calls) begun(kind Kind) Time {
	if i := slices.IndexFunc(c, func(e *Event) bool { return e.Kind == kind }); i >= 0 {
		return c[i].Start
	}
	return never
}

// done returns when a call of one of some kinds first succeeded, or never.
func (c calls) done(kinds ...Kind) Time {
	first := never
	for _, e := range c {
		if e.succeeded() && slices.Contains(kinds, e.Kind) {
			first = min(first, e.End)
		}
	}
	return first
}

// refused reports whether a reel's call got one of the answers that the load
// provokes, and so did nothing.
func (e *Event) refused() bool {
	return e.Reel != "" && (e.Err == "EPERM" || e.Err == "ENOENT" || e.Err == "EEXIST")
}

// tried returns when a call of some kind was first made that may have taken effect, or never.
func (c calls) tried(kind Kind) Time {
	if i := slices.IndexFunc(c, func(e *Event) bool { return e.Kind == kind && !e.refused() }); i >= 0 {
		return c[i].Start
	}
	return never
}

package history

import (
	"fmt"
	"slices"
	"strings"
	"testing"
)

func (s *story) onReel(e Event) *Event {
	e.Reel = "r"
	return s.add(e)
}

// keep makes a call on a snapshot, which fails if an errno is given.
func (s *story) keep(kind Kind, name, errno string) *Event {
	return s.onReel(Event{Kind: kind, Name: name, Err: errno})
}

// states takes "name" and "name=state", with commas between.
func states(text string) map[string]Entry {
	entries := map[string]Entry{}
	for field := range strings.FieldsFuncSeq(text, func(c rune) bool { return c == ',' }) {
		name, state, _ := strings.Cut(field, "=")
		entries[name] = Entry{Data: state}
	}
	return entries
}

func (s *story) roster(snapshots string) *Event {
	return s.onReel(Event{Kind: List, Data: IsScheduled, Entries: states(snapshots)})
}

func (s *story) scheduled(snapshots string) {
	s.onReel(Event{Kind: Schedule})
	s.roster(snapshots)
}

// frame makes calls on the frame f, from mount.0.
func (s *story) frame(kinds ...Kind) (last *Event) {
	for _, kind := range kinds {
		last = s.onReel(Event{Kind: kind, Path: "f", Mount: "mount.0"})
	}
	return last
}

func (s *story) frames(found string) (request *Event) {
	name := fmt.Sprint("s", len(s.events))
	request = s.keep(Snapshot, name, "")
	s.onReel(Event{Kind: Frames, Name: name, Entries: states(found)})
	return request
}

func (s *story) replace(with string) *Event {
	return s.onReel(Event{Kind: Rename, Path: with, To: "source", Data: with})
}

func (s *story) link(finds string) {
	s.onReel(Event{Kind: Link, Path: "new"})
	s.onReel(Event{Kind: Peek, Path: "new", Data: finds})
}

// Each starts with the snapshot s, and is told twice like those of TestJudge.
var reelStories = []struct {
	promise, name string
	tell          func(s *story, bad bool)
}{
	{Holds, "a held snapshot is deleted", func(s *story, bad bool) {
		s.keep(Hold, "s", "")
		s.keep(Delete, "s", either(bad, "", "EPERM"))
	}},
	{Holds, "a deletion and a hold both win a race", func(s *story, bad bool) {
		s.keep(Delete, "s", "").End += 2 * second
		s.keep(Hold, "s", either(bad, "", "ENOENT"))
	}},
	{Holds, "a held snapshot has gone by its release", func(s *story, bad bool) {
		s.keep(Hold, "r-1", "")
		if !bad {
			s.keep(Release, "r-1", "").End = never
		}
		s.keep(Release, "r-1", "ENOENT")
	}},
	{Holds, "retention takes a held snapshot", func(s *story, bad bool) {
		s.keep(Hold, "r-1", either(bad, "", "ENOENT"))
		s.roster("s,r-2,r-3,r-4")
	}},
	{Holds, "a hold is forgotten", func(s *story, bad bool) {
		s.keep(Hold, "s", "")
		s.roster(either(bad, "s", "s=held"))
	}},
	{Holds, "a release is forgotten", func(s *story, bad bool) {
		s.keep(Hold, "s", "").End += either(bad, 0, never)
		s.keep(Release, "s", "")
		s.keep(Delete, "s", "EPERM")
	}},
	{Names, "a snapshot that nobody held cannot be deleted", func(s *story, bad bool) {
		s.keep(Delete, "s", either(bad, "EPERM", ""))
	}},
	{Names, "a snapshot is gone before its deletion", func(s *story, bad bool) {
		if !bad {
			s.keep(Delete, "s", "").End = never
		}
		s.keep(Frames, "s", "ENOENT")
	}},
	{"P3", "retention takes what a person took", func(s *story, bad bool) {
		s.scheduled(either(bad, "r-1", "s,r-1"))
	}},
	{Schedules, "a schedule is forgotten", func(s *story, bad bool) {
		s.scheduled("s")
		if !bad {
			s.onReel(Event{Kind: Unschedule})
		}
		s.roster("s").Data = ""
	}},
	{Schedules, "a schedule stops", func(s *story, bad bool) {
		s.scheduled("s,r-1")
		s.now += either[Time](bad, 6, 5) * second
		s.roster("s,r-1")
	}},
	{Schedules, "a schedule does not survive a failover", func(s *story, bad bool) {
		s.scheduled("s,r-1")
		s.fault("kill leading meta", 60, "meta.0")
		s.now += either[Time](bad, 21, 20) * second
		s.roster("s,r-1")
	}},
	{Schedules, "retention keeps too few", func(s *story, bad bool) {
		s.scheduled("s,r-1,r-2,r-3")
		s.roster(either(bad, "s,r-3,r-4", "s,r-2,r-3,r-4"))
	}},
	{Schedules, "retention goes by names after the clock was set back", func(s *story, bad bool) {
		s.scheduled("s,r-7,r-8,r-9")
		s.roster("s,r-7,r-8,r-9,r-1").Entries["r-1"] = Entry{Sequence: 1 << 32}
		if last := s.roster("s,r-7,r-8,r-9"); !bad {
			delete(last.Entries, "r-7")
			last.Entries["r-1"] = Entry{Sequence: 1 << 32}
		}
	}},
	{Schedules, "nothing expires", func(s *story, bad bool) {
		s.scheduled("s,r-1,r-2,r-3,r-4")
		s.now += either[Time](bad, 6, 5) * second
		s.roster("s,r-1,r-2,r-3,r-4,r-5")
	}},
	{FrameCheck, "an open frame passes after an fsync", func(s *story, bad bool) {
		s.frame(Open, Write, Fsync)
		s.frames(either(bad, "f", "f=open"))
	}},
	{FrameCheck, "an open frame passes though its mount was only paused", func(s *story, bad bool) {
		s.frame(Open, Write, Fsync)
		s.fault(either(bad, "pause mount", KillMount), 5, "mount.0")
		s.frames("f")
	}},
	{FrameCheck, "a frame passes just before its close", func(s *story, bad bool) {
		s.frame(Open, Write)
		s.frames("f").End += either[Time](bad, 2, 3) * second
		s.frame(Close)
	}},
	{FrameCheck, "a closed frame stays open", func(s *story, bad bool) {
		s.frame(Open, Write, Close)
		s.now += either[Time](bad, 5, 4) * second
		s.frames("f=open")
	}},
	{FrameCheck, "a frame with confirmed contents is empty", func(s *story, bad bool) {
		s.frame(Open, Write, either(bad, Fsync, Write))
		s.frames("f=empty open")
	}},
	{FrameCheck, "an empty frame passes", func(s *story, bad bool) {
		s.frame(Open, Close)
		s.frames(either(bad, "f", "f=empty"))
	}},
	{FrameCheck, "a gap goes unnoticed", func(s *story, bad bool) {
		s.frame(Open, Write, Close, Unlink)
		s.frames(either(bad, "f", ""))
	}},
	{FrameCheck, "a frame is reported missing", func(s *story, bad bool) {
		s.frame(Open, Write, Close)
		s.frames(either(bad, "", "f"))
	}},
	{FrameCheck, "a frame from the future is there", func(s *story, bad bool) {
		s.frames(either(bad, "f=empty open", ""))
		s.frame(Open)
	}},
	{Names, "a link misses a source that had been replaced", func(s *story, bad bool) {
		s.replace("a")
		s.replace("b").End += second - either[Time](bad, 1, 0)
		s.onReel(Event{Kind: Link, Path: "new", Err: "ENOENT"})
	}},
	{CloseToOpen, "a link leads to a file that had been replaced", func(s *story, bad bool) {
		s.replace("a")
		s.replace("b").End += either(bad, 0, second)
		s.link("a")
	}},
	{CloseToOpen, "a link leads to a later file", func(s *story, bad bool) {
		s.replace("a")
		s.link(either(bad, "b", "a"))
		s.replace("b")
	}},
}

func TestJudgeReels(t *testing.T) {
	for _, c := range reelStories {
		for _, bad := range []bool{false, true} {
			t.Run(fmt.Sprintf("%s/%s/bad=%v", c.promise, c.name, bad), func(t *testing.T) {
				s := &story{calls: map[string]int{}}
				s.keep(Snapshot, "s", "")
				c.tell(s, bad)
				if got, want := broken(t, s.events, Options{}), either(bad, []string{c.promise}, nil); !slices.Equal(got, want) {
					t.Errorf("broken: %v, want %v", got, want)
				}
			})
		}
	}
}

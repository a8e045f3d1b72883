package history

import (
	"fmt"
	"slices"
	"strings"
	"syscall"
	"testing"
)

func (s *story) step(e Event) *Event {
	e.Stage = "d"
	return s.call("d", e)
}

func (s *story) watch(e Event) *Event {
	e.Stage = "d"
	return s.add(e)
}

// staged leaves shot/f and shot/g holding "4<1" and "5<1" in snapshot old, and
// "7<2" and "8<2" now. Its last step is 8.
func (s *story) staged() {
	s.step(Event{Kind: Mkdir, Path: "shot"})
	s.step(Event{Kind: Open, Path: "shot/f"})
	s.step(Event{Kind: Open, Path: "shot/g"})
	for length := 1; length <= 2; length++ {
		s.step(Event{Kind: Write, Path: "shot/f", Length: length})
		s.step(Event{Kind: Write, Path: "shot/g", Length: length})
		if length == 1 {
			s.step(Event{Kind: Snapshot, Path: ".", Name: "old"})
		}
	}
}

const (
	oldShot  = "shot/ shot/f=4<1 shot/g=5<1"
	newShot  = "shot/ shot/f=7<2 shot/g=8<2"
	halfShot = "shot/ shot/f=4<1 shot/g=8<2"
)

func (s *story) rollBack(name string) *Event {
	return s.step(Event{Kind: Rollback, Path: name, Name: "old", To: "undo"})
}

// survey takes "name=data" and "directory/", with spaces between.
func (s *story) survey(snapshot, tree string) *Event {
	entries := map[string]Entry{}
	for field := range strings.FieldsSeq(tree) {
		if name, data, isFile := strings.Cut(field, "="); isFile {
			entries[name] = Entry{Mode: syscall.S_IFREG | FileMode, Data: data}
		} else {
			entries[strings.TrimSuffix(name, "/")] = Entry{Mode: syscall.S_IFDIR | DirMode}
		}
	}
	return s.watch(Event{Kind: Review, Path: ".", Name: snapshot, Entries: entries})
}

func (s *story) capture(tree string) {
	name := fmt.Sprint("w", len(s.events))
	s.watch(Event{Kind: Snapshot, Path: ".", Name: name})
	s.survey(name, tree)
}

// rival has 2 of 3 cells in shot/g confirmed, and is refused 5 s later.
func (s *story) rival() *Event {
	s.step(Event{Kind: Lend, Path: "shot/g"})
	e := s.watch(Event{Kind: Scribble, Path: "shot/g", Handle: 9, Offset: 2, Length: 3, Err: "ESTALE"})
	e.End += 5 * second
	return e
}

// Each starts from staged, and is told twice like those of TestJudge.
var stageStories = []struct {
	promise, name string
	tell          func(s *story, bad bool)
}{
	{Restores, "a snapshot holds half of a rollback", func(s *story, bad bool) {
		s.rollBack("shot").End = never
		s.capture(newShot)
		s.capture(either(bad, halfShot, oldShot))
	}},
	{Restores, "a snapshot lacks a rollback that had returned", func(s *story, bad bool) {
		s.rollBack("shot").End += either(bad, 0, 2*second)
		s.capture(newShot)
	}},
	{Restores, "a reader sees one file rolled back and then another not", func(s *story, bad bool) {
		s.rollBack("shot").End = never
		s.watch(Event{Kind: Glance, Names: either(bad, []string{"shot/f=4<1", "shot/g=8<2"}, []string{"shot/g=8<2", "shot/f=4<1"})})
	}},
	{Restores, "a reader misses a name during a rollback", func(s *story, bad bool) {
		s.rollBack("shot").End = never
		s.watch(Event{Kind: Glance, Names: []string{either(bad, "shot/f", "shot/h")}})
	}},
	{Restores, "a crash leaves half of a rollback", func(s *story, bad bool) {
		s.rollBack("shot").End = never
		s.survey("", either(bad, halfShot, newShot))
	}},
	{Restores, "a rollback whose caller died is seen and then not", func(s *story, bad bool) {
		s.rollBack("shot").End = never
		s.capture(either(bad, oldShot, newShot))
		s.survey("", either(bad, newShot, oldShot))
	}},
	{Restores, "a rollback of one file touches another", func(s *story, bad bool) {
		s.rollBack("shot/f")
		s.survey("", either(bad, oldShot, halfShot))
	}},
	{Restores, "a file that was moved out is taken back", func(s *story, bad bool) {
		s.step(Event{Kind: Rename, Path: "shot/f", To: "f"})
		s.rollBack("shot")
		s.survey("", oldShot+either(bad, "", " f=7<2"))
	}},
	{Restores, "the undo snapshot is not the state before", func(s *story, bad bool) {
		s.rollBack("shot")
		s.survey("undo", either(bad, oldShot, newShot))
	}},
	{Restores, "a recovery's snapshot holds half of the rollback that it repeats", func(s *story, bad bool) {
		s.step(Event{Kind: Rollback, Path: "shot", Name: "old"}).End = never
		s.survey(rescuePrefix+"1-1", either(bad, halfShot, oldShot))
	}},
	{Restores, "the undo snapshot of a rollback that failed is not the state before", func(s *story, bad bool) {
		s.step(Event{Kind: Rollback, Path: "shot", Name: "old"}).End = never
		s.survey("undo", either(bad, oldShot, newShot))
	}},
	{"P3", "a newer snapshot is gone", func(s *story, bad bool) {
		s.step(Event{Kind: Snapshot, Path: ".", Name: "new"})
		s.rollBack("shot")
		s.survey("new", newShot).Err = either(bad, "ENOENT", "")
	}},
	{"P4", "deleting the source takes the data along", func(s *story, bad bool) {
		s.rollBack("shot")
		s.step(Event{Kind: Delete, Path: ".", Name: "old"})
		s.survey("", oldShot).Err = either(bad, "EIO", "")
	}},
	{Restores, "a rival's write outlasts the rollback", func(s *story, bad bool) {
		s.rival()
		s.rollBack("shot")
		s.survey("", either(bad, "shot/ shot/f=4<1 shot/g=9<3", oldShot))
	}},
	{Restores, "a rival's confirmed write is nowhere", func(s *story, bad bool) {
		s.rival()
		s.rollBack("shot")
		s.survey("undo", "shot/ shot/f=7<2 shot/g="+either(bad, "9<1", "9<2"))
	}},
	{Errors, "a rival is refused before the rollback", func(s *story, bad bool) {
		s.rival()
		s.now += either(bad, 5*second, 3*second)
		s.rollBack("shot")
	}},
	{Errors, "a rollback fails a writer elsewhere on its rival's mount", func(s *story, bad bool) {
		s.rival().Mount = "mount.0"
		s.rollBack("shot")
		s.open("a", 1).Err = either(bad, "EIO", "")
	}},
	{Errors, "a rollback costs its rival the session", func(s *story, bad bool) {
		s.rival().Err = either(bad, "EIO", "ESTALE")
		s.rollBack("shot")
	}},
	{Restores, "a clone reports failure and happens", func(s *story, bad bool) {
		s.fault(FullPrefix, 3, "store.0", "store.1")
		s.step(Event{Kind: Clone, Path: "shot/f", Name: "old", To: "f"}).Err = errnoNoSpace
		s.survey("", newShot+either(bad, " f=4<1", ""))
	}},
	{Restores, "a rollback reports failure and happens", func(s *story, bad bool) {
		s.fault(FullPrefix, 3, "store.0", "store.1")
		s.rollBack("shot").Err = errnoNoSpace
		s.survey("", either(bad, oldShot, newShot))
	}},
	{Errors, "a forced recovery cancels a rollback", func(s *story, bad bool) {
		s.fault(ForcedRecovery, 3, "meta.0")
		s.rollBack("shot").Err = either(bad, "ECANCELED", "")
	}},
	{Errors, "a forced recovery cancels a clone", func(s *story, bad bool) {
		s.fault(ForcedRecovery, 3, "meta.0")
		s.step(Event{Kind: Clone, Path: "shot/f", Name: "old", To: "f"}).Err = either(bad, "ECANCELED", "")
	}},
	{"P5", "a rollback waits for a paused rival", func(s *story, bad bool) {
		s.rival()
		s.fault(LongPause, 45, "mount.2")
		s.stall(s.rollBack("shot"), either[Time](bad, 5, 3))
	}},
	{Restores, "half of a clone appears", func(s *story, bad bool) {
		s.step(Event{Kind: Clone, Path: "shot", Name: "old", To: "copy"}).End = never
		s.capture(newShot)
		s.capture(newShot + " copy/ copy/f=4<1" + either(bad, "", " copy/g=5<1"))
	}},
	{Restores, "a write to a clone shows in its source", func(s *story, bad bool) {
		s.step(Event{Kind: Clone, Path: "shot/f", Name: "old", To: "f"})
		s.step(Event{Kind: Write, Path: "f", Length: 1})
		s.survey("", newShot+" f=10<1")
		s.survey("old", either(bad, "shot/ shot/f=10<1 shot/g=5<1", oldShot))
	}},
}

func TestJudgeStages(t *testing.T) {
	for _, c := range stageStories {
		for _, bad := range []bool{false, true} {
			t.Run(fmt.Sprintf("%s/%s/bad=%v", c.promise, c.name, bad), func(t *testing.T) {
				s := &story{calls: map[string]int{}}
				s.staged()
				c.tell(s, bad)
				if got, want := broken(t, s.events, Options{}), either(bad, []string{c.promise}, nil); !slices.Equal(got, want) {
					t.Errorf("broken: %v, want %v", got, want)
				}
			})
		}
	}
}

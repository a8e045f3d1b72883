package history

import (
	"slices"
	"strings"
	"syscall"
	"testing"
)

// publish makes the next step of a library, on mount.0.
func (s *story) publish(e Event) *Event {
	s.calls[LibraryArea]++
	e.Area, e.Who, e.N, e.Mount = "l"+LibraryArea, "l", s.calls[LibraryArea], "mount.0"
	return s.add(e)
}

// library leaves out/f holding "7<7", and old/f holding "9<9".
func (s *story) library() {
	s.publish(Event{Kind: Mkdir, Path: "."})
	s.publish(Event{Kind: Chmod, Path: ".", Mode: 0o755})
	s.publish(Event{Kind: Mkdir, Path: "out"})
	s.publish(Event{Kind: Chmod, Path: "out", Mode: 0o755})
	s.publish(Event{Kind: Mkdir, Path: "old"})
	for _, name := range []string{"out/f", "old/f"} {
		s.publish(Event{Kind: Open, Path: name})
		s.overwrite(name)
	}
}

func (s *story) overwrite(name string) *Event {
	return s.publish(Event{Kind: Write, Path: name, Length: s.calls[LibraryArea] + 1})
}

// rollBackOverNewDir begins a rollback that takes away the directory "new", with its file.
func (s *story) rollBackOverNewDir() {
	s.library()
	s.publish(Event{Kind: Snapshot, Path: ".", Name: "s"})
	s.publish(Event{Kind: Mkdir, Path: "new"})
	s.publish(Event{Kind: Open, Path: "new/f"})
	s.publish(Event{Kind: Rollback, Path: ".", Name: "s"}).End = never
}

func (s *story) consult(e Event) *Event {
	e.Area = "l" + LibraryArea
	return s.add(e)
}

func (s *story) statFile(name string, cells int) *Event {
	return s.consult(Event{Kind: Stat, Path: name, Mode: syscall.S_IFREG | FileMode, Length: cells * CellSize})
}

// linger makes a call end just as the next begins, or if bad is set, a nanosecond sooner.
func linger(e *Event, bad bool) { e.End += second - either[Time](bad, 1, 0) }

func (s *story) onMapping(e Event) *Event {
	e.Area, e.Who = "m"+MappingArea, "m"
	return s.add(e)
}

// lanes takes a snapshot, and reads two lanes in it.
func (s *story) lanes(least, most []int) {
	s.onMapping(Event{Kind: Snapshot, Name: "s"})
	s.add(Event{Kind: Lanes, Area: "m" + MappingArea, Name: "s", Least: least, Most: most})
}

func (s *story) onFrame(kind Kind, data string) *Event {
	return s.add(Event{Kind: kind, Area: "f" + FrameArea, Data: data, Mount: either(kind == Begin || kind == Resume, "mount.0", "mount.1")})
}

// renderDuring has a frame rendered again while its first writer is faulted.
func (s *story) renderDuring(fault string, seconds Time) {
	s.onFrame(Begin, "")
	s.fault(fault, seconds, "mount.0")
	s.onFrame(Render, "")
	s.now += seconds * second
}

const renderedFrame, resumedFrame = "2<512", "2<256 3<512"

var areaStories = []tale{
	{Paths, "stat shows the size before a close", func(s *story, bad bool) {
		s.library()
		linger(s.overwrite("out/f"), bad)
		s.statFile("out/f", 7)
	}},
	{Paths, "stat shows the mode before a chmod", func(s *story, bad bool) {
		s.library()
		linger(s.publish(Event{Kind: Chmod, Path: "out/f", Mode: 0o644}), bad)
		s.statFile("out/f", 7)
	}},
	{Paths, "stat shows a write that had not begun", func(s *story, bad bool) {
		s.library()
		linger(s.statFile("out/f", 10), bad)
		s.overwrite("out/f")
	}},
	{Paths, "stat finds a name that was removed", func(s *story, bad bool) {
		s.library()
		linger(s.publish(Event{Kind: Unlink, Path: "out/f"}), bad)
		s.statFile("out/f", 7)
	}},
	{Paths, "a name that was made is still missing", func(s *story, bad bool) {
		s.library()
		linger(s.publish(Event{Kind: Open, Path: "out/g"}), bad)
		s.consult(Event{Kind: Stat, Path: "out/g", Data: NoSuchName})
	}},
	{Paths, "a name is missing while it is replaced", func(s *story, bad bool) {
		s.library()
		s.publish(Event{Kind: Rename, Path: "old/f", To: "out/f"}).End = never
		s.consult(Event{Kind: Peek, Path: either(bad, "out/f", "old/f"), Data: NoSuchName})
	}},
	{Paths, "a listing lacks a new name", func(s *story, bad bool) {
		s.library()
		linger(s.publish(Event{Kind: Open, Path: "out/g"}), bad)
		s.consult(Event{Kind: Readdir, Path: "out", Names: []string{"f"}})
	}},
	{Paths, "a listing shows a name that was removed", func(s *story, bad bool) {
		s.library()
		linger(s.publish(Event{Kind: Unlink, Path: "out/f"}), bad)
		s.consult(Event{Kind: Readdir, Path: "out", Names: []string{"f"}})
	}},
	{Paths, "a directory that a rollback takes away lists as empty", func(s *story, bad bool) {
		s.rollBackOverNewDir()
		s.consult(Event{Kind: Readdir, Path: "new", Data: either(bad, "", NoLongerThere)})
	}},
	{Paths, "a directory that a rollback keeps cannot be listed", func(s *story, bad bool) {
		s.rollBackOverNewDir()
		s.consult(Event{Kind: Readdir, Path: either(bad, "out", "new"), Data: NoLongerThere})
	}},
	{Paths, "a listing shows a name twice", func(s *story, bad bool) {
		s.library()
		s.consult(Event{Kind: Readdir, Path: "out", Names: either(bad, []string{"f", "f"}, []string{"f"})})
	}},
	{Paths, "a path leads into the directory that had the name before", func(s *story, bad bool) {
		s.library()
		linger(s.publish(Event{Kind: Exchange, Path: "out", To: "old"}), bad)
		s.consult(Event{Kind: Peek, Path: "out/f", Data: "7<7", Via: ViaChdir})
	}},
	{Paths, "an unlink acts in the directory that had the name before", func(s *story, bad bool) {
		s.library()
		s.publish(Event{Kind: Exchange, Path: "out", To: "old"})
		s.publish(Event{Kind: Unlink, Path: "out/f", Via: ViaRing})
		s.consult(Event{Kind: Stat, Path: either(bad, "old/f", "out/f"), Data: NoSuchName})
	}},
	{Paths, "a walk finds what was written in a directory after that had moved", func(s *story, bad bool) {
		s.library()
		linger(s.publish(Event{Kind: Exchange, Path: "out", To: "old"}), bad)
		s.stall(s.consult(Event{Kind: Peek, Path: "out/f", Data: "11<11"}), 3)
		s.now -= 3 * second
		s.overwrite("old/f")
	}},
	{Paths, "a reading shows the state before a rollback", func(s *story, bad bool) {
		s.library()
		s.publish(Event{Kind: Snapshot, Path: ".", Name: "s"})
		s.overwrite("out/f")
		linger(s.publish(Event{Kind: Rollback, Path: ".", Name: "s"}), bad)
		s.statFile("out/f", 11)
		s.statFile("out/f", 7)
	}},
	{Paths, "a mount answers from what it knew before its pause", func(s *story, bad bool) {
		s.library()
		s.fault("pause mount", 6, "mount.2")
		linger(s.overwrite("out/f"), bad)
		s.stall(s.consult(Event{Kind: Peek, Path: "out/f", Data: "7<7"}), 4)
	}},
	{Paths, "a user passes a directory that was closed", func(s *story, bad bool) {
		s.library()
		linger(s.publish(Event{Kind: Chmod, Path: "out", Mode: DirMode}), bad)
		s.statFile("out/f", 7).Via = ViaUser
	}},
	{Paths, "a user is kept out of a directory that was opened", func(s *story, bad bool) {
		s.library()
		linger(s.publish(Event{Kind: Chmod, Path: "old", Mode: 0o755}), bad)
		s.consult(Event{Kind: Stat, Path: "old/f", Data: NotAllowed, Via: ViaUser})
	}},
	{Paths, "a name is missing before the library is removed", func(s *story, bad bool) {
		s.library()
		linger(s.consult(Event{Kind: Stat, Path: "out/f", Data: NoSuchName}), bad)
		s.consult(Event{Kind: Retire, Who: "load"})
	}},
	{Errors, "a call by path gets ESTALE", func(s *story, bad bool) {
		s.library()
		s.publish(Event{Kind: Unlink, Path: "out/f", Via: ViaRing}).Err = either(bad, "ESTALE", "")
	}},
	{"P5", "a publisher waits for a paused reader", func(s *story, bad bool) {
		s.library()
		s.fault("pause mount", 20, "mount.2")
		s.stall(s.overwrite("out/f"), either[Time](bad, 5, 4))
	}},

	{"P1", "a store is missing after munmap and close", func(s *story, bad bool) {
		s.onMapping(Event{Kind: Store, Handle: 1, Length: 1})
		s.onMapping(Event{Kind: Confirm, Handle: either(bad, 1, 2)})
		s.lanes([]int{0, 0}, []int{0, 0})
	}},
	{"P1", "one pwrite beside a mapping is missing after fsync", func(s *story, bad bool) {
		s.onMapping(Event{Kind: Store, Handle: 1, Length: 1})
		s.onMapping(Event{Kind: Patch, Handle: 1, Offset: 1, Length: 1})
		linger(s.onMapping(Event{Kind: Confirm, Handle: 1}), bad)
		s.lanes([]int{1, 0}, []int{1, 1})
	}},
	{"P1", "a snapshot has a store that came later", func(s *story, bad bool) {
		linger(s.onMapping(Event{Kind: Snapshot, Name: "s"}), bad)
		s.onMapping(Event{Kind: Store, Handle: 1, Length: 1})
		s.add(Event{Kind: Lanes, Area: "m" + MappingArea, Name: "s", Least: []int{0}, Most: []int{1}})
	}},
	{CloseToOpen, "a confirmed store dies with its mount", func(s *story, bad bool) {
		s.onMapping(Event{Kind: Store, Handle: 1, Length: 1, Mount: "mount.0"})
		closing := s.onMapping(Event{Kind: Confirm, Handle: 1, Mount: "mount.0", Err: either(bad, "", "ENOTCONN")})
		s.kill("mount.0", closing.End)
		s.add(Event{Kind: Lanes, Area: "m" + MappingArea, Least: []int{0}, Most: []int{0}})
	}},
	{Errors, "a store gets SIGBUS without a fence", func(s *story, bad bool) {
		s.onMapping(Event{Kind: Open, Mount: "mount.0"})
		s.fault(either(bad, "pause mount", OperatorFence), 1, "mount.0")
		s.onMapping(Event{Kind: Store, Handle: 1, Length: 1, Mount: "mount.0", Err: BusError})
	}},
	{Errors, "a store gets SIGBUS from a full disk", func(s *story, bad bool) {
		s.fault(FullPrefix, 3, "store.0", "store.1")
		s.onMapping(Event{Kind: Store, Handle: 1, Length: 1, Err: either(bad, BusError, "")})
	}},
	{Errors, "a pwrite gets ENOSPC long after the disk was full", func(s *story, bad bool) {
		s.fault(FullPrefix, 3, "store.0", "store.1")
		s.onMapping(Event{Kind: Store, Handle: 1, Length: 1})
		s.now += 20 * second
		s.onMapping(Event{Kind: either(bad, Patch, Confirm), Handle: 1, Offset: 1, Length: 1, Err: errnoNoSpace})
	}},
	{"P5", "a reading of a mapped file waits for a mount that has not mapped it", func(s *story, bad bool) {
		s.onMapping(Event{Kind: Open, Mount: "mount.0"})
		s.fault("pause mount", 20, either(bad, "mount.1", "mount.0"))
		s.stall(s.add(Event{Kind: Lanes, Area: "m" + MappingArea}), 5)
	}},

	{"P5", "a second renderer waits for a mount that does not hold the frame", func(s *story, bad bool) {
		s.onFrame(Begin, "")
		s.fault("pause mount", 20, either(bad, "mount.2", "mount.0"))
		s.stall(s.onFrame(Render, ""), 5)
	}},
	{"P5", "a writer finishes its frame after an operator's fence", func(s *story, bad bool) {
		s.renderDuring(OperatorFence, 3)
		s.onFrame(Resume, "").Err = either(bad, "", "EIO")
	}},
	{"P5", "a writer finishes its frame after a long silence", func(s *story, bad bool) {
		s.renderDuring(LongPause, either[Time](bad, 37, 36))
		s.onFrame(Resume, "")
	}},
	{"P5", "a late write gets an error and still arrives", func(s *story, bad bool) {
		s.renderDuring(LongPause, 45)
		s.now += 60 * second // The error is right, however late.
		s.onFrame(Resume, "").Err = "EIO"
		s.onFrame(Peek, either(bad, resumedFrame, renderedFrame))
	}},
	{"P5", "a short pause costs a writer its frame", func(s *story, bad bool) {
		s.renderDuring("pause mount", either[Time](bad, 27, 29))
		s.onFrame(Resume, "").Err = "EIO"
	}},
	{CloseToOpen, "the write of a writer that was not fenced is missing", func(s *story, bad bool) {
		s.renderDuring("pause mount", 3)
		s.onFrame(Resume, "")
		s.onFrame(Peek, either(bad, renderedFrame, resumedFrame))
	}},
	{"P2", "a child's close passes for the report of a loss", func(s *story, bad bool) {
		s.fenced()
		s.call("a", Event{Kind: Spawn})
		s.open("a", 2).Err = either(bad, "", "EIO")
		s.close("a", 1).Err = "EIO"
		s.shot(either(bad, []string{"a.f1=2<10", "a.f2="}, []string{"a.f1=2<10"})...)
	}},
}

func TestJudgeAreas(t *testing.T) { tellTwice(t, areaStories) }

func TestLibraryWithAMissingStepCannotBeJudged(t *testing.T) {
	s := &story{calls: map[string]int{}}
	s.library()
	if _, err := Judge(slices.Delete(s.events, 3, 4), Options{}); err == nil || !strings.Contains(err.Error(), "does not follow") {
		t.Errorf("got %v", err)
	}
}

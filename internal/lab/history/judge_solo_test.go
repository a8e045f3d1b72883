package history

import (
	"slices"
	"testing"
)

const soloArea = "s" + SoloArea

func (s *story) alone(e Event) *Event {
	e.Area = soloArea
	return s.call("a", e)
}

func (s *story) onSolo(e Event) *Event {
	e.Area = soloArea
	return s.add(e)
}

// soloFile leaves a file holding "N<10", confirmed and still open, where N is its second call.
func (s *story) soloFile(name string, handle int) {
	s.alone(Event{Kind: Open, Path: name, Handle: handle})
	s.alone(Event{Kind: Write, Handle: handle, Length: 10})
	s.alone(Event{Kind: Fsync, Handle: handle})
}

// shrunk leaves a.f holding "2<5", and returns the call that confirmed it.
func (s *story) shrunk() *Event {
	s.soloFile("a.f", 1)
	s.alone(Event{Kind: Truncate, Handle: 1, Length: 5})
	return s.alone(Event{Kind: Close, Handle: 1})
}

var soloStories = []tale{
	{CloseToOpen, "a reading beside a truncation has zeros", func(s *story, bad bool) {
		linger(s.shrunk(), false)
		s.onSolo(Event{Kind: Watch, Path: "a.f", Data: either(bad, "2<5 0<10", "2<10")})
	}},
	{CloseToOpen, "a reading beside an overwriting ends early", func(s *story, bad bool) {
		s.soloFile("a.f", 1)
		s.alone(Event{Kind: Write, Handle: 1, Length: 8})
		s.onSolo(Event{Kind: Watch, Path: "a.f", Data: either(bad, "4<8", "4<8 2<10")})
	}},
	{CloseToOpen, "stat beside a truncation shows a size that never was", func(s *story, bad bool) {
		linger(s.shrunk(), false)
		s.onSolo(Event{Kind: Measure, Path: "a.f", Length: either(bad, 7, 10) * CellSize})
	}},
	{OpenDescriptors, "a descriptor reads what is over a second old", func(s *story, bad bool) {
		s.shrunk().End -= either[Time](bad, 1, 0)
		s.onSolo(Event{Kind: Watch, Path: "a.f", Data: "2<10", Since: 1})
	}},
	{OpenDescriptors, "fstat shows what is over a second old", func(s *story, bad bool) {
		s.shrunk().End -= either[Time](bad, 1, 0)
		s.onSolo(Event{Kind: Measure, Path: "a.f", Length: 10 * CellSize, Since: 1})
	}},
	{Parents, ".. leads to the old parent", func(s *story, bad bool) {
		for i, dir := range []string{"a", "b"} {
			s.alone(Event{Kind: Mkdir, Path: dir})
			s.soloFile(dir+"/a.notes", i+1)
		}
		s.alone(Event{Kind: Mkdir, Path: "a/shot"})
		linger(s.alone(Event{Kind: Rename, Path: "a/shot", To: "b/shot"}), bad)
		s.onSolo(Event{Kind: Watch, Path: "../a.notes", Names: []string{"a/shot", "b/shot"}, Data: "3<10", Since: 1})
	}},
	{WholeWrites, "a snapshot holds a part of a large write", func(s *story, bad bool) {
		s.soloFile("a.f", 1)
		s.alone(Event{Kind: Write, Handle: 1, Length: 2 * mebibyteCells})
		s.onSolo(Event{Kind: Snapshot, Path: ".", Name: "s"})
		s.onSolo(Event{Kind: Review, Path: ".", Name: "s", Entries: map[string]Entry{"a.f": tree("f=" + either(bad, "4<65536", "4<131072"))["f"]}})
	}},
	{"P3", "a snapshot is missing though its request succeeded", func(s *story, bad bool) {
		s.fault(OperatorFence, 3, "mount.2")
		s.onSolo(Event{Kind: Snapshot, Path: ".", Name: "s", Err: either(bad, "", "EIO")})
		s.onSolo(Event{Kind: Review, Path: ".", Name: "s", Err: "ENOENT"})
	}},
	{Errors, "a snapshot whose request failed is read, and then missing", func(s *story, bad bool) {
		s.fault(OperatorFence, 3, "mount.2")
		s.onSolo(Event{Kind: Snapshot, Path: ".", Name: "s", Err: "EIO"})
		s.onSolo(Event{Kind: Review, Path: ".", Name: "s", Err: either(bad, "", "ENOENT")})
		s.onSolo(Event{Kind: Delete, Path: ".", Name: "s", Err: "ENOENT"})
	}},
	{Errors, "a full cluster loses what it had accepted", func(s *story, bad bool) {
		s.fault(FullPrefix, 60, "store.0", "store.1")
		s.soloFile("a.f", 1)
		s.alone(Event{Kind: Write, Handle: 1, Length: 20}).Err = errnoNoSpace
		s.alone(Event{Kind: Close, Handle: 1}).Err = either(bad, "EIO", "")
	}},
}

func TestJudgeSoloAreas(t *testing.T) { tellTwice(t, soloStories) }

func TestAnyPartOfAWriteIsAViolation(t *testing.T) {
	for _, c := range []struct {
		name, holds string
		confirmed   bool
	}{
		{name: "its start", holds: "4<5 2<10"},
		{name: "its start, beyond the old end", holds: "4<15"},
		{name: "though it was confirmed", holds: "4<15", confirmed: true},
		{name: "without what was there", holds: "4<5"},
		{name: "its end", holds: "2<5 4<20"},
		{name: "zeros", holds: "4<15 0<20"},
	} {
		s := &story{calls: map[string]int{}}
		s.soloFile("a.f", 1)
		write := s.alone(Event{Kind: Write, Handle: 1, Length: 20})
		if write.End += either(c.confirmed, 0, 10*second); c.confirmed {
			s.alone(Event{Kind: Fsync, Handle: 1})
		}
		s.onSolo(Event{Kind: Snapshot, Path: ".", Name: "s"})
		write.End = min(write.End, s.now)
		s.onSolo(Event{Kind: Review, Path: ".", Name: "s", Entries: map[string]Entry{"a.f": tree("f=" + c.holds)["f"]}})
		if got := broken(t, s.events, Options{}); !slices.Equal(got, []string{WholeWrites}) {
			t.Errorf("%s: broken: %v, want %v", c.name, got, WholeWrites)
		}
	}
}

// roamed leaves writer c on mount.0, where it has made c.f2, after it made c.f1 on mount.1.
func (s *story) roamed() {
	s.open("c", 1)
	s.close("c", 1)
	s.open("c", 2).Mount = "mount.0"
}

var roamerStories = []tale{
	{"P1", "the mount that asks leaves out its write", func(s *story, bad bool) {
		s.roamed()
		s.write("c", 2, 10).Mount = "mount.0"
		s.snapshot("s").Mount = either(bad, "mount.0", "mount.1")
		s.review("s", "c.f1=", "c.f2=")
	}},
	{"P2", "another writer of the mount overtakes it", func(s *story, bad bool) {
		s.open("a", 1)
		s.roamed()
		s.write("c", 2, 10).Mount = "mount.0"
		s.write("a", 1, 10)
		s.shot("c.f1=", "c.f2=", either(bad, "a.f1=2<10", "a.f1="))
	}},
	{"P5", "its write turns up after a fence", func(s *story, bad bool) {
		s.roamed()
		s.write("c", 2, 10).Mount = "mount.0"
		s.fault(LongPause, 45, "mount.0")
		s.now += 38 * second
		s.shot("c.f1=", "c.f2=")
		s.now += 4 * second
		s.shot("c.f1=", either(bad, "c.f2=4<10", "c.f2="))
	}},
}

func TestRoamersAreFollowedOnRequest(t *testing.T) {
	for _, c := range roamerStories {
		for _, bad := range []bool{false, true} {
			s := &story{calls: map[string]int{}}
			c.tell(s, bad)
			if got, want := broken(t, s.events, Options{Roamers: true}), either(bad, []string{c.promise}, nil); !slices.Equal(got, want) {
				t.Errorf("%s, bad=%v: broken: %v, want %v", c.name, bad, got, want)
			}
			if got := broken(t, s.events, Options{}); got != nil {
				t.Errorf("%s, bad=%v: broken without the option: %v", c.name, bad, got)
			}
		}
	}
}

var roamerDelays = []tale{
	{Progress, "it waits for nothing", func(s *story, bad bool) {
		s.roamed()
		s.stall(s.call("c", Event{Kind: Mkdir, Path: "c.d"}), either[Time](bad, 5, 4))
	}},
	{"P5", "it waits for a faulted mount, and not to write", func(s *story, bad bool) {
		s.roamed()
		s.fault("pause mount", 20, "mount.0")
		s.stall(s.call("c", either(bad, Event{Kind: Mkdir, Path: "c.d"}, Event{Kind: Open, Path: "c.f2", Handle: 3})), 10)
	}},
}

func TestAFollowedRoamerWaitsForNoLog(t *testing.T) {
	tellTwiceWith(t, []tale{{"P5", "it waits for a faulted mount", func(s *story, bad bool) {
		s.roamed()
		s.fault("pause mount", 20, "mount.0")
		s.stall(s.call("c", Event{Kind: OpenLog, Handle: 3, Path: LogName}), either[Time](bad, 10, 3))
	}}}, Options{Roamers: true})
}

func TestRoamersHaveTimeLimitsWhetherFollowedOrNot(t *testing.T) {
	tellTwice(t, roamerDelays)
	tellTwiceWith(t, roamerDelays, Options{Roamers: true})
}

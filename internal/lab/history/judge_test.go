package history

import (
	"fmt"
	"os"
	"path/filepath"
	"slices"
	"strings"
	"syscall"
	"testing"
	"time"
)

// story builds a record by hand. Each call takes one second, and the next
// starts a second later. Writers a and b are on mount.0, and c is on mount.1.
type story struct {
	now    Time
	events []*Event
	calls  map[string]int
}

const second = Time(time.Second)

func (s *story) add(e Event) *Event {
	if e.Mount == "" {
		e.Mount = "mount.2"
	}
	e.Start, e.End = s.now+second, s.now+2*second
	s.now, s.events = e.End, append(s.events, &e)
	return &e
}

func (s *story) call(who string, e Event) *Event {
	s.calls[who]++
	e.Who, e.N, e.Mount = who, s.calls[who], "mount.0"
	if who == "c" {
		e.Mount = "mount.1"
	}
	return s.add(e)
}

// open makes the file WHO.fHANDLE.
func (s *story) open(who string, handle int) *Event {
	return s.call(who, Event{Kind: Open, Handle: handle, Path: fmt.Sprint(who, ".f", handle)})
}

func (s *story) write(who string, handle, length int) *Event {
	return s.call(who, Event{Kind: Write, Handle: handle, Length: length})
}

func (s *story) close(who string, handle int) *Event {
	return s.call(who, Event{Kind: Close, Handle: handle})
}

// saved leaves WHO.f1 holding "2<10", confirmed, and still open.
func (s *story) saved(who string) {
	s.open(who, 1)
	s.write(who, 1, 10)
	s.call(who, Event{Kind: Fsync, Handle: 1})
}

func (s *story) snapshot(name string) *Event {
	return s.add(Event{Kind: Snapshot, Path: ".", Name: name})
}

// tree takes "name=data".
func tree(files ...string) map[string]Entry {
	entries := map[string]Entry{}
	for _, dir := range Dirs()[1:] {
		entries[dir] = Entry{Mode: syscall.S_IFDIR}
	}
	for _, file := range files {
		name, data, _ := strings.Cut(file, "=")
		entries[name] = Entry{Mode: syscall.S_IFREG | FileMode, Links: 1, Data: data}
	}
	return entries
}

func (s *story) review(name string, files ...string) *Event {
	return s.add(Event{Kind: Review, Path: ".", Name: name, Entries: tree(files...)})
}

// shot takes a snapshot and reads it.
func (s *story) shot(files ...string) {
	name := fmt.Sprint("s", len(s.events))
	s.snapshot(name)
	s.review(name, files...)
}

func (s *story) peek(name, data string) *Event {
	return s.add(Event{Kind: Peek, Path: name, Data: data})
}

// fault starts now, and lets the story go on meanwhile.
func (s *story) fault(name string, seconds Time, nodes ...string) {
	s.events = append(s.events, &Event{Kind: Fault, Name: name, Nodes: nodes, Start: s.now + 1e6, End: s.now + seconds*second})
}

const dyingTime = second / 100

// kill leaves a mount away for 3 s.
func (s *story) kill(mount string, at Time) {
	s.events = append(s.events,
		&Event{Kind: Fault, Name: KillMount, Nodes: []string{mount}, Start: at - dyingTime, End: at + 3*second},
		&Event{Kind: Death, Mount: mount, Start: at, End: at + dyingTime})
}

func (s *story) stall(e *Event, seconds Time) { e.End += seconds * second; s.now = e.End }

// fenced leaves call 4 of writer a accepted, and mount.0 silent for 45 s.
func (s *story) fenced() {
	s.saved("a")
	s.write("a", 1, 20)
	s.fault(LongPause, 45, "mount.0")
	s.now += 38 * second
	s.shot("a.f1=2<10")
	s.now += 4 * second
}

// A tale is told twice. With bad set it breaks the promise and no other, and
// without, it comes as close as is allowed.
type tale struct {
	promise, name string
	tell          func(s *story, bad bool)
}

var stories = []tale{
	{"P1", "a confirmed write is missing", func(s *story, bad bool) {
		s.saved("a")
		s.write("a", 1, 20)
		if closing := s.close("a", 1); !bad {
			closing.End += 2 * second
		}
		s.shot("a.f1=2<10")
	}},
	{"P1", "a later write is there", func(s *story, bad bool) {
		s.saved("a")
		if request := s.snapshot("s"); !bad {
			request.End += 2 * second
		}
		s.write("a", 1, 20)
		s.review("s", "a.f1=4<20")
	}},
	{"P1", "a write is there that was issued after a request which never returned was read", func(s *story, bad bool) {
		s.saved("a")
		s.snapshot("s").End = never
		if review := s.review("s", "a.f1=4<20"); !bad {
			review.End += 2 * second
		}
		s.write("a", 1, 20)
	}},
	{"P1", "a rename confirms what came before", func(s *story, bad bool) {
		s.open("a", 1)
		s.write("a", 1, 10)
		if renaming := s.call("a", Event{Kind: Rename, Path: "a.f1", To: "shot1/a.f2"}); !bad {
			renaming.End = never
		}
		s.shot("a.f1=")
	}},
	{"P1", "the asking mount's own write is missing", func(s *story, bad bool) {
		s.saved("a")
		s.write("a", 1, 20)
		s.snapshot("s").Mount = either(bad, "mount.0", "mount.1")
		s.review("s", "a.f1=2<10")
	}},
	{"P1", "close succeeds though a fence dropped the write", func(s *story, bad bool) {
		s.fenced()
		s.close("a", 1).Err = either(bad, "", "EIO")
		s.shot("a.f1=2<10")
	}},
	{"P2", "a hole across files", func(s *story, bad bool) {
		s.open("a", 1)
		s.open("a", 2)
		s.write("a", 1, 10)
		s.write("a", 2, 10)
		s.shot(either(bad, "a.f1=", "a.f1=3<10"), "a.f2=4<10")
	}},
	{"P2", "a hole across the writers of one mount", func(s *story, bad bool) {
		other := either(bad, "b", "c")
		s.saved("a")
		s.write("a", 1, 20)
		s.saved(other)
		s.shot("a.f1=2<10", other+".f1=2<10")
	}},
	{"P2", "half a write", func(s *story, bad bool) {
		s.open("a", 1)
		s.write("a", 1, 2*mebibyteCells)
		s.shot("a.f1=2<" + either(bad, "65536", "131072"))
	}},
	{"P2", "a part of a write that never returned", func(s *story, bad bool) {
		s.open("a", 1)
		s.write("a", 1, 2*mebibyteCells).End = never
		s.shot("a.f1=2<" + either(bad, "65536", "131072"))
	}},
	{"P2", "a short write that ends elsewhere than its count says", func(s *story, bad bool) {
		s.fault(FullPrefix, 60, "store.0", "store.1")
		s.open("a", 1)
		write := s.write("a", 1, 2*mebibyteCells)
		write.Err, write.Taken = ShortWrite, 32512 // A mount takes 508 KiB at a time.
		s.shot("a.f1=2<" + either(bad, "65536", "32512"))
	}},
	{"P2", "half a rename", func(s *story, bad bool) {
		s.saved("a")
		s.call("a", Event{Kind: Rename, Path: "a.f1", To: "shot1/a.f2"}).End = never
		s.shot("shot1/a.f2=2<10", either(bad, "a.f1=2<10", "shot1/a.f2=2<10"))
	}},
	{"P2", "bytes that nobody wrote", func(s *story, bad bool) {
		s.saved("a")
		s.shot(either(bad, "a.f1=2<4 -1<5 2<10", "a.f1=2<10"))
	}},
	{"P2", "a write succeeds after one was lost in silence", func(s *story, bad bool) {
		s.fenced()
		if !bad {
			s.close("a", 1).Err = "EIO"
		}
		s.saved("b")
		s.shot("a.f1=2<10", "b.f1=2<10")
	}},
	{"P3", "contents change", func(s *story, bad bool) {
		s.saved("a")
		s.write("a", 1, 20)
		s.snapshot("s")
		s.review("s", "a.f1=2<10")
		s.review("s", either(bad, "a.f1=4<20", "a.f1=2<10"))
	}},
	{"P3", "a time changes, seen from below", func(s *story, bad bool) {
		s.snapshot("s")
		s.review("s")
		entries := below(tree(), "shot1")
		entries["shot1/take"] = Entry{Mode: syscall.S_IFDIR, Stamp: either[uint32](bad, 1, 0)}
		s.add(Event{Kind: Review, Name: "s", Path: "shot1", Entries: entries})
	}},
	{"P3", "it vanishes", func(s *story, bad bool) {
		s.snapshot("s")
		if review := s.add(Event{Kind: Review, Name: "s", Path: ".", Err: "ENOENT"}); !bad {
			review.End += 2 * second
		}
		s.add(Event{Kind: Delete, Name: "s", Path: "."})
	}},
	{"P3", "it is not listed", func(s *story, bad bool) {
		s.snapshot("s")
		s.add(Event{Kind: List, Path: "shot0", Names: either(bad, nil, []string{"s"})})
	}},
	{Names, "a confirmed snapshot leaves remains", func(s *story, bad bool) {
		if !bad {
			s.fault(ForcedRecovery, 3, "meta.0")
		}
		s.snapshot("s")
		s.add(Event{Kind: List, Path: ".", Names: []string{"s"}})
		s.fault(ForcedRecovery, 3, "meta.0")
		s.add(Event{Kind: List, Path: ".", Names: []string{"s", "before-recovery-9-remains-7.s"}})
	}},
	{"P4", "a confirmed write is gone in the end", func(s *story, bad bool) {
		s.saved("a")
		s.write("a", 1, 20)
		s.fault(KillMount, 3, "mount.0")
		s.close("a", 1).Err = either(bad, "", "ENOTCONN")
		s.add(Event{Kind: Audit, Path: ".", Entries: tree("a.f1=2<10")})
	}},
	{Errors, "a mount that was started again is not connected", func(s *story, bad bool) {
		s.kill("mount.2", 5*second)
		s.now += 60 * second
		e := s.snapshot("s")
		e.Err, e.Epoch = "ENOTCONN", either[Time](bad, 6, 4)*second
	}},
	{"P4", "what one snapshot held, the next lacks", func(s *story, bad bool) {
		s.saved("a")
		s.write("a", 1, 20)
		s.shot(either(bad, "a.f1=4<20", "a.f1=2<10"))
		s.shot("a.f1=2<10")
	}},
	{"P4", "a snapshot cannot be read", func(s *story, bad bool) {
		s.snapshot("s")
		s.review("s").Err = either(bad, "EIO", "")
	}},
	{"P4", "EIO just before a mount is killed", func(s *story, bad bool) {
		s.snapshot("s")
		review := s.review("s")
		review.Err = "EIO"
		s.kill("mount.2", review.End+either[Time](bad, 1, 0))
	}},
	{"P5", "EIO just after a killed mount has gone", func(s *story, bad bool) {
		open := s.open("a", 1)
		open.Err = "EIO"
		s.kill("mount.0", open.Start-dyingTime-either[Time](bad, 1, 0))
	}},
	{Errors, "EIO while another mount dies", func(s *story, bad bool) {
		open := s.open("a", 1)
		open.Err = "EIO"
		s.kill(either(bad, "mount.1", "mount.0"), open.Start)
	}},
	{Errors, "a dying mount gives another error", func(s *story, bad bool) {
		open := s.open("a", 1)
		open.Err = either(bad, "ESTALE", "EIO")
		s.kill("mount.0", open.Start)
	}},
	{"P4", "a dying mount loses more than its last call", func(s *story, bad bool) {
		s.saved("a")
		s.write("a", 1, 20)
		closing := s.close("a", 1)
		closing.Err = "EIO"
		s.kill("mount.0", closing.Start)
		s.add(Event{Kind: Audit, Path: ".", Entries: tree(either(bad, "a.f1=", "a.f1=2<10"))})
	}},
	{"P5", "a snapshot waits for a paused client", func(s *story, bad bool) {
		s.fault("pause mount", 12, either(bad, "mount.0", "mount.2"))
		s.stall(s.snapshot("s"), 10)
	}},
	{"P5", "a short pause loses writes", func(s *story, bad bool) {
		s.saved("a")
		s.fault("pause mount", either[Time](bad, 25, 31), "mount.0")
		write := s.write("a", 1, 20)
		write.Err = "EIO"
		s.stall(write, 30)
	}},
	{"P5", "a fenced write turns up", func(s *story, bad bool) {
		s.fenced()
		s.shot(either(bad, "a.f1=4<20", "a.f1=2<10"))
	}},
	{Errors, "the mount does not recover", func(s *story, bad bool) {
		s.fenced()
		s.close("a", 1).Err = "EIO"
		s.now += either[Time](bad, 30, 1) * second
		s.open("b", 1).Err = "EIO"
	}},
	{Errors, "EIO after an operator has fenced another mount", func(s *story, bad bool) {
		s.saved("a")
		s.fault(OperatorFence, 1, map[bool]string{false: "mount.0", true: "mount.1"}[bad])
		s.write("a", 1, 20).Err = "EIO"
	}},
	{Errors, "EIO long after an operator's fence", func(s *story, bad bool) {
		s.saved("a")
		s.fault(OperatorFence, 1, "mount.0")
		if s.now += 8 * second; bad {
			s.now += 4 * second
		}
		s.write("a", 1, 20).Err = "EIO"
	}},
	{Locks, "two holders read one number", func(s *story, bad bool) {
		s.fault(OperatorFence, 1, "mount.2")
		if first := s.add(Event{Kind: Increment, Offset: 7}); !bad {
			first.Err = "EIO"
		}
		s.add(Event{Kind: Increment, Offset: 7})
	}},
	{Locks, "a holder reads an old number", func(s *story, bad bool) {
		if first := s.add(Event{Kind: Increment, Offset: 7}); !bad {
			first.End += 2 * second
		}
		s.add(Event{Kind: Increment, Offset: 6})
	}},
	{Errors, "a fence takes an open file that still has a name", func(s *story, bad bool) {
		s.saved("a")
		s.call("a", Event{Kind: either(bad, Chmod, Unlink), Path: "a.f1"})
		s.fault(LongPause, 45, "mount.0")
		s.now += 100 * second
		s.write("a", 1, 1).Err = "ESTALE"
	}},
	{Errors, "an open file goes with its name, long after a fence", func(s *story, bad bool) {
		s.saved("a")
		if !bad {
			s.call("a", Event{Kind: Unlink, Path: "a.f1"})
		}
		s.fault(LongPause, 45, "mount.0")
		s.now += 100 * second
		if bad {
			s.call("a", Event{Kind: Unlink, Path: "a.f1"})
		}
		s.write("a", 1, 1).Err = "ESTALE"
	}},
	{Errors, "an open file goes with its name, without a fence", func(s *story, bad bool) {
		s.saved("a")
		s.call("a", Event{Kind: Unlink, Path: "a.f1"})
		s.fault("pause mount", either[Time](bad, 25, 45), "mount.0")
		s.now += 100 * second
		s.write("a", 1, 1).Err = "ESTALE"
	}},
	{Errors, "no space on a disk that has some", func(s *story, bad bool) {
		s.fault(either(bad, "pause store", FullPrefix), 5, "store.0", "store.1")
		s.open("a", 1).Err = "ENOSPC"
	}},
	{Progress, "one dead store stalls a writer", func(s *story, bad bool) {
		s.fault("kill store", 40, "store.0")
		s.fault("kill", 40, either(bad, "meta.0", "store.1"))
		s.stall(s.open("a", 1), 30)
	}},
	{Errors, "errors go on after a fence, each before the last has settled", func(s *story, bad bool) {
		s.fault(LongPause, 45, "mount.0")
		s.now += 52 * second
		s.open("a", 1).Err = "EIO"
		s.now += 5 * second
		s.open("b", 1).Err = either(bad, "EIO", "")
	}},
	{Errors, "no space because one meta and one store are full", func(s *story, bad bool) {
		s.fault(FullPrefix, 5, "store.0")
		s.fault(FullPrefix, 5, either(bad, "meta.0", "store.1"))
		s.open("a", 1).Err = "ENOSPC"
	}},
	{Progress, "one full meta stalls a writer", func(s *story, bad bool) {
		s.fault(FullPrefix, 40, "meta.0")
		s.stall(s.open("a", 1), either[Time](bad, 30, 15))
	}},
	{Progress, "metas that are killed in turn stall a snapshot", func(s *story, bad bool) {
		request := s.snapshot("s")
		for i := range 20 {
			s.fault("kill meta", either[Time](bad, 2, 7), fmt.Sprint("meta.", i%3))
			s.now += 6 * second
		}
		request.End = s.now
	}},
	{Progress, "a writer of a shared log waits with no fault", func(s *story, bad bool) {
		s.stall(s.call("a", Event{Kind: OpenLog, Handle: 1, Path: LogName}), either[Time](bad, 6, 3))
	}},
	{"P5", "a writer of a shared log waits for a paused client to make a directory", func(s *story, bad bool) {
		s.fault("pause mount", 25, "mount.1")
		s.stall(s.call("a", Event{Kind: OpenLog, Handle: 1, Path: LogName}), 10)
		s.stall(s.call("a", Event{Kind: Mkdir, Path: "a.d0"}), either[Time](bad, 10, 0))
	}},
	{"P5", "the next writer waits beyond the fence", func(s *story, bad bool) {
		s.fault(LongPause, 60, "mount.1")
		s.stall(s.call("a", Event{Kind: OpenLog, Handle: 1, Path: LogName}), either[Time](bad, 45, 35))
	}},
	{Progress, "a writer waits for a killed mount that is long back", func(s *story, bad bool) {
		s.kill("mount.1", second)
		s.now += 14 * second
		s.stall(s.call("a", Event{Kind: OpenLog, Handle: 1, Path: LogName}), either[Time](bad, 19, 3))
	}},
	{Progress, "a store that was emptied long ago counts as away", func(s *story, bad bool) {
		s.fault(EmptyPrefix, 2, "store.0")
		s.fault("kill store", 60, "store.1")
		s.now += either[Time](bad, 12, 2) * second
		s.stall(s.open("a", 1), 27)
	}},
	{CloseToOpen, "a file that only grows shows zeros", func(s *story, bad bool) {
		s.saved("a")
		s.write("a", 1, 20)
		s.peek("a.f1", either(bad, "2<10 0<20", "2<10 4<20"))
	}},
	{CloseToOpen, "a file that shrinks shows zeros", func(s *story, bad bool) {
		s.saved("a")
		s.call("a", Event{Kind: Truncate, Handle: 1, Length: 4})
		s.peek("a.f1", either(bad, "2<4 0<10", "2<10"))
	}},
	{CloseToOpen, "an open sees less than the last close", func(s *story, bad bool) {
		s.saved("a")
		s.write("a", 1, 20)
		if bad {
			s.close("a", 1)
		}
		s.peek("a.f1", "2<10")
	}},
	{CloseToOpen, "a replaced file is mixed with its successor", func(s *story, bad bool) {
		s.saved("a")
		s.open("a", 2)
		s.write("a", 2, 10)
		s.close("a", 2)
		s.call("a", Event{Kind: Rename, Path: "a.f2", To: "a.f1"}).End = never
		s.peek("a.f1", either(bad, "2<5 5<10", "5<10"))
	}},
	{CloseToOpen, "a file being overwritten shows zeros", func(s *story, bad bool) {
		s.saved("a")
		s.write("a", 1, 10)
		s.peek("a.f1", either(bad, "2<5 0<10", "2<5 4<10"))
	}},
	{Names, "a name is missing while it is replaced", func(s *story, bad bool) {
		s.saved("a")
		s.open("a", 2)
		s.call("a", Event{Kind: Rename, Path: "a.f2", To: "a.f1"}).End = never
		s.peek(either(bad, "a.f1", "a.f2"), "").Err = "ENOENT"
	}},
	{Names, "a listing lacks a name", func(s *story, bad bool) {
		s.call("a", Event{Kind: Mkdir, Path: "shot3/a.d0"})
		s.add(Event{Kind: Readdir, Path: "shot3", Names: either(bad, nil, []string{"a.d0"})})
	}},
}

func either[T any](first bool, a, b T) T {
	if first {
		return a
	}
	return b
}

func broken(t *testing.T, events []*Event, options Options) (promises []string) {
	t.Helper()
	report, err := Judge(events, options)
	if err != nil {
		t.Fatal(err)
	}
	for _, v := range report.Violations {
		t.Log(v.Promise, v.Text)
		promises = append(promises, v.Promise)
	}
	return slices.Compact(promises)
}

func TestJudge(t *testing.T) { tellTwice(t, stories) }

func tellTwice(t *testing.T, all []tale) { tellTwiceWith(t, all, Options{}) }

func tellTwiceWith(t *testing.T, all []tale, options Options) {
	for _, c := range all {
		for _, bad := range []bool{false, true} {
			t.Run(fmt.Sprintf("%s/%s/bad=%v", c.promise, c.name, bad), func(t *testing.T) {
				s := &story{calls: map[string]int{}}
				c.tell(s, bad)
				if got, want := broken(t, s.events, options), either(bad, []string{c.promise}, nil); !slices.Equal(got, want) {
					t.Errorf("broken: %v, want %v", got, want)
				}
			})
		}
	}
}

func TestViolationTellsOfTheFaultsAroundIt(t *testing.T) {
	s := &story{calls: map[string]int{}}
	s.fault("long ago", 1, "store.0")
	s.now += 20 * second
	s.fault("meanwhile", 5, "store.1")
	s.open("a", 1).Err = "EIO"
	s.fault("afterwards", 1, "store.2")
	report, err := Judge(s.events, Options{})
	if err != nil {
		t.Fatal(err)
	}
	if v := report.Violations[0]; len(v.Faults) != 1 || !strings.HasSuffix(v.String(), "meanwhile [store.1]") {
		t.Error(v)
	}
}

func TestSkewBlursOnlyWhatIsClose(t *testing.T) {
	s := &story{calls: map[string]int{}}
	s.saved("a")
	s.shot("a.f1=")
	if got := broken(t, s.events, Options{Skew: 1100 * time.Millisecond}); got != nil {
		t.Errorf("with more skew than the gap: %v", got)
	}
	if got := broken(t, s.events, Options{Skew: 900 * time.Millisecond}); got == nil {
		t.Error("with less skew than the gap: nothing")
	}
}

func TestDescribeNoticesEveryByte(t *testing.T) {
	id, data := NewWriterID(0xabc<<40), make([]byte, 6*CellSize)
	Fill(data[:2*CellSize], id, 7, 0)
	Fill(data[4*CellSize:], id, 9, 4)
	const want = "7<2 0<4 9<6"
	if got := Describe(data, id.String()); got != want {
		t.Fatalf("got %q, want %q", got, want)
	}
	for i := range data {
		if data[i]++; !strings.Contains(Describe(data, id.String()), "-1<") {
			t.Errorf("byte %d can change unnoticed", i)
		}
		data[i]--
	}
	for name, got := range map[string]string{
		"moved": Describe(data[CellSize:], id.String()), "cut": Describe(data[:len(data)-1], id.String()), "foreign": Describe(data, "1"),
	} {
		if !strings.Contains(got, "-1<") {
			t.Errorf("%s bytes pass as %q", name, got)
		}
	}
}

func TestRecordOfKilledProcess(t *testing.T) {
	name := filepath.Join(t.TempDir(), "record")
	recorder, err := Create(name, false)
	if err != nil {
		t.Fatal(err)
	}
	for _, e := range []*Event{{N: 1}, {N: 1, End: 5}, {N: 2}, {N: 2, End: 9}} {
		e.Who = "a"
		recorder.Add(e)
	}
	recorder.Close()
	info, _ := os.Stat(name)
	os.Truncate(name, info.Size()-3)
	events, err := ReadFiles(name)
	if err != nil || len(events) != 2 || events[0].End != 5 || events[1].End != never {
		t.Fatalf("got %v, %v", events, err)
	}
}

const mebibyteCells = 1 << 20 / CellSize

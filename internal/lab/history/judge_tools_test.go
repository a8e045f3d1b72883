package history

import (
	"syscall"
	"testing"
)

// marked is a tree with one file, a.f1.
func marked(data string, marks Marks) map[string]Entry {
	entries := tree()
	entries["a.f1"] = Entry{Mode: syscall.S_IFREG | FileMode, Links: 1, Data: data, Marks: marks}
	return entries
}

func (s *story) shotOf(entries map[string]Entry) {
	s.snapshot("s")
	s.review("s").Entries = entries
}

func (s *story) setACL(name, answer string) {
	s.add(Event{Kind: SetACL, Area: "x" + ACLArea, Path: name, Data: answer})
}

func (s *story) enter(snapshot, err string) {
	s.add(Event{Kind: Enter, Area: "x" + ACLArea, Name: snapshot, Err: err})
}

func (s *story) backup() *Event { return s.add(Event{Kind: Backup, Name: "1"}) }

func (s *story) restore(files ...string) {
	s.add(Event{Kind: Restore, Name: "1"})
	s.add(Event{Kind: Audit, Path: ".", Entries: tree(files...)})
}

var toolStories = []tale{
	{"P2", "half of a punch", func(s *story, bad bool) {
		s.saved("a")
		s.call("a", Event{Kind: Punch, Handle: 1, Offset: 4, Length: 20})
		s.shot(either(bad, "a.f1=2<4 0<7 2<10", "a.f1=2<4 0<10"))
	}},
	{"P1", "a file that was linked is missing", func(s *story, bad bool) {
		s.call("a", Event{Kind: OpenUnnamed, Handle: 1, Path: "."})
		s.write("a", 1, 10)
		if link := s.call("a", Event{Kind: LinkOpen, Handle: 1, To: "a.f1"}); !bad {
			link.End += 2 * second
		}
		s.shot()
	}},
	{Errors, "a file without a name is lost, though its mount was not fenced", func(s *story, bad bool) {
		s.call("a", Event{Kind: OpenUnnamed, Handle: 1, Path: "."})
		s.fault(OperatorFence, 1, either(bad, "mount.1", "mount.0"))
		s.call("a", Event{Kind: LinkOpen, Handle: 1, To: "a.f1", Err: "ESTALE"})
	}},
	{"P2", "times are there without the write before them", func(s *story, bad bool) {
		s.saved("a")
		s.write("a", 1, 20)
		s.call("a", Event{Kind: Futimens, Handle: 1})
		s.shotOf(marked(either(bad, "2<10", "4<20"), Marks{Accessed: 5, Modified: 5}))
	}},
	{"P1", "times that joined no write are missing", func(s *story, bad bool) {
		s.saved("a")
		if !bad {
			s.write("a", 1, 20)
		}
		s.call("a", Event{Kind: Futimens, Handle: 1})
		s.shot("a.f1=2<10")
	}},
	{"P1", "a second owner is missing, who takes the file from the first", func(s *story, bad bool) {
		s.saved("a")
		s.write("a", 1, 20)
		s.call("a", Event{Kind: Fchown, Handle: 1})
		s.call("a", Event{Kind: either(bad, Fchown, Futimens), Handle: 1})
		s.shotOf(marked("4<20", Marks{Owner: 5}))
	}},
	{CloseToOpen, "a stat shows old times after the close", func(s *story, bad bool) {
		s.saved("a")
		s.write("a", 1, 20)
		s.call("a", Event{Kind: Futimens, Handle: 1})
		if bad {
			s.close("a", 1)
		}
		s.add(Event{Kind: Attributes, Path: "a.f1", Entries: marked("", Marks{})})
	}},
	{CloseToOpen, "a burst hides another mount's replacement", func(s *story, bad bool) {
		s.call("c", Event{Kind: Rename, Area: "x" + BurstArea, Path: "guest", Length: 8})
		s.call("c", Event{Kind: Rename, Area: "x" + BurstArea, Path: "guest", Length: 16})
		s.add(Event{Kind: Stat, Area: "x" + BurstArea, Path: "guest", Length: either(bad, 8, 16)})
	}},
	{CloseToOpen, "a burst lists a name that was removed", func(s *story, bad bool) {
		s.call("c", Event{Kind: Unlink, Area: "x" + BurstArea, Path: "guest"})
		s.add(Event{Kind: Readdir, Area: "x" + BurstArea, Path: "guest", Names: either(bad, []string{"guest"}, []string{"own"})})
	}},
	{ACLs, "a user passes a directory that was shut", func(s *story, bad bool) {
		s.setACL(".", either(bad, Refused, Admitted))
		s.setACL("f", Admitted)
		s.enter("", "")
	}},
	{ACLs, "a snapshot goes by today's ACL", func(s *story, bad bool) {
		s.add(Event{Kind: Snapshot, Area: "x" + ACLArea, Name: "s"})
		s.setACL("f", Refused)
		s.enter("s", either(bad, "EACCES", ""))
	}},
	{Copies, "a copy lacks a change", func(s *story, bad bool) {
		s.saved("a")
		s.shotOf(tree("a.f1=2<10"))
		s.review("s", either(bad, "a.f1=", "a.f1=2<10")).Area = "x" + CopyArea
	}},
	{Copies, "sync fails for no reason", func(s *story, bad bool) {
		s.add(Event{Kind: Copy, Area: "x" + CopyArea, Err: either(bad, "exit status 1", Interrupted)})
	}},
	{"P4", "a restore lacks a write from before its backup", func(s *story, bad bool) {
		s.saved("a")
		s.backup()
		s.restore(either(bad, "a.f1=", "a.f1=2<10"))
	}},
	{"P1", "a restore has a write from after its backup", func(s *story, bad bool) {
		s.saved("a")
		s.backup()
		s.write("a", 1, 20)
		s.restore(either(bad, "a.f1=4<20", "a.f1=2<10"))
	}},
	{"P4", "a restored tree is older than a restored snapshot", func(s *story, bad bool) {
		backup := s.backup()
		s.saved("a")
		backup.End = s.snapshot("s").End
		s.restore()
		s.add(Event{Kind: List, Path: ".", Names: either(bad, []string{"s"}, nil)})
	}},
	{"P3", "a restore lacks a snapshot that was deleted after its backup", func(s *story, bad bool) {
		s.snapshot("s")
		s.backup()
		s.add(Event{Kind: Delete, Path: ".", Name: "s"})
		s.restore()
		s.add(Event{Kind: List, Path: ".", Names: either(bad, nil, []string{"s"})})
	}},
	{Backups, "a mount still lists a snapshot from after the backup", func(s *story, bad bool) {
		s.backup()
		s.snapshot("s")
		s.restore()
		s.add(Event{Kind: List, Path: ".", Names: either(bad, []string{"s"}, nil)})
	}},
	{Backups, "a restored snapshot cannot be read", func(s *story, bad bool) {
		s.snapshot("s")
		s.backup()
		s.restore()
		s.review("s").Err = either(bad, "EIO", "")
	}},
}

func TestJudgeOfToolsAndRestores(t *testing.T) { tellTwice(t, toolStories) }

package caller

import (
	"errors"
	"maps"
	"os"
	"path/filepath"
	"slices"
	"strconv"
	"time"
)

// maxStrangers bounds the processes that a Family remembers without need, each of which takes a descriptor.
const maxStrangers = 128

// mappersLimit ends the wait for a process that keeps its memory locked, since that may be waiting for this very mount.
const mappersLimit = 2 * time.Second

// Family is the processes that had a file open or mapped at some moment, and their descendants. An orphan has no ancestor to show
// that. It is known by a descriptor of the file, or by being left in a member's session. A Family is not safe for concurrent use.
type Family struct {
	self          string // This process's id.
	device, inode uint64

	// These go by the processes' ids. An open directory of procfs never comes to mean a later process, and the collector closes it.
	members, strangers map[uint32]*os.Root
	elders             map[uint32]*os.Root // The first members' ancestors, which may be orphans in their sessions too.
	sessions           []uint32
	needed             int // The strangers that were left when others were last forgotten.
}

// FamilyOf sends no file system a request, and neither do a Family's methods.
func FamilyOf(device, inode uint64) *Family {
	f := &Family{self: strconv.Itoa(os.Getpid()), device: device, inode: inode}
	f.members, f.strangers, f.elders = map[uint32]*os.Root{}, map[uint32]*os.Root{}, map[uint32]*os.Root{}
	dirs, _ := filepath.Glob("/proc/[0-9]*") // Without any, the family is empty.
	for _, dir := range dirs {
		if !f.isOpenIn(Thread(dir)) && !f.mayBeMappedIn(dir) {
			continue
		}
		if line := f.lineOf(Thread(dir)); len(line) > 0 {
			f.note(f.members, line[0].id)
			f.sessions = append(f.sessions, line[0].session)
			for _, ancestor := range line[1:] {
				f.note(f.elders, ancestor.id)
			}
		}
	}
	return f
}

func (f *Family) mayBeMappedIn(dir string) bool {
	mapped := make(chan bool, 1)
	go func() {
		mapped <- filepath.Base(dir) != f.self && len(mappingsOf(livingIn(dir), f.device, f.inode)) > 0
	}()
	select {
	case is := <-mapped:
		return is
	case <-time.After(mappersLimit):
		return true
	}
}

// livingIn returns a process's directory, or that of another thread if the first has ended.
func livingIn(process string) string {
	if _, err := os.Readlink(process + "/cwd"); errors.Is(err, os.ErrNotExist) {
		threads, _ := filepath.Glob(process + "/task/*") // It may have gone.
		if i := slices.IndexFunc(threads, func(t string) bool { return filepath.Base(t) != filepath.Base(process) }); i >= 0 {
			return threads[i]
		}
	}
	return process
}

// MayHave is like Has, but also counts the threads about which a mount without the right to trace cannot tell.
// It may not see the descriptors of a program that forbids dumps. If it has found no member, such a one may be anybody's ancestor.
func (f *Family) MayHave(thread Thread) bool {
	if f.Has(thread) {
		return true
	} else if MayTraceAll() || !f.isAnother(f.lineOf(thread)) {
		return false
	}
	_, err := os.Readlink(string(thread) + "/cwd") // That takes the same right.
	return len(f.sessions) == 0 || errors.Is(err, os.ErrPermission)
}

// Has reports whether a thread's process is in the family.
func (f *Family) Has(thread Thread) bool {
	line := f.lineOf(thread)
	if !f.isAnother(line) {
		return false
	}
	var parent process
	for _, p := range slices.Backward(line) {
		wasAdopted := parent.id != 0 && p.session != 0 && p.session != p.id && p.session != parent.session
		if wasAdopted && slices.Contains(f.sessions, p.session) && !exists(f.elders[p.id]) || f.isMember(p) {
			return true
		}
		parent = p
	}
	return false
}

// isAnother reports whether a line is that of a living process other than this one.
func (f *Family) isAnother(line []process) bool {
	return len(line) > 0 && strconv.Itoa(int(line[0].id)) != f.self
}

// isMember looks at a process's descriptors only once, which precedes any open of its own. So what it finds
// is inherited, and from the family unless the parent, which is a stranger, has the file open.
func (f *Family) isMember(p process) bool {
	if isMember := exists(f.members[p.id]); isMember || exists(f.strangers[p.id]) {
		return isMember
	} else if f.isOpenIn(f.dirOf(p.id)) && !f.isOpenIn(f.dirOf(p.parent)) {
		maps.DeleteFunc(f.members, func(_ uint32, dir *os.Root) bool { return !exists(dir) })
		f.note(f.members, p.id)
		return true
	}
	if len(f.strangers) >= f.needed+maxStrangers {
		maps.DeleteFunc(f.strangers, func(other uint32, dir *os.Root) bool { return !f.mayGetFile(f.dirOf(other)) && dir.Close() == nil })
		f.needed = len(f.strangers)
	}
	f.note(f.strangers, p.id)
	return false
}

// mayGetFile reports whether a process may be opening the file, or has it open. In this order, an open that ends meanwhile is seen.
func (f *Family) mayGetFile(dir Thread) bool {
	return slices.ContainsFunc(threadsOf(string(dir)), func(t string) bool { return !Thread(t).sleepsElsewhere() }) || f.isOpenIn(dir)
}

type process struct{ id, parent, session uint32 }

// lineOf returns a thread's process, and then those of its ancestors that procfs shows. It waits for no lock of theirs.
func (f *Family) lineOf(thread Thread) (line []process) {
	for next, searches := thread, 1; ; {
		status := next.read("status")
		id, parent, session := numbers(status, "Tgid:"), numbers(status, "PPid:"), append(numbers(status, "NSsid:"), 0)
		if len(id) == 0 || len(parent) == 0 {
			if searches == maxSearches {
				return line
			}
			next, line, searches = thread, nil, searches+1
			continue
		}
		if line = append(line, process{id[0], parent[0], session[0]}); parent[0] == 0 {
			return line
		}
		next = f.dirOf(parent[0])
	}
}

func (f *Family) dirOf(id uint32) Thread { return Thread("/proc/" + strconv.Itoa(int(id))) }

func (f *Family) isOpenIn(dir Thread) bool {
	links, _ := filepath.Glob(livingIn(string(dir)) + "/fd/*") // The process may have gone.
	return filepath.Base(string(dir)) != f.self && slices.ContainsFunc(links, func(link string) bool { return leadsTo(link, f.device, f.inode) })
}

func (f *Family) note(set map[uint32]*os.Root, id uint32) {
	if dir, err := os.OpenRoot(string(f.dirOf(id))); err == nil {
		set[id] = dir
	}
}

func exists(dir *os.Root) bool {
	if dir == nil {
		return false
	}
	_, err := dir.Lstat("status")
	return err == nil
}

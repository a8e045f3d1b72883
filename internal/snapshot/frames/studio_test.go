package frames

import (
	"bytes"
	"fmt"
	"maps"
	"path"
	"slices"
	"strings"
	"syscall"

	"github.com/realmfs/realmfs/client"
)

// studio is a file system in memory that keeps inodes, times and histories as the shards do.
type studio struct {
	names     names
	clock     int64
	snapshots []taken
	// vacancies has what removed files have left, by path. It is nil for shards that have forgotten them.
	vacancies map[string]int64
	subtree   string // If set, the check's credential is limited to it.
}

// names has every inode by its path, which for the root is ".".
type names map[string]inode

type inode struct {
	Stat
	history client.History
	data    []byte
	hole    bool
	lost    bool // The cluster has lost a byte in its middle, and does not know.
	secret  bool
	target  string
	xattrs  map[string]string
}

type taken struct {
	client.Snapshot
	dir   string
	names names
}

func newStudio() *studio {
	s := &studio{names: names{}}
	s.names["."] = s.newInode(syscall.S_IFDIR)
	return s
}

func (s *studio) newInode(mode uint32) inode {
	s.clock++
	return inode{Stat: Stat{Ino: uint64(s.clock) << 16, Mode: mode, Atime: s.clock, Mtime: s.clock, Ctime: s.clock}}
}

func (s *studio) edit(p string, change func(*inode)) {
	n := s.names[p]
	s.clock++
	n.Ctime = s.clock
	change(&n)
	s.names[p] = n
}

func (s *studio) put(p string, n inode) {
	dir := path.Dir(p)
	if _, found := s.names[dir]; !found {
		s.put(dir, s.newInode(syscall.S_IFDIR))
	}
	s.names[p] = n
	s.edit(dir, func(d *inode) { d.Mtime = s.clock })
}

// write saves a file in place.
func (s *studio) write(p string, data []byte) {
	if _, found := s.names[p]; !found {
		n := s.newInode(syscall.S_IFREG)
		n.history.Displaced = s.vacancies[p]
		s.put(p, n)
	}
	s.edit(p, func(n *inode) {
		n.history, n.Generation = client.History{Displaced: n.newest()}, n.Generation+1
		n.data, n.Size, n.Mtime = data, uint64(len(data)), s.clock
	})
}

// newest returns when the newest contents under an inode's name were written.
func (n inode) newest() int64 {
	if n.isRegular() && n.Size > 0 {
		return max(n.history.Displaced, n.Mtime)
	}
	return n.history.Displaced
}

// patch changes a part of a file.
func (s *studio) patch(p string) {
	s.edit(p, func(n *inode) {
		n.history = client.History{Displaced: n.newest(), Patched: true}
		n.Generation, n.Mtime = n.Generation+1, s.clock
	})
}

func (s *studio) symlink(p, target string) {
	n := s.newInode(syscall.S_IFLNK)
	n.target = target
	s.put(p, n)
}

func (s *studio) remove(p string) {
	if s.vacancies != nil {
		s.vacancies[p] = s.names[p].newest()
	}
	maps.DeleteFunc(s.names, func(other string, _ inode) bool { return isUnder(other, p) })
	s.edit(path.Dir(p), func(d *inode) { d.Mtime = s.clock })
}

func (s *studio) rename(from, to string) {
	before := maps.Clone(s.names)
	s.remove(from)
	s.put(to, before[from])
	for p, n := range before {
		if rest, below := strings.CutPrefix(p, from+"/"); below {
			s.names[path.Join(to, rest)] = n
		}
	}
}

func (s *studio) declare(dir, name, value string) {
	if _, found := s.names[dir]; !found {
		s.put(dir, s.newInode(syscall.S_IFDIR))
	}
	s.edit(dir, func(d *inode) {
		d.xattrs = maps.Collect(maps.All(d.xattrs))
		d.xattrs[name] = value
	})
}

func isUnder(p, dir string) bool { return dir == "." || p == dir || strings.HasPrefix(p, dir+"/") }

func (s *studio) snapshot(dir string) taken {
	sequence := uint64(len(s.snapshots) + 1)
	s.snapshots = append(s.snapshots, taken{client.Snapshot{Name: fmt.Sprint(sequence), Sequence: sequence, Dir: s.names[dir].Ino}, dir, maps.Clone(s.names)})
	return s.snapshots[sequence-1]
}

// rollBack keeps the directories that are still there, and gives a new inode to each file that comes back.
func (s *studio) rollBack(top string, to taken) {
	s.snapshot(to.dir)
	undo := &s.snapshots[len(s.snapshots)-1]
	undo.RolledBack, undo.RolledBackTo = s.names[top].Ino, to.Sequence
	maps.DeleteFunc(s.names, func(p string, _ inode) bool { return isUnder(p, top) })
	for _, p := range slices.Sorted(maps.Keys(to.names)) {
		n, now := to.names[p], undo.names[p]
		if !isUnder(p, top) {
			continue
		} else if n.Stat != now.Stat {
			fresh := s.newInode(0)
			if n.Ctime = fresh.Ctime; !n.isDir() || n.Ino != now.Ino {
				n.Ino = fresh.Ino
			}
		}
		s.names[p] = n
	}
}

// view is a Tree of a studio.
type view struct {
	*studio
	taken
	top string
}

// from returns the live tree that starts at a directory.
func (s *studio) from(top string) view {
	return view{s, taken{client.Snapshot{Sequence: 1 << 60}, ".", s.names}, top}
}

func (v view) at(p string) inode { return v.taken.names[path.Join(v.top, p)] }

func (v view) List(dir, _ string) (Page, error) {
	page := Page{Dir: Entry{Stat: v.at(dir).Stat}}
	if !v.at(dir).isDir() {
		return page, syscall.ENOENT
	} else if v.at(dir).secret {
		return page, syscall.EACCES
	} else if v.at(dir).lost {
		return page, syscall.EIO
	}
	for p, n := range v.taken.names {
		if p != "." && path.Dir(p) == path.Join(v.top, dir) {
			page.Entries = append(page.Entries, Entry{path.Base(p), n.Stat, n.history})
		}
	}
	slices.SortFunc(page.Entries, func(a, b Entry) int { return strings.Compare(a.Name, b.Name) })
	return page, nil
}

func (v view) inherited(name string, orLive bool) string {
	for dir := v.top; ; dir = path.Dir(dir) {
		value := v.taken.names[dir].xattrs[name]
		if !isUnder(dir, v.dir) {
			if value = v.studio.names[dir].xattrs[name]; !orLive {
				return ""
			}
		}
		if value != "" || dir == "." {
			return value
		}
	}
}

func (v view) Attribute(dir, name string) (string, error) {
	if dir == "." {
		return v.inherited(name, true), nil
	}
	return v.at(dir).xattrs[name], nil
}

func (v view) KeptRange() (string, error) { return v.inherited(RangeAttribute, false), nil }

func (v view) Target(p string) (string, error) { return v.at(p).target, nil }

func (v view) Read(p string, use func(File) error) error {
	n := v.at(p)
	file := File{bytes.NewReader(n.data), int64(n.Size), int64(n.Size)}
	if n.hole {
		file.FirstHole /= 2
	}
	return use(file)
}

func (v view) Probe(p string, _ uint64) error {
	if v.at(p).lost {
		return syscall.EIO
	}
	return nil
}

func (v view) Earlier(dir string, _, parent uint64) (all []Snapshot, _ error) {
	ino := v.at(dir).Ino
	for _, then := range v.snapshots {
		for top, n := range then.names {
			if n.Ino != ino || then.Sequence >= v.Sequence || !isUnder(top, then.dir) || top != then.dir && then.names[path.Dir(top)].Ino == parent {
				continue
			} else if v.subtree != "" && !isUnder(top, v.subtree) && top != then.dir {
				all = append(all, Snapshot{Snapshot: client.Snapshot{Sequence: then.Sequence, Withheld: true}})
			} else {
				all = append(all, Snapshot{Tree: view{v.studio, then, top}, Snapshot: then.Snapshot})
			}
		}
	}
	return all, nil
}

package mend

import (
	"bytes"
	"cmp"
	"fmt"
	"maps"
	"slices"
	"syscall"

	"github.com/realmfs/realmfs/internal/realm"
	"github.com/realmfs/realmfs/internal/wire"
	"github.com/realmfs/realmfs/internal/wire/pb"
)

// FoundPrefix begins the name of an inode that has lost all its own, and that of the
// directory in which a recovery puts those.
const FoundPrefix = "lost+found."

const root = uint64(realm.Root)

// namespace is the part of the shards' surveys that is in doubt, with the directories above it.
type namespace struct {
	entries map[uint64][]*pb.Entry // By directory.
	inodes  map[uint64]*pb.Inode   // A parent of 0 stands for a link that is known to be sound.
}

func newNamespace() *namespace {
	return &namespace{entries: map[uint64][]*pb.Entry{}, inodes: map[uint64]*pb.Inode{}}
}

// reach says that a directory has a name for a file of some shard.
type reach struct {
	dir   uint64
	shard realm.Shard
}

// isNews reports whether the timeline's record of the directory, which may be nil, lacks that shard.
func isNews(r reach, dir *pb.TimelineDir) bool {
	return realm.Ino(r.dir).Shard() != r.shard && !slices.Contains(dir.GetShards(), uint32(r.shard))
}

// plan is the namespace as it will be, and the edits that make it so. Any prefix of the
// edits leaves a namespace from which the same can be reached.
type plan struct {
	*namespace
	era     uint64
	tree    []*pb.Decision_Move // Each of its directories but the root, each after its parent.
	reaches []reach
	edits   []*pb.Mend

	placed  map[uint64]bool     // The root, and the directories in the tree.
	matched map[uint64][]uint64 // By file, the parents for which a name has been found.
	newest  map[uint64][]byte   // By file, a name in its last parent: the one in its inode, if that is there.
}

func (n *namespace) plan(era uint64, taken ...*pb.Part_EntryEdit) *plan {
	p := &plan{namespace: n, era: era, placed: map[uint64]bool{root: true}, matched: map[uint64][]uint64{}, newest: map[uint64][]byte{}}
	p.putBack(taken)
	p.walk(root)
	inodes := slices.Sorted(maps.Keys(n.inodes))
	p.findDirs(inodes)
	for _, ino := range inodes {
		if !realm.Ino(ino).IsDir() {
			p.mendLinks(n.inodes[ino])
		}
	}
	slices.SortFunc(p.reaches, func(a, b reach) int { return cmp.Or(cmp.Compare(a.dir, b.dir), cmp.Compare(a.shard, b.shard)) })
	p.reaches = slices.Compact(p.reaches)
	return p
}

// walk goes through all that can be reached from a directory that has been placed.
func (p *plan) walk(top uint64) {
	for queue := []uint64{top}; len(queue) > 0; queue = queue[1:] {
		dir := queue[0]
		for _, entry := range p.entries[dir] {
			switch inode := p.inodes[entry.Ino]; {
			case inode == nil || p.placed[entry.Ino] || wire.TagsDiffer(entry.Tag, inode.Tag):
				p.removeName(dir, entry).RemovedNames++
			case realm.Ino(entry.Ino).IsDir():
				p.place(inode, dir, entry.Name)
				queue = append(queue, entry.Ino)
			case count(inode.Parents, dir) > count(p.matched[entry.Ino], dir):
				p.matched[entry.Ino] = append(p.matched[entry.Ino], dir)
				p.reaches = append(p.reaches, reach{dir, realm.Ino(entry.Ino).Shard()})
				if dir == inode.Parents[len(inode.Parents)-1] && (p.newest[entry.Ino] == nil || bytes.Equal(entry.Name, inode.Name)) {
					p.newest[entry.Ino] = entry.Name
				}
			default: // The file has not heard of this name, so it has another.
				p.removeName(dir, entry).RemovedNames++
			}
		}
	}
}

func count(parents []uint64, dir uint64) (n int) {
	for _, parent := range parents {
		if parent == dir {
			n++
		}
	}
	return n
}

// place puts a directory in the tree, and has its inode name that parent and no other.
func (p *plan) place(dir *pb.Inode, parent uint64, name []byte) {
	p.placed[dir.Ino] = true
	p.tree = append(p.tree, &pb.Decision_Move{Dir: dir.Ino, Parent: parent, Name: name})
	if !slices.Contains(dir.Parents, parent) {
		p.editLink(&pb.Part_LinkEdit{Ino: dir.Ino, To: parent, Name: name})
	} else if len(dir.Parents) == 1 {
		p.mendName(dir, name)
	}
	for _, other := range dir.Parents {
		if other != parent {
			p.editLink(&pb.Part_LinkEdit{Ino: dir.Ino, From: other, Name: name})
		}
	}
}

// findDirs names the directories that cannot be reached. It begins with those that no
// name leads to, so that the rest stay where they are, unless they form a loop.
func (p *plan) findDirs(inodes []uint64) {
	named := map[uint64]bool{}
	for dir, entries := range p.entries {
		for _, entry := range entries {
			named[entry.Ino] = named[entry.Ino] || p.inodes[dir] != nil
		}
	}
	for _, inLoop := range []bool{false, true} {
		for _, ino := range inodes {
			if realm.Ino(ino).IsDir() && !p.placed[ino] && named[ino] == inLoop {
				p.place(p.inodes[ino], p.foundDir(), p.addFoundName(p.inodes[ino]))
				p.walk(ino)
			}
		}
	}
}

// mendLinks takes from a file the parents that have no name for it.
func (p *plan) mendLinks(file *pb.Inode) {
	if len(file.Parents) == 0 { // It is a copy that a stopped rollback or clone may not have completed.
		p.editLink(&pb.Part_LinkEdit{Ino: file.Ino})
		return
	}
	nameless := slices.DeleteFunc(slices.Clone(file.Parents), func(parent uint64) bool { return parent == 0 })
	for _, parent := range p.matched[file.Ino] {
		i := slices.Index(nameless, parent)
		nameless = slices.Delete(nameless, i, i+1)
	}
	if len(nameless) == 0 && p.newest[file.Ino] != nil {
		p.mendName(file, p.newest[file.Ino])
	}
	var name []byte
	if len(nameless) == len(file.Parents) {
		// The new link comes first, or the file would be an orphan for a moment, and be reaped.
		name = p.addFoundName(file)
		p.editLink(&pb.Part_LinkEdit{Ino: file.Ino, To: p.foundDir(), Name: name})
		p.reaches = append(p.reaches, reach{p.foundDir(), realm.Ino(file.Ino).Shard()})
	}
	for _, parent := range nameless {
		p.editLink(&pb.Part_LinkEdit{Ino: file.Ino, From: parent, Name: name})
	}
}

// mendName corrects the name that an inode has of its last link, by which diffs and rollbacks go.
func (p *plan) mendName(inode *pb.Inode, name []byte) {
	if dir := inode.Parents[len(inode.Parents)-1]; len(inode.Name) > 0 && !bytes.Equal(inode.Name, name) {
		p.editLink(&pb.Part_LinkEdit{Ino: inode.Ino, From: dir, To: dir, Name: name})
	}
}

// foundIno is that of the era's first position, which no event has, so a second try finds the directory again.
func foundIno(era uint64) uint64 {
	return uint64(realm.DirIno(realm.Root.Shard(), realm.Position(era)))
}

// foundDir returns the directory for nameless inodes, and makes it if need be. Only root may
// enter it, since their lost ancestors may have been all that kept others out.
func (p *plan) foundDir() uint64 {
	ino := foundIno(p.era)
	if p.placed[ino] {
		return ino
	}
	name := fmt.Appendf(nil, "%s%d", FoundPrefix, p.era)
	for slices.ContainsFunc(p.entries[root], func(entry *pb.Entry) bool { return string(entry.Name) == string(name) }) {
		name = append(name, '~')
	}
	dir := &pb.Inode{Ino: ino, Mode: syscall.S_IFDIR | 0o700, Links: 2, Name: name, Parents: []uint64{root}}
	p.addName(root, name, dir).Shard.Made = dir
	p.place(dir, root, name)
	return ino
}

// makeAgain gives the snapshots of a directory that is lost an empty one, in which they can be found and deleted.
func (p *plan) makeAgain(ino uint64) {
	dir := &pb.Inode{Ino: ino, Mode: syscall.S_IFDIR | 0o700, Links: 2, Name: []byte("snapshots"), Parents: []uint64{p.foundDir()}}
	p.edits = append(p.edits, &pb.Mend{Shard: &pb.ShardMend{Shard: uint32(realm.Ino(ino).Shard()), Made: dir}})
	dir.Name = p.addFoundName(dir)
	p.place(dir, p.foundDir(), dir.Name)
}

// addFoundName gives an inode a name there, which its number makes unique.
func (p *plan) addFoundName(inode *pb.Inode) []byte {
	name := foundName(inode.Ino, inode.Name)
	p.addName(p.foundDir(), name, inode).FoundInodes++
	return name
}

func foundName(ino uint64, last []byte) []byte {
	name := fmt.Appendf(nil, "%s%d.%s", FoundPrefix, ino, last)
	return name[:min(len(name), realm.MaxName)]
}

func (p *plan) addName(dir uint64, name []byte, inode *pb.Inode) *pb.Mend {
	entry := &pb.Entry{Name: name, Ino: inode.Ino, Type: inode.Mode & syscall.S_IFMT}
	return p.edit(dir, &pb.Part{Entries: []*pb.Part_EntryEdit{{Dir: dir, Entry: entry}}})
}

func (p *plan) removeName(dir uint64, entry *pb.Entry) *pb.Mend {
	edit := &pb.Part_EntryEdit{Dir: dir, Was: entry.Ino, Entry: &pb.Entry{Name: entry.Name}}
	return p.edit(dir, &pb.Part{Entries: []*pb.Part_EntryEdit{edit}})
}

func (p *plan) editLink(edit *pb.Part_LinkEdit) {
	p.edit(edit.Ino, &pb.Part{Links: []*pb.Part_LinkEdit{edit}})
}

// edit adds a part for the shard of an inode, and returns the batch that has it.
func (p *plan) edit(ino uint64, part *pb.Part) *pb.Mend {
	shard := uint32(realm.Ino(ino).Shard())
	if n := len(p.edits); n == 0 || p.edits[n-1].Shard.Shard != shard || len(p.edits[n-1].Shard.Parts) == batch {
		p.edits = append(p.edits, &pb.Mend{Shard: &pb.ShardMend{Shard: shard}})
	}
	last := p.edits[len(p.edits)-1]
	last.Shard.Parts = append(last.Shard.Parts, part)
	return last
}

// Rename returns the edits that give an inode another name in the same directory. The
// next Job has the copies of the tree follow.
func Rename(from *pb.Place, to *pb.Entry) []*pb.ShardMend {
	entries := []*pb.Part_EntryEdit{{Dir: from.Dir, Was: to.Ino, Entry: &pb.Entry{Name: from.Name}}, {Dir: from.Dir, Entry: to}}
	links := []*pb.Part_LinkEdit{{Ino: to.Ino, From: from.Dir, To: from.Dir, Name: to.Name}}
	return []*pb.ShardMend{
		{Shard: uint32(realm.Ino(from.Dir).Shard()), Parts: []*pb.Part{{Entries: entries}}},
		{Shard: uint32(realm.Ino(to.Ino).Shard()), Parts: []*pb.Part{{Links: links}}},
	}
}

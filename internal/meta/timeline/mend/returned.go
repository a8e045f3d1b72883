package mend

import (
	"bytes"
	"context"
	"maps"
	"slices"

	"github.com/realmfs/realmfs/internal/realm"
	"github.com/realmfs/realmfs/internal/wire/pb"
)

// A name has two halves: the entry in its directory, and the link in its inode. An earlier recovery
// has taken away each half whose other half was lost. If better disks have brought that back
// since, the name is put together again, and replaces the one that the inode was given meanwhile.

// taken returns what all shards list of one kind. An entry without a name stands for a link.
func (j *Job) taken(ctx context.Context, kind pb.SurveyRequest_Kind) (halves []*pb.Part_EntryEdit, _ error) {
	for shard := range j.shards {
		if err := j.survey(ctx, shard, kind, func(page *pb.SurveyReply) { halves = append(halves, page.Entries...) }); err != nil {
			return nil, err
		}
	}
	return halves, nil
}

type place struct {
	dir  uint64
	name string
}

// reunion changes a plan's namespace before that is walked.
type reunion struct {
	*plan
	names   map[uint64][]place // By inode.
	changed map[place]*pb.Entry
}

// putBack needs the inodes of all halves, and those of their directories, unless they are lost.
func (p *plan) putBack(halves []*pb.Part_EntryEdit) {
	r := reunion{p, map[uint64][]place{}, map[place]*pb.Entry{}}
	for _, dir := range slices.Sorted(maps.Keys(p.entries)) {
		for _, entry := range p.entries[dir] {
			r.names[entry.Ino] = append(r.names[entry.Ino], place{dir, string(entry.Name)})
		}
	}
	halves = slices.DeleteFunc(slices.Clone(halves), func(half *pb.Part_EntryEdit) bool {
		return p.inodes[half.Dir] == nil || p.inodes[half.Entry.Ino] == nil || isFoundName(half.Entry.Ino, half.Entry.Name)
	})
	hadLink := map[[2]uint64]bool{}
	for _, half := range halves {
		if len(half.Entry.Name) == 0 {
			hadLink[[2]uint64{half.Dir, half.Entry.Ino}] = true
			r.putLinkBack(half.Dir, p.inodes[half.Entry.Ino])
		}
	}
	for _, half := range halves {
		if len(half.Entry.Name) > 0 && r.lacksEntry(half, hadLink[[2]uint64{half.Dir, half.Entry.Ino}]) && r.isFree(half) {
			r.putEntryBack(half)
		}
	}
	for _, ino := range slices.Sorted(maps.Keys(r.names)) {
		if realm.Ino(ino).IsDir() && len(r.ownNames(ino)) > 0 { // The walk gives it the link.
			r.dropFoundNames(ino)
		}
	}
	r.updateEntries()
}

func isFoundName(ino uint64, name []byte) bool { return bytes.HasPrefix(name, foundName(ino, nil)) }

// ownNames leaves out those that a recovery has given.
func (r reunion) ownNames(ino uint64) []place {
	return slices.DeleteFunc(slices.Clone(r.names[ino]), func(at place) bool { return isFoundName(ino, []byte(at.name)) })
}

func (r reunion) namesIn(dir, ino uint64) []place {
	return slices.DeleteFunc(r.ownNames(ino), func(at place) bool { return at.dir != dir })
}

// dropFoundNames leaves the links to the walk, so that no file is an orphan in between.
func (r reunion) dropFoundNames(ino uint64) {
	for _, at := range r.names[ino] {
		if isFoundName(ino, []byte(at.name)) {
			r.removeName(at.dir, &pb.Entry{Name: []byte(at.name), Ino: ino})
			r.changed[at] = nil
		}
	}
	r.names[ino] = r.ownNames(ino)
}

func (r reunion) putLinkBack(dir uint64, file *pb.Inode) {
	if realm.Ino(file.Ino).IsDir() {
		return
	}
	for i, at := range r.namesIn(dir, file.Ino) {
		if i >= count(file.Parents, dir) {
			r.dropFoundNames(file.Ino)
			r.editLink(&pb.Part_LinkEdit{Ino: file.Ino, To: dir, Name: []byte(at.name)})
			file.Parents, file.Name = append(file.Parents, dir), []byte(at.name)
		}
	}
}

func (r reunion) lacksEntry(half *pb.Part_EntryEdit, hadLink bool) bool {
	ino := half.Entry.Ino
	links := count(r.inodes[ino].Parents, half.Dir)
	if realm.Ino(ino).IsDir() {
		return len(r.ownNames(ino)) == 0 && (links > 0 || hadLink)
	}
	return links > len(r.namesIn(half.Dir, ino))
}

// isFree says yes of a name that was given, meanwhile, to something that only the wrong disks had there.
func (r reunion) isFree(half *pb.Part_EntryEdit) bool {
	at := place{half.Dir, string(half.Entry.Name)}
	isLost := slices.Contains(r.names[half.Was], at) && !slices.Contains(r.inodes[half.Was].GetParents(), half.Dir)
	return r.changed[at] == nil && (half.Was == 0 || isLost)
}

func (r reunion) putEntryBack(half *pb.Part_EntryEdit) {
	at, ino := place{half.Dir, string(half.Entry.Name)}, half.Entry.Ino
	r.dropFoundNames(ino)
	batch := r.edit(half.Dir, &pb.Part{Entries: []*pb.Part_EntryEdit{half}})
	if half.Was != 0 {
		batch.RemovedNames++
		r.names[half.Was] = slices.DeleteFunc(r.names[half.Was], func(other place) bool { return other == at })
	}
	r.names[ino], r.changed[at] = append(r.names[ino], at), half.Entry
}

func (r reunion) updateEntries() {
	added := map[uint64][]*pb.Entry{}
	for at, entry := range r.changed {
		added[at.dir] = append(added[at.dir], entry)
	}
	for dir, entries := range added {
		for _, entry := range r.entries[dir] {
			if _, changed := r.changed[place{dir, string(entry.Name)}]; !changed {
				entries = append(entries, entry)
			}
		}
		r.entries[dir] = slices.DeleteFunc(entries, func(entry *pb.Entry) bool { return entry == nil })
		slices.SortFunc(r.entries[dir], byName)
	}
}

package mend

import (
	"bytes"
	"context"
	"hash/maphash"
	"maps"
	"slices"
	"syscall"

	"github.com/realmfs/realmfs/internal/realm"
	"github.com/realmfs/realmfs/internal/wire/pb"
)

// The whole tree need not fit in memory, and nearly all of it is sound. So a job goes through the
// groups' records twice. The first time it only finds out which inodes are in doubt. The second time it keeps
// those, and adds the directories above them. The rest are sound branches, which stay wherever
// their parents go, so the plan for that part of the tree is the plan for all of it.

const (
	// tallyCells take 16 MiB. With 100,000 inodes in doubt, one sound inode in a thousand is taken for
	// such. With a million, every other one is. That costs memory, and changes no outcome.
	tallyCells = 1 << 21
	// tallyProbes is how many cells each inode has.
	tallyProbes = 4
)

// claim is what one record says of an inode.
type claim struct {
	ino, parent uint64
	name        string
	copyIn      realm.Shard // For a directory's place in a copy of the tree, the group that has it.
}

// tally finds the inodes about which records disagree, in fixed room. An entry adds a hash of each
// claim that should match it to its inode's cells, and the record that makes the claim takes that away.
// An inode with an empty cell is therefore sound, but for a chance of about one in 2^62.
type tally struct {
	seed  maphash.Seed
	cells []uint64
}

func newTally() *tally { return &tally{maphash.MakeSeed(), make([]uint64, tallyCells)} }

func (t *tally) cell(ino, probe uint64) *uint64 {
	return &t.cells[maphash.Comparable(t.seed, [2]uint64{ino, probe})%tallyCells]
}

func (t *tally) add(ino, amount uint64) {
	for probe := range uint64(tallyProbes) {
		*t.cell(ino, probe) += amount
	}
}

func (t *tally) expect(c claim) { t.add(c.ino, maphash.Comparable(t.seed, c)) }

func (t *tally) find(c claim) { t.add(c.ino, -maphash.Comparable(t.seed, c)) }

// doubt expects what no record claims.
func (t *tally) doubt(ino uint64) { t.expect(claim{ino: ino, name: "/"}) }

func (t *tally) inDoubt(ino uint64) bool {
	for probe := range uint64(tallyProbes) {
		if *t.cell(ino, probe) == 0 {
			return false
		}
	}
	return true
}

// findDoubts compares each name with its inode, and that of a directory with every copy of the tree.
func (j *Job) findDoubts(ctx context.Context) (*tally, error) {
	t := newTally()
	t.doubt(root)
	t.doubt(foundIno(j.Timeline.Era))
	for ino, dir := range j.Timeline.Dirs {
		t.find(claim{ino, dir.Parent, string(dir.Name), realm.Timeline})
	}
	for shard := range j.shards {
		for _, kind := range []pb.SurveyRequest_Kind{pb.SurveyRequest_ENTRIES, pb.SurveyRequest_INODES, pb.SurveyRequest_TREE} {
			err := j.survey(ctx, shard, kind, func(page *pb.SurveyReply) {
				j.tallyEntries(t, page.Entries)
				tallyInodes(t, page.Inodes)
				for _, link := range page.Tree {
					t.find(claim{link.Dir, link.Parent, string(link.Name), shard})
				}
			})
			if err != nil {
				return nil, err
			}
		}
	}
	return t, nil
}

func (j *Job) tallyEntries(t *tally, entries []*pb.Part_EntryEdit) {
	var dir *pb.TimelineDir
	for i, named := range entries {
		if i == 0 || named.Dir != entries[i-1].Dir {
			dir = j.Timeline.Dir(named.Dir)
		}
		ino, name := named.Entry.Ino, named.Entry.Name
		t.expect(claim{ino: ino, parent: named.Dir, name: string(name)})
		if realm.Ino(ino).IsDir() {
			t.expect(claim{ino, named.Dir, string(name), realm.Timeline})
			for shard := range j.shards {
				t.expect(claim{ino, named.Dir, string(name), shard})
			}
		} else if isNews(reach{named.Dir, realm.Ino(ino).Shard()}, dir) {
			t.doubt(ino)
		}
		// The plan must know which names the directory for nameless inodes cannot have.
		if dir == nil || named.Dir == root && bytes.HasPrefix(name, []byte(FoundPrefix)) {
			t.doubt(ino)
		}
	}
}

// tallyInodes leaves in doubt a file that has any other name than the one in its inode.
func tallyInodes(t *tally, inodes []*pb.Inode) {
	for _, inode := range inodes {
		if len(inode.Parents) == 0 {
			t.doubt(inode.Ino)
		}
		for _, parent := range inode.Parents {
			if parent != 0 {
				t.find(claim{ino: inode.Ino, parent: parent, name: string(inode.Name)})
			}
		}
	}
}

// gather returns the inodes that are in doubt, with all their names. A directory that has
// lost its inode leaves all in it without a name, so those are in doubt too.
func (j *Job) gather(ctx context.Context, t *tally) (*namespace, error) {
	for {
		n, complete := newNamespace(), true
		keep := func(page *pb.SurveyReply) {
			for _, inode := range page.Inodes {
				if t.inDoubt(inode.Ino) {
					n.inodes[inode.Ino] = inode
				}
			}
			for _, named := range page.Entries {
				if t.inDoubt(named.Entry.Ino) {
					n.entries[named.Dir] = append(n.entries[named.Dir], named.Entry)
				} else if named.Dir != root && t.inDoubt(named.Dir) && n.inodes[named.Dir] == nil {
					t.doubt(named.Entry.Ino)
					complete = false
				}
			}
		}
		for shard := range j.shards {
			// A directory's entries are on the shard of its inode, which comes first.
			for _, kind := range []pb.SurveyRequest_Kind{pb.SurveyRequest_INODES, pb.SurveyRequest_ENTRIES} {
				if err := j.survey(ctx, shard, kind, keep); err != nil {
					return nil, err
				}
			}
		}
		if complete {
			return n, nil
		}
	}
}

// addAncestors adds the sound directories above what has been gathered. All groups agree on those, so the timeline's word will do.
func (j *Job) addAncestors(n *namespace, t *tally) {
	for _, ino := range slices.Collect(maps.Keys(n.entries)) {
		for !t.inDoubt(ino) && n.inodes[ino] == nil {
			dir := j.Timeline.Dir(ino)
			if dir == nil {
				break
			}
			n.inodes[ino] = &pb.Inode{Ino: ino, Mode: syscall.S_IFDIR, Name: dir.Name, Parents: []uint64{dir.Parent}}
			n.entries[dir.Parent] = append(n.entries[dir.Parent], &pb.Entry{Name: dir.Name, Ino: ino, Type: syscall.S_IFDIR})
			ino = dir.Parent
		}
	}
	for _, entries := range n.entries { // Of two names, the first is kept.
		slices.SortFunc(entries, byName)
	}
}

func byName(a, b *pb.Entry) int { return bytes.Compare(a.Name, b.Name) }

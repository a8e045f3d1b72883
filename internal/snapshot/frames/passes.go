package frames

import (
	"cmp"
	"maps"
	"math"
	"path"
	"slices"

	"github.com/realmfs/realmfs/client"
)

// present stands for the tree that is being surveyed, which comes after every earlier snapshot.
var present = Snapshot{Snapshot: client.Snapshot{Sequence: math.MaxUint64}}

// pass is all that a survey knows of the sequence with one path, now and in earlier snapshots.
type pass struct {
	path     string
	wanted   *Set   // Today's range. It is nil only for one that has gone.
	now      *take  // It is nil if the pass has gone.
	reported int    // Its place in Report.Sequences, unless it has gone.
	takes    []take // The earlier ones, oldest first.
	sources  []source
}

// source is a pass from which frames have been moved into another.
type source struct {
	*pass
	takes int   // How many of its takes came before the last of those moves.
	shift int64 // What was added to their numbers.
	// renamed means that the one pass has become the other.
	renamed bool
}

// compareWithThePast finds the sequences that are mixed or old, and the passes that have no frames.
func (s *survey) compareWithThePast() error {
	if !s.NamesOnly {
		if err := s.tracePast(s.visited); err != nil {
			return err
		}
	}
	if err := s.compareTakes(); err != nil {
		return err
	}
	s.findEmptyDirs()
	return nil
}

// compareTakes adds to the report what follows from the directories' histories, as they stand.
func (s *survey) compareTakes() (err error) {
	maps.DeleteFunc(s.passes, func(_ string, p *pass) bool { return p.now == nil })
	for _, p := range s.passes {
		p.takes, p.sources = nil, nil
	}
	s.collectTakes()
	s.findSources()
	for _, p := range s.sortedPasses() {
		if p.now == nil {
			continue
		}
		described, earlier := &s.report.Sequences[p.reported], p.lineage()
		if len(described.Old) == 0 {
			described.Old = s.oldFrames(*p.now, earlier)
		}
		if len(described.Rewritten) == 0 && !s.NamesOnly {
			if described.Rewritten, err = s.rewrittenFrames(*p.now, p.wanted, earlier); err != nil {
				return err
			}
		}
	}
	return s.findEmptied()
}

func (s *survey) sortedPasses() []*pass {
	return slices.SortedFunc(maps.Values(s.passes), func(a, b *pass) int { return cmp.Compare(a.path, b.path) })
}

// noteLost lists the subdirectories that a directory has lost, by the rules that each had in the last snapshot that holds it.
func (s *survey) noteLost(parent *directory) (err error) {
	lost := map[string]bool{}
	for i, m := range parent.past {
		if i > 0 && m.listing == parent.past[i-1].listing {
			continue
		}
		for _, sub := range m.subdirs {
			if parent.now == nil || !parent.now.hasSubdir(sub.Name) {
				lost[sub.Name] = true
			}
		}
	}
	for _, name := range slices.Sorted(maps.Keys(lost)) {
		d := &directory{path: path.Join(parent.path, name), earlier: parent.past.having(name)}
		last := d.earlier[len(d.earlier)-1]
		if d.rules, err = s.rulesOf(last, d.path, parent.rules); err != nil || d.rules.leftOut {
			if err = s.excuse(last, d.path, err); err != nil {
				return err
			}
			continue
		}
		if d.past, err = s.historyOf(d.path, d.rules, d.earlier); err != nil {
			return err
		}
		s.dirs[d.path] = d
		if err := s.noteLost(d); err != nil {
			return err
		}
	}
	return nil
}

// collectTakes reads each earlier snapshot by the same rules as the present.
func (s *survey) collectTakes() {
	var joined []rangedSequence
	var previous uint64
	for _, sequence := range slices.Sorted(maps.Keys(s.snapshots)) {
		changed := false
		for _, d := range s.dirs {
			then := d.past.at(sequence)
			if changed = changed || then != d.past.at(previous); then == nil {
				continue
			}
			for _, q := range then.sequences {
				s.noteTake(rangedSequence{q, d.rules.wanted}, s.snapshots[sequence])
			}
		}
		if previous = sequence; changed {
			then := func(d *directory) *listing { return d.past.at(sequence) }
			facts := s.factsOf(then)
			joined = nil
			for _, set := range s.othersByRange(then) {
				sequences, _ := join(slices.DeleteFunc(set.files, func(m *member) bool { return m.kind == aside }), set.wanted, facts)
				for _, q := range sequences {
					joined = append(joined, rangedSequence{q, set.wanted})
				}
			}
		}
		for _, q := range joined {
			s.noteTake(q, s.snapshots[sequence])
		}
	}
}

type rangedSequence struct {
	sequence
	wanted *Set
}

// noteTake is called in the order of the snapshots.
func (s *survey) noteTake(q rangedSequence, snapshot Snapshot) {
	p := s.passes[q.path]
	if p == nil {
		p = &pass{path: q.path, wanted: q.wanted}
		s.passes[q.path] = p
	}
	if n := len(p.takes); n > 0 && &p.takes[n-1].files[0] == &q.files[0] { // The listing is shared.
		p.takes[n-1].until = snapshot
		return
	}
	frames := q.within(cmp.Or(p.wanted, extent([]sequence{q.sequence})))
	p.takes = append(p.takes, take{snapshot: snapshot, until: snapshot, frames: frames, files: q.files})
}

// at returns the take that a snapshot has, which may be empty.
func (p *pass) at(sequence uint64) take {
	if i := slices.IndexFunc(p.takes, func(t take) bool { return t.snapshot.Sequence <= sequence && sequence <= t.until.Sequence }); i >= 0 {
		return p.takes[i]
	}
	return take{}
}

// sighting is the last take of a pass that has some inode.
type sighting struct {
	take   int
	number int64
}

// findSources follows renames by inode. A file that has two names has moved nowhere.
func (s *survey) findSources() {
	seen := map[uint64]map[*pass]sighting{}
	for _, p := range s.passes {
		for i, t := range p.takes {
			for ino, number := range t.inodes() {
				if seen[ino] == nil {
					seen[ino] = map[*pass]sighting{}
				}
				seen[ino][p] = sighting{i, number}
			}
		}
	}
	for _, p := range s.passes {
		if p.now != nil {
			for ino := range p.now.inodes() {
				delete(seen[ino], p)
			}
		}
	}
	for _, q := range s.passes {
		takes := slices.Clone(q.takes)
		if q.now != nil {
			takes = append(takes, take{until: present, frames: q.now.frames, files: q.now.files})
		}
		for _, t := range takes {
			q.sources = append(q.sources, q.sourcesOf(t, seen)...)
		}
		slices.SortFunc(q.sources, func(a, b source) int {
			return cmp.Or(cmp.Compare(a.path, b.path), cmp.Compare(b.takes, a.takes), cmp.Compare(a.shift, b.shift), oneIf(b.renamed)-oneIf(a.renamed))
		})
		q.sources = slices.Compact(q.sources)
	}
}

func (p *pass) sourcesOf(t take, seen map[uint64]map[*pass]sighting) (sources []source) {
	found, inodes := map[source]bool{}, t.inodes()
	for ino, number := range inodes {
		for from, last := range seen[ino] {
			if (from != p || number != last.number) && from.takes[last.take].until.Sequence < t.until.Sequence {
				found[source{pass: from, takes: last.take + 1, shift: number - last.number}] = true
			}
		}
	}
	for from := range found {
		was := from.pass.takes[from.takes-1]
		beside := p.at(was.until.Sequence).inodes()
		all := !slices.ContainsFunc(was.frames, func(m *member) bool { _, moved := inodes[m.Ino]; return !moved })
		shared := slices.ContainsFunc(was.frames, func(m *member) bool { _, linked := beside[m.Ino]; return linked })
		if from.renamed = from.takes == len(from.pass.takes) && (all || len(beside) == 0); all || !shared || from.pass == p {
			sources = append(sources, from)
		}
	}
	return sources
}

// lineage returns the earlier takes of a pass and of those that its frames came from, oldest first, by its own numbers.
func (p *pass) lineage() []take {
	takes, reached := slices.Clone(p.takes), map[source]bool{}
	for queue := slices.Clone(p.sources); len(queue) > 0 && len(reached) < maxSources; queue = queue[1:] {
		from := queue[0]
		if from.renamed = false; reached[from] {
			continue
		}
		reached[from] = true
		for _, t := range from.pass.takes[:from.takes] {
			takes = append(takes, t.shifted(from.shift, p.wanted))
		}
		for _, further := range from.sources {
			if further.pass != p && further.pass.takes[further.takes-1].until.Sequence < from.pass.takes[from.takes-1].until.Sequence {
				further.shift += from.shift
				queue = append(queue, further)
			}
		}
	}
	slices.SortStableFunc(takes, func(a, b take) int { return cmp.Compare(a.snapshot.Sequence, b.snapshot.Sequence) })
	return takes
}

// maxSources bounds the work for a sequence whose frames have been shuffled, so that each has a shift of its own.
const maxSources = 64

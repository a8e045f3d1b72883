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
	wanted   *Set    // Today's range. It is nil only for one that has gone.
	now      *state  // It is nil if the pass has gone.
	reported int     // Its place in Report.Sequences, unless it has gone.
	states   []state // The earlier ones, oldest first.
	sources  []source
}

// source is a pass from which frames have been moved into another.
type source struct {
	*pass
	states int   // How many of its states came before the last of those moves.
	shift  int64 // What was added to their numbers.
	// renamed means that the one pass has become the other.
	renamed bool
}

// compareWithThePast finds the frames that are old or have been written again, and the passes that have no frames.
func (s *survey) compareWithThePast() error {
	if !s.NamesOnly {
		if err := s.tracePast(s.visited); err != nil {
			return err
		}
	}
	if err := s.compareStates(); err != nil {
		return err
	}
	s.findEmptyDirs()
	return nil
}

// compareStates adds to the report what follows from the directories' histories, as they stand.
func (s *survey) compareStates() error {
	maps.DeleteFunc(s.passes, func(_ string, p *pass) bool { return p.now == nil })
	for _, p := range s.passes {
		p.states, p.sources = nil, nil
	}
	s.collectStates()
	s.findSources()
	for _, p := range s.sortedPasses() {
		if p.now == nil {
			continue
		}
		described, earlier := &s.report.Sequences[p.reported], p.lineage()
		described.Old = described.Old.union(s.oldFrames(*p.now, earlier))
		described.Rewritten = described.Rewritten.union(s.writtenAgain(*p.now, earlier))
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

// collectStates reads each earlier snapshot by the same rules as the present.
func (s *survey) collectStates() {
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
				s.noteState(rangedSequence{q, d.rules.wanted}, s.snapshots[sequence])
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
			s.noteState(q, s.snapshots[sequence])
		}
	}
}

type rangedSequence struct {
	sequence
	wanted *Set
}

// noteState is called in the order of the snapshots.
func (s *survey) noteState(q rangedSequence, snapshot Snapshot) {
	p := s.passes[q.path]
	if p == nil {
		p = &pass{path: q.path, wanted: q.wanted}
		s.passes[q.path] = p
	}
	if n := len(p.states); n > 0 && &p.states[n-1].files[0] == &q.files[0] { // The listing is shared.
		p.states[n-1].until = snapshot
		return
	}
	frames := q.within(cmp.Or(p.wanted, extent([]sequence{q.sequence})))
	p.states = append(p.states, state{snapshot: snapshot, until: snapshot, frames: frames, files: q.files})
}

// at returns the state that a snapshot has, which may be empty.
func (p *pass) at(sequence uint64) state {
	if i := slices.IndexFunc(p.states, func(t state) bool { return t.snapshot.Sequence <= sequence && sequence <= t.until.Sequence }); i >= 0 {
		return p.states[i]
	}
	return state{}
}

// sighting is the last state of a pass that has some inode.
type sighting struct {
	state  int
	number int64
}

// findSources follows renames by inode. A file that has two names has moved nowhere.
func (s *survey) findSources() {
	seen := map[uint64]map[*pass]sighting{}
	for _, p := range s.passes {
		for i, t := range p.states {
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
		states := slices.Clone(q.states)
		if q.now != nil {
			states = append(states, state{until: present, frames: q.now.frames, files: q.now.files})
		}
		for _, t := range states {
			q.sources = append(q.sources, q.sourcesOf(t, seen)...)
		}
		slices.SortFunc(q.sources, func(a, b source) int {
			return cmp.Or(cmp.Compare(a.path, b.path), cmp.Compare(b.states, a.states), cmp.Compare(a.shift, b.shift), oneIf(b.renamed)-oneIf(a.renamed))
		})
		q.sources = slices.Compact(q.sources)
	}
}

func (p *pass) sourcesOf(t state, seen map[uint64]map[*pass]sighting) (sources []source) {
	found, inodes := map[source]bool{}, t.inodes()
	for ino, number := range inodes {
		for from, last := range seen[ino] {
			if (from != p || number != last.number) && from.states[last.state].until.Sequence < t.until.Sequence {
				found[source{pass: from, states: last.state + 1, shift: number - last.number}] = true
			}
		}
	}
	for from := range found {
		was := from.pass.states[from.states-1]
		beside := p.at(was.until.Sequence).inodes()
		all := !slices.ContainsFunc(was.frames, func(m *member) bool { _, moved := inodes[m.Ino]; return !moved })
		shared := slices.ContainsFunc(was.frames, func(m *member) bool { _, linked := beside[m.Ino]; return linked })
		if from.renamed = from.states == len(from.pass.states) && (all || len(beside) == 0); all || !shared || from.pass == p {
			sources = append(sources, from)
		}
	}
	return sources
}

// lineage returns the earlier states of a pass and of those that its frames came from, oldest first, by its own numbers.
func (p *pass) lineage() []state {
	states, reached := slices.Clone(p.states), map[source]bool{}
	for queue := slices.Clone(p.sources); len(queue) > 0 && len(reached) < maxSources; queue = queue[1:] {
		from := queue[0]
		if from.renamed = false; reached[from] {
			continue
		}
		reached[from] = true
		for _, t := range from.pass.states[:from.states] {
			states = append(states, t.shifted(from.shift, p.wanted))
		}
		for _, further := range from.sources {
			if further.pass != p && further.pass.states[further.states-1].until.Sequence < from.pass.states[from.states-1].until.Sequence {
				further.shift += from.shift
				queue = append(queue, further)
			}
		}
	}
	slices.SortStableFunc(states, func(a, b state) int { return cmp.Compare(a.snapshot.Sequence, b.snapshot.Sequence) })
	return states
}

// maxSources bounds the work for a sequence whose frames have been shuffled, so that each has a shift of its own.
const maxSources = 64

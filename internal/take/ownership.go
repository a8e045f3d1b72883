package take

import (
	"slices"
	"strings"

	"github.com/realmfs/realmfs/internal/snapshot/frames"
)

// Each declared file belongs to the newest take, not cancelled, that declares its path, however the patterns are spelt.

// path returns that of a frame, from the top of the tree that is judged.
func (p part) path(frame int64) string { return p.take.home + p.Output.path(frame) }

// frameAt undoes path. The frame need not be one of the part's.
func (p part) frameAt(path string) (_ int64, found bool) {
	local, found := strings.CutPrefix(path, p.take.home)
	if !found {
		return 0, false
	}
	return frames.Output(p.Pattern).Frame(local)
}

func (p part) has(path string) bool {
	frame, found := p.frameAt(path)
	if found {
		_, found = slices.BinarySearch(p.frames, frame)
	}
	return found
}

// head and tail are what all the part's paths begin and end with.
func (p part) head() string { return p.take.home + p.Pattern[:strings.IndexByte(p.Pattern, '#')] }
func (p part) tail() string { return p.Pattern[strings.LastIndexByte(p.Pattern, '#')+1:] }

// mayMeet reports false if no frame of one can have the path of any of the other.
func (p part) mayMeet(q part) bool {
	if a, b := p.tail(), q.tail(); !strings.HasSuffix(a, b) && !strings.HasSuffix(b, a) {
		return false
	}
	return strings.HasPrefix(p.head(), q.head()) || strings.HasPrefix(q.head(), p.head())
}

func (p part) isSpeltLike(q part) bool { return p.take.home == q.take.home && p.Pattern == q.Pattern }

// sharesSequenceWith reports whether the pattern of one gives the other's paths, as # does for #### from 1000 on.
func (p part) sharesSequenceWith(q part) bool {
	names := func(a, b part) bool {
		return !slices.ContainsFunc(b.frames, func(frame int64) bool { return a.path(frame) != b.path(frame) })
	}
	return p.isSpeltLike(q) || p.mayMeet(q) && (names(p, q) || names(q, p))
}

// sequences groups some parts.
func sequences(parts []part) (groups [][]part) {
	for _, p := range parts {
		if i := slices.IndexFunc(groups, func(group []part) bool { return slices.ContainsFunc(group, p.sharesSequenceWith) }); i >= 0 {
			groups[i] = append(groups[i], p)
		} else {
			groups = append(groups, []part{p})
		}
	}
	return groups
}

// splitBy returns the frames whose files another take declares too, and the rest.
func (p part) splitBy(other *Take) (shared, rest []int64) {
	rest = p.frames
	for _, o := range other.Outputs {
		if q := (part{other, o, other.frames}); p.isSpeltLike(q) {
			_, rest = split(rest, q.frames)
		} else if p.mayMeet(q) {
			rest = slices.DeleteFunc(slices.Clone(rest), func(frame int64) bool { return q.has(p.path(frame)) })
		}
	}
	if len(rest) < len(p.frames) {
		_, shared = split(p.frames, rest)
	}
	return shared, rest
}

// within returns those of some parts' frames whose paths begin with a prefix.
func within(parts []part, prefix string) (inside []part) {
	for _, p := range parts {
		if head := p.head(); strings.HasPrefix(prefix, head) && prefix != head { // The prefix goes into the numbered names.
			p.frames = slices.DeleteFunc(slices.Clone(p.frames), func(frame int64) bool { return !strings.HasPrefix(p.path(frame), prefix) })
		} else if !strings.HasPrefix(head, prefix) {
			continue
		}
		if len(p.frames) > 0 {
			inside = append(inside, p)
		}
	}
	return inside
}

// own returns the files that the take's own tasks must deliver.
func (t *Take) own() []part { return t.partsOf(t.frames, anyOutput) }

// declares reports whether a path is one of those.
func (t *Take) declares(path string) bool {
	return slices.ContainsFunc(t.Outputs, func(o Output) bool { return part{t, o, t.frames}.has(path) })
}

// root returns the first take of its history.
func (t *Take) root() *Take {
	for t.fixed != nil {
		t = t.fixed
	}
	return t
}

// job is a take that is no fix, with all its fixes, as far as files still belong to them.
type job struct {
	newest *Take
	parts  []part
}

// jobs returns those to which any file belongs, oldest first.
func (all Takes) jobs() (jobs []*job) {
	byRoot := map[*Take]*job{}
	standing := slices.DeleteFunc(slices.Clone(all), func(t *Take) bool { return t.Cancelled })
	for i, t := range standing {
		for _, p := range t.own() {
			for later := standing[i+1:]; len(later) > 0 && len(p.frames) > 0; later = later[1:] {
				_, p.frames = p.splitBy(later[0])
			}
			if len(p.frames) == 0 {
				continue
			}
			j := byRoot[t.root()]
			if j == nil {
				j = &job{}
				byRoot[t.root()], jobs = j, append(jobs, j)
			}
			j.newest, j.parts = t, append(j.parts, p)
		}
	}
	return jobs
}

// shareSequence reports whether any of some files are in a sequence with any of some others.
func shareSequence(some, others []part) bool {
	return slices.ContainsFunc(some, func(p part) bool { return slices.ContainsFunc(others, p.sharesSequenceWith) })
}

// replacedInPartBy returns a take of another job that has some of the files which this one has declared, or nil.
func (j *job) replacedInPartBy(all []*job) *Take {
	for _, other := range all {
		for _, p := range other.parts {
			for _, t := range j.newest.history() {
				if shared, _ := p.splitBy(t); other != j && len(shared) > 0 {
					return p.take
				}
			}
		}
	}
	return nil
}

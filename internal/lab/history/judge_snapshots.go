package history

import (
	"fmt"
	"maps"
	"regexp"
	"slices"
	"strings"
)

// snapshot is what the record says of one snapshot.
type snapshot struct {
	request *Event
	// By final its contents were settled: it had returned, or been read.
	final  Time
	doomed Time     // When somebody first tried to delete it.
	gone   Time     // When somebody had succeeded.
	firsts []*Event // The first reading of each directory.
	spread bool     // It has been read on more than one mount.
}

func (s *snapshot) note(e *Event) {
	if e.Kind == Delete {
		s.doomed = min(s.doomed, e.Start)
	}
	switch {
	case !e.succeeded():
	case e.Kind == Delete:
		s.gone = min(s.gone, e.End)
	case e.Kind == Snapshot, e.Kind == Review:
		s.final = min(s.final, e.End)
	}
}

// mustExist reports whether a snapshot was there for all of a call.
func (j *judge) mustExist(s *snapshot, e *Event) bool {
	return s != nil && s.final.add(j.Skew) < e.Start && e.End.add(j.Skew) < s.doomed
}

// Within reports whether name is dir or lies below it.
func Within(name, dir string) bool {
	return dir == "." || name == dir || strings.HasPrefix(name, dir+"/")
}

func below(entries map[string]Entry, dir string) map[string]Entry {
	out := maps.Clone(entries)
	maps.DeleteFunc(out, func(name string, _ Entry) bool { return name == dir || !Within(name, dir) })
	return out
}

// judgeReview checks P3, and for what has not been read before, P1 and P2.
func (j *judge) judgeReview(e *Event) {
	s := j.snapshots[e.Name]
	if s == nil || !Within(e.Path, s.request.Path) {
		j.violated(Names, e.Start, "%v: nobody asked for this snapshot there", e)
		return
	}
	j.report.Checked[checkedReviews]++
	if len(s.firsts) == 0 {
		j.report.Checked[CheckedSnapshots]++
	} else if !s.spread && s.firsts[0].Mount != e.Mount {
		s.spread = true
		j.report.Checked[checkedElsewhere]++
	}
	known := false
	for _, first := range s.firsts {
		covered := Within(e.Path, first.Path)
		changed := differences(below(e.Entries, first.Path), below(first.Entries, e.Path))
		if len(changed) > 0 {
			j.violated("P3", e.Start, "%v differs from %v:\n%s", e, first, excerpt(changed))
			return
		}
		known = known || covered
	}
	if !known {
		s.firsts = append(s.firsts, e)
		j.judgeTree(e, s)
	}
}

func excerpt(lines []string) string {
	const most = 6
	if len(lines) > most {
		lines = append(lines[:most:most], fmt.Sprintf("and %d more", len(lines)-most))
	}
	return strings.Join(lines, "\n")
}

// process is one run of a mount.
type process struct {
	mount string
	epoch Time
}

// judgeTree finds, for each writer, the prefixes that explain a tree. Then it
// checks that the writers of one mount all stop at one moment.
func (j *judge) judgeTree(e *Event, s *snapshot) {
	owned := j.byOwner(e)
	cuts, story := map[process]spans{}, map[process][]string{}
	for _, w := range j.writers {
		v := view{dir: e.Path, entries: owned[w.name], logsOnly: w.retired <= s.final.add(j.Skew)}
		if v.logsOnly {
			maps.DeleteFunc(v.entries, func(name string, _ Entry) bool { return !isLog(name) })
		}
		lo, hi := w.windowOf(s, j.Skew)
		prefixes := w.matching(v, lo, hi)
		if len(prefixes) == 0 {
			j.explain(e, s, w, v)
			continue
		}
		seen := sighting{s, prefixes[0], prefixes[len(prefixes)-1]}
		w.sightings = append(w.sightings, seen)
		for _, p := range w.processes() {
			moments := w.momentsOn(p, prefixes)
			if earlier, ok := cuts[p]; ok {
				moments = moments.intersect(earlier)
			}
			cuts[p] = moments
			if seen.most < w.last() || w.steps[seen.least].End >= s.request.Start.add(-fenceAfter) {
				line := fmt.Sprintf("it holds %v", w.steps[seen.least])
				if seen.most < w.last() {
					line += fmt.Sprintf(", but not %v", w.steps[seen.most+1])
				}
				story[p] = append(story[p], line)
			}
		}
	}
	for p, moments := range cuts {
		if len(moments) == 0 {
			j.violated("P2", s.request.Start, "%v is no prefix of what %s issued:\n%s", s.request, p.mount, strings.Join(story[p], "\n"))
		}
	}
}

// byOwner sorts a tree's entries by writer, and checks those that have none.
func (j *judge) byOwner(e *Event) map[string]map[string]Entry {
	owned := map[string]map[string]Entry{}
	for name, entry := range e.Entries {
		owner := Owner(name)
		if j.byName[owner] == nil {
			if !slices.Contains(Dirs(), name) {
				j.violated(Names, e.Start, "%v has %s [%s], which nobody made", e, name, entry.Data)
			}
			continue
		}
		if owned[owner] == nil {
			owned[owner] = map[string]Entry{}
		}
		entry.Stamp = 0
		owned[owner][name] = entry
	}
	for _, dir := range Dirs() {
		if _, ok := e.Entries[dir]; !ok && dir != e.Path && Within(dir, e.Path) {
			j.violated(Names, e.Start, "%v lacks the directory %s", e, dir)
		}
	}
	return owned
}

// explain says which promise is broken by a view that no allowed prefix explains.
func (j *judge) explain(e *Event, s *snapshot, w *writer, v view) {
	const reach = 500 // Looking further takes long, and would only change the wording.
	lo, hi := w.windowOf(s, j.Skew)
	early, torn := "P1", "P2"
	if e.Kind == Audit {
		early, torn = "P4", "P4"
	}
	if j.found[breach{rule: early}] > maxPerPromise && j.found[breach{rule: torn}] > maxPerPromise {
		return
	}
	at := s.request.Start
	if found := w.matching(v, max(0, lo-reach), lo); len(found) > 0 {
		k := found[len(found)-1] + 1
		j.violated(early, at, "%v lacks %v, confirmed at %v:\n%s", s.request, w.steps[k], w.confirmed[k],
			excerpt(differences(v.entries, v.expected(w, lo))))
		return
	}
	if found := w.matching(v, hi, min(w.last(), hi+reach)); len(found) > 0 {
		j.breached(breach{rule: "P1", ids: "B2"}, at, "%v holds the later %v", s.request, w.steps[found[0]])
		return
	}
	nearest, closest := lo, differences(v.entries, v.expected(w, lo))
	for k := lo + 1; k <= hi; k++ {
		if lines := differences(v.entries, v.expected(w, k)); len(lines) < len(closest) {
			nearest, closest = k, lines
		}
	}
	j.violated(torn, at, "%v, as found by %v, is no prefix of writer %s. The nearest ends with %v:\n%s",
		s.request, e, w.name, w.steps[nearest], excerpt(closest))
}

// judgeOrder checks that what one snapshot held, later ones hold too, whether
// or not the writer was ever told that it was safe.
func (j *judge) judgeOrder(w *writer) {
	byStart := slices.SortedFunc(slices.Values(w.sightings), func(a, b sighting) int { return int(a.of.request.Start - b.of.request.Start) })
	byFinal := slices.SortedFunc(slices.Values(w.sightings), func(a, b sighting) int { return int(a.of.final - b.of.final) })
	var furthest sighting
	for _, later := range byStart {
		for ; len(byFinal) > 0 && byFinal[0].of.final.add(j.Skew) < later.of.request.Start; byFinal = byFinal[1:] {
			if byFinal[0].least > furthest.least {
				furthest = byFinal[0]
			}
		}
		if later.most < furthest.least {
			j.violated("P4", later.of.request.Start, "%v lacks %v, which the earlier %v held",
				later.of.request, w.steps[later.most+1], furthest.of.request)
			return
		}
	}
}

var remainsName = regexp.MustCompile(`^` + rescuePrefix + `\d+-remains-\d+\.?(.*)$`)

// RemainsOf returns the former name of a snapshot that a forced recovery has found incomplete.
func RemainsOf(name string) (former string, is bool) {
	if match := remainsName.FindStringSubmatch(name); match != nil {
		return match[1], true
	}
	return name, false
}

// mayLeaveRemains reports whether a snapshot was unconfirmed at a forced recovery before a call.
func (j *judge) mayLeaveRemains(s *snapshot, e *Event) bool {
	return j.recoveredBetween(s.request.Start.add(-j.Skew), min(s.final, e.End).add(j.Skew))
}

// judgeList checks that .snap shows the snapshots that exist, and no others.
func (j *judge) judgeList(e *Event) {
	j.report.Checked[checkedListings]++
	listed := map[string]bool{}
	for _, name := range e.Names {
		listed[name] = true
		former, isRemains := RemainsOf(name)
		s := j.snapshots[former]
		if s == nil || !Within(e.Path, s.request.Path) || s.gone.add(j.Skew) < e.Start || isRemains && !j.mayLeaveRemains(s, e) {
			j.violated(Names, e.Start, "%v shows %s, which does not exist there", e, name)
		}
	}
	for name, s := range j.snapshots {
		if j.mustExist(s, e) && Within(e.Path, s.request.Path) && !listed[name] {
			j.violated("P3", e.Start, "%v lacks %v", e, s.request)
		}
	}
}

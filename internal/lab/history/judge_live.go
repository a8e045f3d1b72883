package history

import (
	"path"
	"slices"
)

// judgePeek checks one opening and reading of a live file.
func (j *judge) judgePeek(e *Event) {
	w := j.byName[Owner(e.Path)]
	if w == nil || w.retired <= e.End.add(j.Skew) {
		return
	}
	j.report.Checked[checkedPeeks]++
	lo, hi := w.window(e.Start.add(-j.Skew), e.End.add(j.Skew))
	files := w.model.reachable(e.Path, lo, hi)
	if e.Err != "" {
		if !slices.Contains(files, nil) {
			j.violated(Names, e.Start, "%v: ENOENT, though the name existed from %v to %v", e, w.steps[lo], w.steps[hi])
		}
		return
	}
	var allowed []string
	for _, file := range files {
		if file == nil {
			allowed = append(allowed, "ENOENT")
			continue
		}
		states := file.states.during(lo, hi)
		if pieced(parseRuns(e.Data), states) {
			return
		}
		for _, s := range states {
			allowed = append(allowed, "["+s.Data+"]")
		}
	}
	j.violated(CloseToOpen, e.Start, "%v found [%s]. From %v on, only these were there:\n%s", e, e.Data, w.steps[lo], excerpt(allowed))
}

// pieced reports whether a reader can have got these contents from a file that
// went through these states meanwhile. Reading takes several calls, so each
// cell may come from another state. With only one state, the contents must be just that.
func pieced(got runs, states []state) bool {
	least, most := states[0].runs.size(), 0
	for _, s := range states {
		least, most = min(least, s.runs.size()), max(most, s.runs.size())
	}
	if got.size() < least || got.size() > most {
		return false
	}
	at := 0
	for _, want := range got {
		for at < want.end {
			reach := at
			for _, s := range states {
				i := slices.IndexFunc(s.runs, func(r run) bool { return r.end > at })
				if i >= 0 && s.runs[i].call == want.call {
					reach = max(reach, s.runs[i].end)
				}
			}
			if reach == at {
				return false
			}
			at = min(reach, want.end)
		}
	}
	return true
}

// judgeReaddir checks a listing of a shared directory: it has every name that
// was there throughout, and none that was not there at all.
func (j *judge) judgeReaddir(e *Event) {
	j.report.Checked[checkedListings]++
	for _, w := range j.writers {
		lo, hi := w.window(e.Start.add(-j.Skew), e.End.add(j.Skew))
		dir := w.model.lookup(e.Path, 0)
		if dir == nil || w.retired <= e.End.add(j.Skew) {
			continue
		}
		for name, entry := range dir.entries {
			if Owner(name) != w.name || isLog(name) {
				continue
			}
			held, listed := entry.during(lo, hi), slices.Contains(e.Names, name)
			if !listed && !slices.Contains(held, nil) {
				j.violated(Names, e.Start, "%v lacks %s, which existed from %v to %v", e, name, w.steps[lo], w.steps[hi])
			}
			if listed && !slices.ContainsFunc(held, func(n *node) bool { return n != nil }) {
				j.violated(CloseToOpen, e.Start, "%v shows %s, which did not exist from %v to %v", e, name, w.steps[lo], w.steps[hi])
			}
		}
	}
	for _, dir := range Dirs()[1:] {
		if path.Dir(dir) == e.Path && !slices.Contains(e.Names, path.Base(dir)) {
			j.violated(Names, e.Start, "%v lacks the directory %s", e, dir)
		}
	}
}

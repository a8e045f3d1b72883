package take

import (
	"cmp"
	"context"
	"fmt"
	"maps"
	"path"
	"slices"
)

// All of a task's frames are outdated once another take's file that it has read has been replaced, removed or
// cancelled in the tree that is judged. So are those of each task that has built on them.

// staleness is why a task's frames are outdated. It is zero if they are not.
type staleness struct {
	why string
	// isCertain says that a record shows it, so that the task would only read the same again.
	isCertain bool
}

// compare puts the certain ones first.
func (s staleness) compare(other staleness) int {
	if s.isCertain == other.isCertain {
		return cmp.Compare(s.why, other.why)
	} else if s.isCertain {
		return -1
	}
	return 1
}

// outdated returns why, for each of some tasks whose frames are.
func (t *tree) outdated(ctx context.Context, writers []writer) (map[writer]staleness, error) {
	records, err := t.records(ctx, writers)
	if err != nil {
		return nil, err
	}
	now, err := t.filesRead(records)
	if err != nil {
		return nil, err
	}
	why, unrecorded, builders := map[writer]staleness{}, map[*Take]string{}, map[writer][]writer{}
	for w, r := range records {
		var fault string
		if r != nil {
			fault, err = t.whyOutdated(w, r, now)
			for _, task := range r.BuildsOn {
				builders[writer{w.take, task}] = append(builders[writer{w.take, task}], w)
			}
		} else if known, isKnown := unrecorded[w.take]; isKnown {
			fault = known
		} else {
			fault, err = t.whyMayBeOutdated(ctx, w.take)
			unrecorded[w.take] = fault
		}
		if err != nil {
			return nil, err
		} else if fault != "" {
			why[w] = staleness{fault, r != nil}
		}
	}
	byReason := func(a, b writer) int { return why[a].compare(why[b]) } // So that each look gives the same one.
	for pending := slices.SortedFunc(maps.Keys(why), byReason); len(pending) > 0; pending = pending[1:] {
		for _, builder := range builders[pending[0]] {
			if why[builder].why == "" {
				why[builder], pending = why[pending[0]], append(pending, builder)
			}
		}
	}
	return why, nil
}

// records returns those of some tasks, and of all that these build on. One that is missing is nil.
func (t *tree) records(ctx context.Context, pending []writer) (map[writer]*reads, error) {
	records := map[writer]*reads{}
	for len(pending) > 0 {
		var files []file
		for _, w := range pending {
			records[w], files = nil, append(files, file{path: w.record()}, file{path: w.record() + noReads})
		}
		if err := t.fill(files); err != nil {
			return nil, err
		}
		exists, found := map[string]bool{}, make([]*reads, len(pending))
		for _, f := range files {
			exists[f.path] = f.IsRegular
		}
		err := each(ctx, len(pending), func(i int) (err error) {
			if name := pending[i].record(); exists[name] {
				found[i], err = t.readRecord(name)
			} else if exists[name+noReads] {
				found[i] = &reads{}
			}
			return err
		})
		if err != nil {
			return nil, err
		}
		var next []writer
		for i, w := range pending {
			records[w] = found[i]
			for _, task := range cmp.Or(found[i], &reads{}).BuildsOn {
				if _, known := records[writer{w.take, task}]; !known {
					records[writer{w.take, task}], next = nil, append(next, writer{w.take, task})
				}
			}
		}
		pending = next
	}
	return records, nil
}

// filesRead returns what the tree has at each path that some tasks have read, unless that lies outside it.
func (t *tree) filesRead(records map[writer]*reads) (map[string]file, error) {
	byPath := map[string]file{}
	for w, r := range records {
		for _, read := range cmp.Or(r, &reads{}).Files {
			if at := path.Join(w.take.home, read.Path); t.holds(at) {
				byPath[at] = file{path: at}
			}
		}
	}
	files := slices.Collect(maps.Values(byPath))
	err := t.fill(files)
	for _, f := range files {
		byPath[f.path] = f
	}
	return byPath, err
}

// whyOutdated returns "" if all that a task has read still stands. A file that no take has accepted or declares outdates nothing.
func (t *tree) whyOutdated(w writer, r *reads, now map[string]file) (string, error) {
	for _, read := range r.Files {
		if read.Undelivered {
			return fmt.Sprintf("it has read or missed %s before that was delivered", read.Path), nil
		}
		f, isHeld := now[path.Join(w.take.home, read.Path)]
		isSame := f.version() == read.Version
		if !isHeld || isSame && f.Stamp.Take == 0 && f.Acceptance.Receipt == 0 {
			continue
		}
		declarers, err := t.declarersOf(f.path)
		if err != nil {
			return "", err
		}
		if !isSame && (read.Accepted || slices.ContainsFunc(declarers, func(t *Take) bool { return !t.Cancelled })) {
			return fmt.Sprintf("it has read %s, which has been replaced or removed since", read.Path), nil
		} else if maker := declarers.makerOf(f); isSame && maker != nil && maker.Cancelled {
			return fmt.Sprintf("it has read %s of take %q, which has been cancelled", read.Path, maker.Name), nil
		}
	}
	return "", nil
}

// makerOf returns the take that has accepted a file, or else the one that has written it, or nil.
func (all Takes) makerOf(f file) *Take {
	accepted := func(t *Take) bool {
		f.part = &part{take: t}
		return t.declares(f.path) && f.isAccepted()
	}
	return cmp.Or(all.find(accepted), all.withID(f.Stamp.Take))
}

package take

import (
	"cmp"
	"context"
	"fmt"
	"maps"
	"path"
	"slices"
	"strings"
)

// All of a task's frames are outdated once another take's file that it has read has been replaced, removed or
// cancelled in the tree that is judged. So are those of each task that has read those in turn.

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

// inquiry finds the outdated tasks among some, by way of all that those are made from.
type inquiry struct {
	*tree

	stale    map[writer]staleness
	builders map[writer][]writer // Has each task that has been met, with those that have read its files.
	next     []writer            // Those that have yet to be looked at.
}

// outdated returns why, for each of some tasks whose frames are. It may have others too.
func (t *tree) outdated(ctx context.Context, writers []writer) (map[writer]staleness, error) {
	q := &inquiry{tree: t, stale: map[writer]staleness{}, builders: map[writer][]writer{}, next: writers}
	for _, w := range writers {
		q.builders[w] = nil
	}
	for len(q.next) > 0 {
		if err := q.step(ctx); err != nil {
			return nil, err
		}
	}
	byReason := func(a, b writer) int { return q.stale[a].compare(q.stale[b]) } // So that each look gives the same one.
	for pending := slices.SortedFunc(maps.Keys(q.stale), byReason); len(pending) > 0; pending = pending[1:] {
		for _, builder := range q.builders[pending[0]] {
			if _, isKnown := q.stale[builder]; !isKnown {
				q.stale[builder], pending = q.stale[pending[0]].passedOn(pending[0], builder), append(pending, builder)
			}
		}
	}
	return q.stale, nil
}

func (s staleness) passedOn(from, to writer) staleness {
	s.isCertain = s.isCertain && to.task != 0
	if from.take.root() != to.take.root() {
		s.why = fmt.Sprintf("it has read frames of take %q that are outdated themselves, and must be rendered again first", from.take.Name)
	}
	return s
}

// step looks at the next tasks.
func (q *inquiry) step(ctx context.Context) error {
	writers := q.next
	q.next = nil
	records, err := q.records(ctx, writers)
	if err != nil {
		return err
	}
	now, err := q.filesRead(writers, records)
	if err != nil {
		return err
	}
	for i, w := range writers {
		var fault string
		switch {
		case records[i] != nil:
			fault = q.whyOutdated(w, records[i], now)
		case w.task != 0:
			q.follow(w, writer{take: w.take})
		default: // That stands for all the take's tasks that have no record.
			fault, err = q.whyMayBeOutdated(ctx, w.take)
		}
		if err != nil {
			return err
		} else if fault != "" {
			q.stale[w] = staleness{fault, records[i] != nil}
		}
	}
	return nil
}

// follow notes that a task has read a file of another, unless that has no take.
func (q *inquiry) follow(builder, source writer) {
	known, isMet := q.builders[source]
	if source.take == nil || len(known) > 0 && known[len(known)-1] == builder {
		return
	}
	if q.builders[source] = append(known, builder); !isMet {
		q.next = append(q.next, source)
	}
}

// records returns those of some tasks. One that is missing is nil.
func (t *tree) records(ctx context.Context, writers []writer) ([]*reads, error) {
	names, err := t.findRecords(writers)
	if err != nil {
		return nil, err
	}
	found := make([]*reads, len(writers))
	return found, each(ctx, len(writers), func(i int) (err error) {
		if name := names[writers[i]]; strings.HasSuffix(name, noReads) {
			found[i] = &reads{}
		} else if name != "" {
			found[i], err = t.readRecord(name)
		}
		return err
	})
}

// findRecords returns their paths. It looks in a take's other places only for those that the usual one lacks.
func (t *tree) findRecords(writers []writer) (map[writer]string, error) {
	names, places := map[writer]string{}, map[*Take][]string{}
	for _, w := range writers {
		if places[w.take] == nil {
			places[w.take] = w.take.places()
		}
	}
	for i := 0; ; i++ {
		var files []file
		owners := map[string]writer{}
		for _, w := range writers {
			if names[w] == "" && i < len(places[w.take]) {
				name := w.record(places[w.take][i])
				owners[name], files = w, append(files, file{path: name}, file{path: name + noReads})
			}
		}
		if err := t.fill(files); err != nil || len(files) == 0 {
			return names, err
		}
		for _, f := range files {
			if f.IsRegular {
				names[owners[strings.TrimSuffix(f.path, noReads)]] = f.path
			}
		}
	}
}

// filesRead returns what the tree has at each path that some tasks have read, if that may matter.
func (t *tree) filesRead(writers []writer, records []*reads) (map[string]file, error) {
	byPath := map[string]file{}
	for i, w := range writers {
		for _, read := range cmp.Or(records[i], &reads{}).Files {
			at := path.Join(w.take.home, read.Path)
			if matters, err := t.mayMatter(w, read, at); err != nil {
				return nil, err
			} else if matters {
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

// mayMatter reports whether a file is in the tree, and is declared there or was accepted when it was read.
// If the reader's shot has been moved, the path may lead to nothing that it has to do with.
func (t *tree) mayMatter(w writer, r read, at string) (bool, error) {
	if !t.holds(at) {
		return false, nil
	}
	declarers, err := t.declarersOf(at)
	if err != nil || len(declarers) > 0 || !r.Accepted {
		return len(declarers) > 0, err
	}
	above := nameAbove(w.take.home, r.Path)
	return above == "" || above == r.Above, t.checkOpen(at)
}

// whyOutdated returns "" if all that a task has read still stands, and follows those files to their tasks.
func (q *inquiry) whyOutdated(w writer, r *reads, now map[string]file) string {
	for _, id := range r.BuildsOn {
		q.follow(w, writer{Takes(w.take.history()).withID(id.Take), id.Task})
	}
	for _, read := range r.Files {
		if read.Undelivered {
			return fmt.Sprintf("it has read or missed %s before that was delivered", read.Path)
		}
		f, matters := now[path.Join(w.take.home, read.Path)]
		if !matters {
			continue
		}
		declarers := q.knownDeclarersOf(f.path)
		switch maker := declarers.makerOf(f); {
		case f.version() != read.Version:
			if read.Accepted || slices.ContainsFunc(declarers, func(t *Take) bool { return read.Version != 0 && !t.Cancelled || w.take.couldAwait(t) }) {
				return fmt.Sprintf("it has read %s, which has been replaced or removed since%s", read.Path, w.take.circleWith(declarers))
			}
		case maker != nil && maker.Cancelled:
			return fmt.Sprintf("it has read %s of take %q, which has been cancelled", read.Path, maker.Name)
		case maker != nil:
			f.part = &part{take: maker}
			q.follow(w, writerOf(f))
		}
	}
	return ""
}

// circleWith returns a remark if a take and one of its sources have each other's outputs in their inputs.
func (t *Take) circleWith(sources Takes) string {
	if slices.ContainsFunc(sources, t.isPeerOf) {
		return " (if the two takes only copy each other's frames along, give them inputs without those, or each will outdate the other)"
	}
	return ""
}

// makerOf returns the take that has accepted a file, or else the one that has written it, or nil.
func (all Takes) makerOf(f file) *Take {
	accepted := func(t *Take) bool {
		f.part = &part{take: t}
		return t.declares(f.path) && f.isAccepted()
	}
	return cmp.Or(all.find(accepted), all.withID(f.Stamp.Take))
}

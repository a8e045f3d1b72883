package frames

import (
	"cmp"
	"errors"
	"fmt"
	"slices"
	"strings"
	"syscall"

	"github.com/realmfs/realmfs/client"
)

// history is one directory in each earlier snapshot, oldest first. Neighbours in which
// it is the same share one listing.
type history []moment

type moment struct {
	snapshot Snapshot
	*listing
}

// precedesRollback reports whether a rollback took the snapshot, so that it could be undone.
func (m moment) precedesRollback() bool {
	return strings.HasPrefix(strings.TrimPrefix(m.snapshot.Name, "_"), client.UndoPrefix)
}

// historyOf lists a directory in earlier snapshots. It skips those between two in which the
// directory is the same, so a finished shot costs little however many snapshots hold it.
func (s *survey) historyOf(dir string, r rules, earlier []Snapshot) (history, error) {
	past := make(history, len(earlier))
	for i, snapshot := range earlier {
		past[i].snapshot = snapshot
	}
	return past, s.fill(past, dir, r)
}

// fill gives a listing to each moment that lacks one, by bisection.
func (s *survey) fill(past history, dir string, r rules) (err error) {
	if len(past) == 0 {
		return nil
	}
	first, last := &past[0], &past[len(past)-1]
	for _, end := range []*moment{first, last} {
		if end.listing == nil {
			if end.listing, err = s.listEarlier(end.snapshot, dir, r); err != nil {
				return err
			}
		}
	}
	if first.self.isDir() && first.self == last.self && slices.Equal(first.entries, last.entries) {
		for i := range past {
			past[i].listing = first.listing
		}
	} else if middle := len(past) / 2; len(past) > 2 {
		if err := s.fill(past[:middle+1], dir, r); err != nil {
			return err
		}
		return s.fill(past[middle:], dir, r)
	}
	return nil
}

func (s *survey) listEarlier(snapshot Snapshot, dir string, r rules) (*listing, error) {
	l, err := s.list(snapshot, dir, new(uint64))
	if err != nil {
		return &listing{}, s.excuse(snapshot, err)
	}
	l.classify(dir, r, nil)
	return l, nil
}

// excuse returns nil for a failure that only means that an earlier snapshot gives no evidence:
// it has just been deleted, or the caller may not read it.
func (s *survey) excuse(snapshot Snapshot, err error) error {
	switch {
	case err == nil, errors.Is(err, syscall.ENOENT), errors.Is(err, syscall.ESTALE):
		return nil
	case errors.Is(err, syscall.EACCES):
		if note := fmt.Sprintf("snapshot %q was not compared in full, since you may not read all of it", snapshot.Name); !slices.Contains(s.report.Notes, note) {
			s.report.Notes = append(s.report.Notes, note)
		}
		return nil
	}
	return fmt.Errorf("in the earlier snapshot %q: %w", snapshot.Name, err)
}

// changes returns the first moment of each run in which the directory is the same.
func (h history) changes() history {
	return slices.CompactFunc(slices.Clone(h), func(a, b moment) bool { return a.listing == b.listing })
}

// having returns the snapshots in which the directory has a subdirectory of that name.
func (h history) having(name string) (snapshots []Snapshot) {
	for _, m := range h {
		if m.hasSubdir(name) {
			snapshots = append(snapshots, m.snapshot)
		}
	}
	return snapshots
}

func (l *listing) hasSubdir(name string) bool {
	_, found := slices.BinarySearchFunc(l.subdirs, name, func(e Entry, name string) int { return cmp.Compare(e.Name, name) })
	return found
}

package frames

import (
	"cmp"
	"errors"
	"fmt"
	"path"
	"slices"
	"syscall"
)

// history is one directory in each earlier snapshot, oldest first. Neighbours in which
// it is the same share one listing.
type history []moment

type moment struct {
	snapshot Snapshot
	*listing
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
		return &listing{}, s.excuse(snapshot, dir, err)
	}
	r.isPast = true
	l.classify(dir, r, nil)
	return l, nil
}

// excuse returns nil for a failure that leaves the survey able to go on: an earlier snapshot has just
// been deleted, or lost that part in a recovery, or the caller may not read it. Fewer rights must not give a kinder verdict.
func (s *survey) excuse(snapshot Snapshot, dir string, err error) error {
	switch {
	case err == nil, errors.Is(err, syscall.ENOENT), errors.Is(err, syscall.ESTALE), snapshot.Remains && errors.Is(err, syscall.EIO):
		return nil
	case errors.Is(err, syscall.EACCES):
		if !s.denied[dir] {
			s.denied[dir] = true
			s.noteUnvouched(dir, s.Trust.match(dir), fmt.Sprintf("you may not read it in snapshot %q, so a frame that was written again or a lost pass may not show", snapshot.Name), true)
		}
		return nil
	}
	return fmt.Errorf("in the earlier snapshot %q: %w", snapshot.Name, err)
}

// at returns the directory as it was in a snapshot, or nil.
func (h history) at(sequence uint64) *listing {
	if i, found := slices.BinarySearchFunc(h, sequence, func(m moment, n uint64) int { return cmp.Compare(m.snapshot.Sequence, n) }); found {
		return h[i].listing
	}
	return nil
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

// keptRange returns the range that a snapshot itself keeps for a directory, or nil.
func (s *survey) keptRange(snapshot Snapshot, dir string) (*Set, error) {
	text, err := keptAt(snapshot.Tree.(grafted).find(dir))
	kept, _ := ParseSet(text) // One that is malformed says nothing.
	return kept, s.excuse(snapshot, dir, err)
}

// keptAt is Tree.KeptRange for any directory.
func keptAt(tree Tree, dir string) (string, error) {
	for ; dir != "."; dir = path.Dir(dir) {
		if text, err := tree.Attribute(dir, RangeAttribute); text != "" || err != nil {
			return text, err
		}
	}
	return tree.KeptRange()
}

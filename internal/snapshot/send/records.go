package send

import (
	"errors"
	"maps"
	"slices"
	"syscall"
	"time"

	"github.com/realmfs/realmfs/internal/mount/control"
	"github.com/realmfs/realmfs/internal/realm"
	"github.com/realmfs/realmfs/internal/snapshot/copier"
	"github.com/realmfs/realmfs/internal/snapshot/frames"
)

// A file that has just been closed is listed as unfinished until its shard's next tick.
// So a live directory of the source that has such files is listed again for a while.
const (
	closePatience  = 2 * time.Second
	listAgainAfter = 250 * time.Millisecond
)

var errNoMarks = errors.New("its writer had not closed it, and the destination cannot record that")

// entries has those of a directory by name, and the directory itself under the empty one. It is nil outside realmfs.
type entries map[string]frames.Entry

func listEntries(dir string, mayBeMounted bool) (entries, error) {
	if !mayBeMounted {
		return nil, nil
	}
	page, err := control.Entries(dir)
	if errors.Is(err, control.ErrNotMounted) { // Another file system is mounted within the tree.
		return nil, nil
	} else if err != nil {
		return nil, err
	}
	all := entries{"": page.Dir}
	for _, entry := range page.Entries {
		all[entry.Name] = entry
	}
	return all, nil
}

func (all entries) hasAny(applies func(frames.Entry) bool) bool {
	return slices.ContainsFunc(slices.Collect(maps.Values(all)), applies)
}

// having returns a name's entry, and whether that is a regular file of a size and a time.
func (all entries) having(name string, size uint64, mtime int64) (frames.Entry, bool) {
	entry := all[name]
	return entry, entry.Mode&syscall.S_IFMT == syscall.S_IFREG && entry.Size == size && entry.Mtime == mtime
}

// records is the copier.Records of two directories, of which at least one is in realmfs.
type records struct {
	source, destination string
	intoRealmfs         bool
	// exact is for a snapshot, whose copy has no records but the original's. Any other copy keeps its own, too.
	exact bool

	before           entries         // The source's, before any of its files was read.
	present          entries         // The destination's at that time, unless the copy is exact.
	unfinishedCopies map[string]bool // See IsUnfinishedCopy.
}

// readRecords is the copier.Options.ReadRecords.
func (s *Send) readRecords(source, destination string, made bool) (_ copier.Records, err error) {
	r := &records{source: source, destination: destination, intoRealmfs: s.intoRealmfs, exact: s.snapshot.Sequence != 0}
	isOpen := func(entry frames.Entry) bool { return entry.Writing && !entry.Abandoned }
	r.before, err = listEntries(source, s.fromRealmfs)
	for began := time.Now(); !r.exact && r.before.hasAny(isOpen) && time.Since(began) < closePatience; {
		time.Sleep(listAgainAfter)
		r.before, err = listEntries(source, true)
	}
	if err == nil && !made && !r.exact {
		err = r.findUnfinishedCopies()
	}
	return r, err
}

// findUnfinishedCopies tells two kinds of mark from that of a writer who has died: one that an interrupted run has left, and one that
// a run has carried over. Any other stays while its file does, since a copy of half a frame looks finished if it was made by other means.
func (r *records) findUnfinishedCopies() error {
	present, err := listEntries(r.destination, r.intoRealmfs)
	if r.present = present; !present.hasAny(func(entry frames.Entry) bool { return entry.Abandoned }) {
		return err
	}
	dir, files, err := listFiles(r.destination)
	if err != nil {
		return err
	}
	defer dir.Close()
	marker, wasInterrupted := present[realm.CopyMarker]
	r.unfinishedCopies = map[string]bool{}
	for _, file := range files {
		isOurs := wasInterrupted && present[file.Name].Ctime >= marker.Ctime || file.Stamp.Copied && r.before != nil
		r.unfinishedCopies[file.Name] = file.Abandoned && isOurs && !r.IsUnfinished(file.Name)
	}
	return nil
}

func (r *records) IsUnfinished(name string) bool { return r.before[name].Writing }

func (r *records) IsUnfinishedCopy(name string) bool { return r.unfinishedCopies[name] }

// Keep lists the source again, since a writer may have begun a file before the copy came to it.
func (r *records) Keep(visit copier.Visit) {
	if r.before == nil {
		return
	}
	after, err := r.before, error(nil)
	if !r.exact {
		after, err = listEntries(r.source, true)
	}
	copies, otherErr := listEntries(r.destination, r.intoRealmfs)
	if err = errors.Join(err, otherErr); err != nil {
		visit.Lose("", "records of its files", err)
		return
	}
	k := &keeping{records: r, Visit: visit, after: after, copies: copies, marked: map[string]bool{}}
	if k.keepMarks(); copies != nil {
		k.keepHistories()
		k.keepProvenance()
	}
}

// keeping is one call of Keep.
type keeping struct {
	*records
	copier.Visit
	after, copies entries
	marked        map[string]bool // The copies that this run has left unfinished.
}

// original returns what the source has recorded of some contents, if either listing has those.
func (k *keeping) original(name string, size uint64, mtime int64) (frames.Entry, bool) {
	if entry, found := k.after.having(name, size, mtime); found {
		return entry, true
	}
	return k.before.having(name, size, mtime)
}

// isCopy reports whether a file of the destination stands for its original. A snapshot's changes lead the walk only to some.
func (k *keeping) isCopy(name string) bool {
	outcome, visited := k.Outcomes[name]
	return outcome.Copied || !visited && k.exact
}

// keepMarks calls a copy finished only if its original has been seen to be so, with the same contents.
func (k *keeping) keepMarks() {
	for _, name := range slices.Sorted(maps.Keys(k.Outcomes)) {
		outcome := k.Outcomes[name]
		original, known := k.original(name, uint64(outcome.Size), outcome.Mtime)
		unfinished := k.IsUnfinished(name) || known && original.Writing || !known && outcome.Written
		copied, found := k.copies.having(name, uint64(outcome.Size), outcome.Mtime)
		var err error
		switch {
		case !outcome.Copied:
		case unfinished && k.copies == nil:
			err = errNoMarks
		case !found: // Somebody has replaced it.
		case unfinished && outcome.Written && copied.Abandoned:
			k.marked[name] = true
		case unfinished && !copied.Abandoned && (outcome.Written || k.exact || !copied.Writing), !unfinished && copied.Abandoned && k.exact:
			if err = k.Allow(name); err == nil {
				err = control.SetAbandoned(k.destination, name, copied.Ino, unfinished)
			}
			k.marked[name] = unfinished && err == nil
		}
		if err != nil {
			k.Lose(name, "unfinished", err)
		}
	}
}

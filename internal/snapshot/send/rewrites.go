package send

import (
	"cmp"
	"errors"
	"slices"
	"strings"
	"syscall"
	"unicode"

	"github.com/realmfs/realmfs/client"
	"github.com/realmfs/realmfs/internal/mount/control"
	"github.com/realmfs/realmfs/internal/realm"
	"github.com/realmfs/realmfs/internal/snapshot/frames"
)

// original is a file of the source, with its copy.
type original struct {
	frames.Entry
	copy frames.Entry
}

// KeepHistory carries the counts of each file that may be a frame, and the order in which its sequence was written.
func (mountMarks) KeepHistory(source, destination string) error {
	originals, err := control.Entries(source)
	copies, otherErr := control.Entries(destination)
	if err = errors.Join(err, otherErr); errors.Is(err, control.ErrNotMounted) { // Another file system is mounted within the tree.
		return nil
	} else if err != nil {
		return err
	}
	alike := map[string][]original{} // By their names without digits.
	for _, e := range originals {
		i, found := slices.BinarySearchFunc(copies, e.Name, func(c frames.Entry, name string) int { return cmp.Compare(c.Name, name) })
		if found && e.Mode&syscall.S_IFMT == syscall.S_IFREG && copies[i].Size == e.Size && copies[i].Mtime == e.Mtime && !frames.NeverCounts(e.Name) {
			shape := strings.Join(strings.FieldsFunc(e.Name, unicode.IsDigit), "#")
			alike[shape] = append(alike[shape], original{e, copies[i]})
		}
	}
	for _, files := range alike {
		for _, change := range historiesFor(files) {
			if err := control.SetHistory(destination, change.name, change.History); err != nil {
				return err
			}
		}
	}
	return nil
}

type history struct {
	name string
	client.History
}

// historiesFor returns what is to be set, in order. Each makes its file the one that was written last. That matters only where
// the counts differ, and then all that follow must be set too. No count is lowered, since the copy may itself mix two takes.
func historiesFor(files []original) (changes []history) {
	first := files[0]
	if len(files) == 1 { // Its sequence may have a directory for each frame, and those are copied in any order.
		wanted, raised := first.wanted()
		if wanted.Unordered = true; raised || historyOf(first.Entry) != (client.History{}) && first.copy.WrittenIndex != 0 {
			return []history{{first.Name, wanted}}
		}
		return nil
	}
	oneShard := !slices.ContainsFunc(files, func(f original) bool { return realm.Ino(f.Ino).Shard() != realm.Ino(first.Ino).Shard() })
	slices.SortStableFunc(files, func(a, b original) int {
		if oneShard && a.WrittenIndex != b.WrittenIndex {
			return cmp.Compare(a.WrittenIndex, b.WrittenIndex)
		}
		return cmp.Compare(a.Mtime, b.Mtime)
	})
	entries := make([]frames.Entry, len(files))
	for i, f := range files {
		entries[i] = f.Entry
	}
	for i, count := range frames.TellingRemovals(entries) { // A copy could not tell which say nothing.
		files[i].Removals.Count = count
	}
	ordered := slices.ContainsFunc(files, func(f original) bool {
		return f.Rewrites != files[0].Rewrites || f.Removals.Count != files[0].Removals.Count
	})
	for i, f := range files {
		late := i > 0 && (len(changes) > 0 || f.copy.WrittenIndex <= files[i-1].copy.WrittenIndex)
		if wanted, raised := f.wanted(); raised || ordered && late {
			changes = append(changes, history{f.Name, wanted})
		}
	}
	return changes
}

// wanted returns the original's history if that is the longer, and else the copy's own.
func (f original) wanted() (_ client.History, raised bool) {
	if f.Rewrites+f.Removals.Count > f.copy.Rewrites+f.copy.Removals.Count {
		return historyOf(f.Entry), true
	}
	return historyOf(f.copy), false
}

func historyOf(e frames.Entry) client.History {
	if e.Rewrites+e.Removals.Count == 0 {
		return client.History{}
	}
	return client.History{Rewrites: e.Rewrites, Removals: e.Removals.Count, ReplacedSize: e.ReplacedSize}
}

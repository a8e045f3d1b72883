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
	// exact says that the copy's own counts tell nothing, since it may have been written anew for a patch or a rollback.
	exact bool
}

// KeepHistory carries the counts of each file that may be a frame, and the order in which its sequence was written.
func (mountMarks) KeepHistory(source, destination string, written func(name string) bool, exact bool) error {
	from, err := control.Entries(source)
	to, otherErr := control.Entries(destination)
	if err = errors.Join(err, otherErr); errors.Is(err, control.ErrNotMounted) { // Another file system is mounted within the tree.
		return nil
	} else if err != nil {
		return err
	}
	if from.Dir.Removals.Count > to.Dir.Removals.Count {
		if err := control.SetHistory(destination, "", historyOf(from.Dir)); err != nil {
			return err
		}
	}
	originals, copies := from.Entries, to.Entries
	alike, stale := map[string][]original{}, map[string]bool{} // By shape. A stale one has a file from before this run.
	counts := map[string]int{}
	for _, c := range copies {
		counts[shapeOf(c.Name)]++
		stale[shapeOf(c.Name)] = stale[shapeOf(c.Name)] || !written(c.Name)
	}
	for _, e := range originals {
		i, found := slices.BinarySearchFunc(copies, e.Name, func(c frames.Entry, name string) int { return cmp.Compare(c.Name, name) })
		if found && e.Mode&syscall.S_IFMT == syscall.S_IFREG && copies[i].Size == e.Size && copies[i].Mtime == e.Mtime && !frames.NeverCounts(e.Name) {
			alike[shapeOf(e.Name)] = append(alike[shapeOf(e.Name)], original{e, copies[i], exact})
		}
	}
	for shape, files := range alike {
		if len(files) > 1 && len(files) == counts[shape] {
			for i, f := range files {
				files[i].exact = exact || f.isAmended() && written(f.Name)
			}
		}
		for _, change := range historiesFor(files, !stale[shape]) {
			if err := control.SetHistory(destination, change.name, change.History); err != nil {
				return err
			}
		}
	}
	return nil
}

func (f original) isAmended() bool { return f.Amendments != client.Amendments{} }

func shapeOf(name string) string { return strings.Join(strings.FieldsFunc(name, unicode.IsDigit), "#") }

type history struct {
	name string
	client.History
}

// historiesFor returns what is to be set, in order. Each makes its file the one that was written last. That matters only where
// the counts differ, and then all that follow must be set too. Only an exact count is lowered, since the copy may itself mix two takes.
// It cannot if the whole sequence is new, and then all counts rise alike, until the copies' differ only as their originals' do.
func historiesFor(files []original, allNew bool) (changes []history) {
	first := files[0]
	if len(files) == 1 { // Its sequence may have a directory for each frame, and those are copied in any order.
		first.Amendments.PatchedIndex = 0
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
		return cmp.Compare(a.WrittenAt(), b.WrittenAt())
	})
	entries := make([]frames.Entry, len(files))
	for i, f := range files {
		entries[i] = f.Entry
		files[i].Amendments.PatchedIndex = 0 // It means nothing in the copy's shard.
	}
	for i, count := range frames.TellingRemovals(entries) { // A copy could not tell which say nothing.
		files[i].Removals.Count = count
	}
	fewest := slices.MinFunc(entries, func(a, b frames.Entry) int { return cmp.Compare(a.Amendments.Patches, b.Amendments.Patches) })
	for i, late := range frames.PatchedLast(entries) { // Nor which patches.
		if !late {
			files[i].Amendments.Patches = fewest.Amendments.Patches
		}
	}
	if allNew && !first.exact {
		var ahead uint32
		for _, f := range files {
			ahead = max(ahead, total(f.copy)-min(total(f.copy), total(f.Entry)))
		}
		for i := range files {
			files[i].Rewrites += ahead
		}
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
	if f.exact && historyOf(f.Entry) != historyOf(f.copy) || total(f.Entry) > total(f.copy) ||
		total(f.Entry) == total(f.copy) && (f.Amendments != f.copy.Amendments || total(f.Entry) > 0 && f.Removals.Previous != f.copy.Removals.Previous) {
		return historyOf(f.Entry), true
	}
	return historyOf(f.copy), false
}

func total(e frames.Entry) uint32 { return e.Rewrites + e.Removals.Count }

func historyOf(e frames.Entry) client.History {
	if total(e) == 0 {
		return client.History{Amendments: e.Amendments}
	}
	return client.History{
		Rewrites: e.Rewrites, Removals: e.Removals.Count, ReplacedSize: e.ReplacedSize, EarlierSize: e.Removals.EarlierSize,
		RemovedTime: e.Removals.Time, Previous: e.Removals.Previous, Amendments: e.Amendments,
	}
}

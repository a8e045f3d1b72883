package frames

import "github.com/realmfs/realmfs/internal/snapshot/compare"

// Line is a run of changes of one kind.
type Line struct {
	Kind compare.Kind
	Run
}

// FoldChanges returns a diff's lines, kind by kind, and how many changes there are of
// each kind. A directory ends in a slash. Renames are not folded, and rename words them.
func FoldChanges(changes []compare.Change, rename func(from, to string) string) (lines []Line, totals map[compare.Kind]int) {
	var renames []Line
	paths, totals := map[compare.Kind][]string{}, map[compare.Kind]int{}
	for _, change := range changes {
		if totals[change.Kind]++; change.Dir {
			change.Path, change.From = change.Path+"/", change.From+"/"
		}
		if change.Kind == compare.Renamed {
			renames = append(renames, Line{change.Kind, Run{rename(change.From, change.Path), 1}})
		} else {
			paths[change.Kind] = append(paths[change.Kind], change.Path)
		}
	}
	for _, kind := range []compare.Kind{compare.Added, compare.Changed, compare.Removed} {
		for _, run := range Fold(paths[kind]) {
			lines = append(lines, Line{kind, run})
		}
	}
	return append(lines, renames...), totals
}

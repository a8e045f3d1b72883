package frames

import (
	"math/rand/v2"
	"path"
	"slices"
	"testing"
)

func TestGroupsHoldEachFileOnceWhateverItsName(t *testing.T) {
	pieces := []string{"a", "v", "V", ".", "_", "-", "0", "00", "1", "2", "10", "999999999", ".png", ".EXR", ".vdb", ".tmp", "_v1", "\n", "\xff", "٣"}
	random := rand.New(rand.NewPCG(1, 2))
	word := func() (w string) {
		for range random.IntN(4) {
			w += pieces[random.IntN(len(pieces))]
		}
		return w
	}
	for range 3000 {
		dir, stems, ends := []string{"", "v", "d1/"}[random.IntN(3)], []string{word(), word()}, []string{word(), word(), ".png"}
		var paths, found []string
		for range 12 {
			paths = append(paths, dir+"x"+stems[random.IntN(2)]+word()+ends[random.IntN(3)])
		}
		slices.Sort(paths)
		paths = slices.Compact(paths)
		var files []*member
		for _, p := range paths {
			files = append(files, newMember(path.Dir(p), Entry{Name: path.Base(p)}, false))
		}
		groups, others := group(path.Dir(dir), files, []*Set{nil, {runs: Ranges{{1, 2}}}}[random.IntN(2)])
		for _, q := range groups {
			others = append(others, q.files...)
		}
		for _, m := range others {
			found = append(found, m.path)
		}
		if slices.Sort(found); !slices.Equal(found, paths) {
			t.Fatalf("%q became %q", paths, found)
		}
		for _, q := range groups {
			sequence := q.files
			for i := 1; i < len(sequence); i++ {
				if sequence[i-1].number >= sequence[i].number {
					t.Fatalf("%q comes before %q", sequence[i-1].path, sequence[i].path)
				}
			}
		}
	}
}

package mend

import (
	"fmt"
	"slices"
	"testing"

	"github.com/realmfs/realmfs/internal/realm"
	"github.com/realmfs/realmfs/internal/wire/pb"
)

func TestWhatBecomesOfNamesThatDisagree(t *testing.T) {
	a, b, file := uint64(realm.DirIno(1, 2)), uint64(realm.DirIno(2, 3)), uint64(realm.FileIno(3, 1))
	const era = 100
	called := map[uint64]string{uint64(realm.DirIno(1, era)): "found", 0: "nothing", root: "root", a: "a", b: "b", file: "file"}
	type link struct{ dir, ino uint64 }
	for name, test := range map[string]struct {
		names   []link
		parents map[uint64][]uint64
		want    []string
	}{
		"all agree": {
			[]link{{root, a}, {a, file}, {a, file}}, map[uint64][]uint64{a: {root}, file: {a, a, 0}}, nil,
		},
		"an inode is lost": {
			[]link{{root, a}}, nil, []string{"root drops its name for a"},
		},
		"a directory has two names": {
			[]link{{root, a}, {root, b}, {a, b}},
			map[uint64][]uint64{a: {root}, b: {a}},
			[]string{"b leaves nothing for root", "b leaves a for nothing", "a drops its name for b"},
		},
		"two directories are in each other": {
			[]link{{a, b}, {b, a}},
			map[uint64][]uint64{a: {b}, b: {a}},
			[]string{"root names found", "found names a", "a leaves nothing for found", "a leaves b for nothing", "b drops its name for a"},
		},
		"a file's only name is lost": {
			[]link{{root, a}},
			map[uint64][]uint64{a: {root}, file: {a}},
			[]string{"root names found", "found names file", "file leaves nothing for found", "file leaves a for nothing"},
		},
		"a file keeps a name on its own shard": {
			nil, map[uint64][]uint64{file: {0, a}}, []string{"file leaves a for nothing"},
		},
		"a copy was never linked": {
			nil, map[uint64][]uint64{file: nil}, []string{"file leaves nothing for nothing"},
		},
	} {
		found := newNamespace()
		for i, l := range test.names {
			found.entries[l.dir] = append(found.entries[l.dir], &pb.Entry{Name: fmt.Append(nil, i), Ino: l.ino})
		}
		for ino, parents := range test.parents {
			found.inodes[ino] = &pb.Inode{Ino: ino, Parents: parents}
		}
		var got []string
		for _, batch := range found.plan(era).edits {
			for _, part := range batch.Shard.Parts {
				switch {
				case len(part.Links) > 0:
					l := part.Links[0]
					got = append(got, called[l.Ino]+" leaves "+called[l.From]+" for "+called[l.To])
				case part.Entries[0].Was != 0:
					got = append(got, called[part.Entries[0].Dir]+" drops its name for "+called[part.Entries[0].Was])
				default:
					got = append(got, called[part.Entries[0].Dir]+" names "+called[part.Entries[0].Entry.Ino])
				}
			}
		}
		if !slices.Equal(got, test.want) {
			t.Errorf("%s: the plan is %q, not %q", name, got, test.want)
		}
	}
}

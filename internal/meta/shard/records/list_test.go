package records

import (
	"fmt"
	"maps"
	"math/rand/v2"
	"slices"
	"syscall"
	"testing"

	"github.com/realmfs/realmfs/internal/realm"
	"github.com/realmfs/realmfs/internal/wire/pb"
)

// Most names are of other times, and many are prefixes of others. They go on changing while they are read.
func TestListsAndChangesShowJustWhatEachSnapshotSaw(t *testing.T) {
	records, state := newRecords(t)
	w, random := records.Write(state, 1), rand.New(rand.NewPCG(1, 2))
	live, saw := map[string]uint64{}, map[realm.Position]map[string]uint64{}
	change := func(count, percentMade int) {
		for range count {
			entry := &pb.Entry{Name: fmt.Append(nil, random.IntN(5000))}
			if delete(live, string(entry.Name)); random.IntN(100) < percentMade {
				entry.Ino, entry.Type = 1+random.Uint64N(1<<40), syscall.S_IFREG
				live[string(entry.Name)] = entry.Ino
			}
			w.SetEntry(realm.Root, entry)
		}
	}
	for _, percentMade := range []int{0, 1, 100, 0, 0, 50, 0} {
		change(12_000, percentMade)
		w.Now++
		w.CreateSnapshot(&pb.Snapshot{Dir: uint64(realm.Root), Sequence: uint64(w.Now), Name: fmt.Append(nil, w.Now)})
		saw[w.Now] = maps.Clone(live)
	}
	for _, at := range slices.Sorted(maps.Keys(saw)) {
		var listed []string
		for page, after := (&pb.ListReply{More: true}), []byte(nil); page.More; {
			page = &pb.ListReply{}
			for resume := w.List(realm.Root, after, at, 100, page); resume != nil; resume = w.List(realm.Root, resume, at, 100, page) {
				change(50, 50)
			}
			for _, entry := range page.Entries {
				if listed, after = append(listed, string(entry.Name)), entry.Name; saw[at][string(entry.Name)] != entry.Ino {
					t.Fatalf("snapshot %d lists %v", at, entry)
				}
			}
		}
		if !slices.Equal(listed, slices.Sorted(maps.Keys(saw[at]))) {
			t.Errorf("snapshot %d lists %d names of %d", at, len(listed), len(saw[at]))
		}
		if !maps.Equal(withChanges(w.Reader, saw[at], at), live) {
			t.Errorf("the changes since snapshot %d do not lead to the live directory", at)
		}
	}
}

func withChanges(r Reader, then map[string]uint64, from realm.Position) map[string]uint64 {
	now := maps.Clone(then)
	for pairs, resume := r.ChangedEntries(realm.Root, from, realm.Live, nil); ; pairs, resume = r.ChangedEntries(realm.Root, from, realm.Live, resume) {
		for _, pair := range pairs {
			if delete(now, string(pair.Was.GetName())); pair.Now != nil {
				now[string(pair.Now.Name)] = pair.Now.Ino
			}
		}
		if resume == nil {
			return now
		}
	}
}

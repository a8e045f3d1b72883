package shard

import (
	"fmt"
	"slices"
	"testing"

	"github.com/realmfs/realmfs/internal/lab/known"
	"github.com/realmfs/realmfs/internal/meta/kv"
	"github.com/realmfs/realmfs/internal/realm"
	"github.com/realmfs/realmfs/internal/wire"
	"github.com/realmfs/realmfs/internal/wire/pb"
)

func TestAStepOfFilesWithManyLinksStaysWithinItsWeight(t *testing.T) {
	known.Bug(t, "step-of-much-linked-files-is-heavy", func(t *testing.T) {
		w, all := newWorld(t), &pb.Changes{}
		for i := range wire.SureStepFiles {
			one, _ := w.writing(fmt.Sprint("/", i))
			all.Files = append(all.Files, one.GetChanges().Files...)
		}
		// The links are only in the inodes, and in a state that is not kept. Making 8 million would take hours.
		m, state := w.shards[realm.Root.Shard()], kv.NewState(w.db)
		writer := m.records.Write(state, realm.Position(m.totals.Position))
		for _, change := range all.Files {
			file := writer.Edit(realm.Ino(change.Ino))
			file.Parents = slices.Repeat(file.Parents, 32000)
			writer.Put(file)
		}
		weight := len(all.Files) * wire.InodeWeight(writer.Inode(realm.Ino(all.Files[0].Ino), realm.Live))
		if m.newScale(state).addChanges(all) && weight > wire.MaxStepWeight {
			t.Errorf("one command gets a step of %d MiB, where the bound is %d", weight>>20, wire.MaxStepWeight>>20)
		}
	})
}

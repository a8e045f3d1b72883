package engine

import (
	"errors"
	"math"
	"testing"
	"testing/synctest"
	"time"

	"github.com/cockroachdb/pebble/v2/vfs"

	"github.com/realmfs/realmfs/internal/realm"
)

func (r *rig) wantBytes(stored, trash int64) {
	r.t.Helper()
	if stats := r.Stats(); stats.StoredBytes != stored || stats.TrashBytes != trash {
		r.t.Fatalf("%d bytes are stored and %d in the trash; want %d and %d", stats.StoredBytes, stats.TrashBytes, stored, trash)
	}
}

func (r *rig) wantTrimmed(expire bool, want int) {
	r.t.Helper()
	count, err := r.TrimTrash(expire)
	if must(r.t, err); count != want {
		r.t.Fatalf("%d versions left the trash; want %d", count, want)
	}
}

func TestTheTrashCountsAsNoCopyUntilItIsRestored(t *testing.T) {
	r := newRig(t, vfs.NewCrashableMem(), "/", 0)
	base := r.create(4 * blockSize)
	patch := r.write(base, 4*blockSize, 4*blockSize, Range{0, blockSize})
	must(t, r.Trash([]ID{patch}))
	r.wantBytes(4*blockSize, blockSize)
	if r.HasOnlyTrash(1) {
		t.Fatal("the base counts as trash")
	}
	r.drop(base)
	r.wantBytes(0, 4*blockSize)
	before := r.HasOnlyTrash(1)
	r.close()
	r.open()
	if !before || !r.HasOnlyTrash(1) {
		t.Fatal("the group seems to have more than trash")
	}
	r.wantBytes(0, 4*blockSize)
	sound, _ := r.Sound(patch)
	if held, _ := r.List(ID{}, LastOf(1), math.MaxInt); sound || len(held) > 0 || r.Stats().Versions != 0 || r.GroupSizes()[1] >= blockSize {
		t.Fatal("the trash counts as held")
	}

	_, err := r.Restore([]ID{base, patch})
	if must(t, err); r.HasOnlyTrash(1) {
		t.Fatal("what was restored counts as trash")
	}
	r.crash()
	r.wantBytes(4*blockSize, 0)
	r.check()
}

func TestARepeatedWriteLeavesTheTrashForGood(t *testing.T) {
	r := newRig(t, vfs.NewCrashableMem(), "/", 0)
	w, _ := r.prepare(ID{}, 0, 100, Range{0, 100})
	must(t, errors.Join(r.Write(w), r.Trash([]ID{w.ID}), r.checkpoint(t.Context()), r.Write(w)))
	r.crash()
	r.wantBytes(100, 0)
}

func TestTheTrashLastsAWeekThroughCompactionAndARebuild(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		r := newRig(t, vfs.NewCrashableMem(), "/", 0)
		garbage, kept := r.create(realm.ObjectSize), []ID{r.create(100)}
		must(t, r.Trash(kept))
		r.drop(garbage)
		r.idle(time.Minute)
		r.close()
		must(t, r.config.FS.RemoveAll("/"+indexDir))
		r.open()
		must(t, r.Trash(kept)) // As a store does, when it has asked the shard again.
		r.wantBytes(0, 100)

		r.close()
		time.Sleep(TrashFor - time.Minute)
		r.open()
		r.wantTrimmed(true, 0)
		r.check()
		time.Sleep(time.Minute)
		r.wantTrimmed(false, 0)
		r.wantTrimmed(true, 1)
		r.wantBytes(0, 0)
	})
}

func TestTheTrashGoesLongBeforeTheDiskIsFull(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		fill := func(trash int) (count int) {
			r := newRig(t, vfs.NewCrashableMem(), "/", 64<<20)
			for range trash {
				must(t, r.Trash([]ID{r.create(realm.ObjectSize)}))
			}
			for r.wantTrimmed(true, 0); !r.Full(); count++ {
				r.create(realm.ObjectSize)
				_, err := r.TrimTrash(true)
				must(t, err)
				r.idle(time.Second)
			}
			return count
		}
		if with, without := fill(15), fill(0); with != without {
			t.Errorf("a store takes %d objects, and %d if it has trash", without, with)
		}
	})
}

package engine

import (
	"errors"
	"syscall"
	"testing"
	"testing/synctest"
	"time"

	"github.com/cockroachdb/pebble/v2/vfs"

	"github.com/realmfs/realmfs/internal/wire"
)

// repairDuringASideCompaction leaves a record in segment 2 that names the first blob of segment 3.
func (r *rig) repairDuringASideCompaction(size uint32) ID {
	r.create(100)
	id := r.create(size)
	r.write(id, size, size, Range{5, 5}) // It keeps the first copy's blob in use.
	must(r.t, r.append(&appending{}))
	blobs, err := r.blobsOf(1)
	must(r.t, err)
	aside := &appender{aside: true}
	defer aside.recent.release()
	defer r.seal(aside)
	for i, blob := range blobs {
		if i == 1 {
			l, err := get(r.Engine, r.db, versionKey(id), decodeLayout)
			must(r.t, err)
			_, err = r.noteDamage(map[ID][]extent{id: l.extents})
			must(r.t, err)
			data := r.model[id]
			must(r.t, r.Write(&Write{ID: id, Length: size, Ranges: []Range{{0, size}}, Data: data, Sums: wire.Checksums(data), Repair: true}))
		}
		move, err := r.planMove(blob, &source{Engine: r.Engine, id: 1})
		must(r.t, err)
		must(r.t, r.commit(aside, []*appending{move}, move.size()))
	}
	return id
}

func TestARebuildGivesOutNoBlobIdThatARecordNames(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		const size = 5000
		r := newRig(t, vfs.NewMem(), "", 16<<20)
		dropped := r.repairDuringASideCompaction(size)
		r.drop(dropped)
		r.idle(10 * time.Second)
		if paths, _ := r.files(segmentsDir); len(paths) != 1 || r.segments[2] == nil {
			t.Fatalf("only the side segment should be left, but there are %v", paths)
		}
		r.loseIndex()
		r.close() // The index must remember the number too.
		r.open()
		r.create(size)
		r.loseIndex()
		if _, err := r.Read(dropped, Range{0, size}); !errors.Is(err, ErrAbsent) {
			t.Fatalf("a version whose bytes are gone was read, with another's: %v", err)
		}
		r.checkWhole()
	})
}

func TestARebuildGivesOutNoBlobIdThatAnUnreadRecordNames(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		const size = 5000
		disk, failing := failingReads(syscall.EIO)
		r := newRig(t, disk, "", 16<<20)
		dropped := r.repairDuringASideCompaction(size)
		r.drop(dropped)
		r.idle(10 * time.Second)
		failing.Store(true)
		r.loseIndex()
		failing.Store(false)
		r.create(size)
		r.loseIndex()
		if _, err := r.Read(dropped, Range{0, size}); !errors.Is(err, ErrAbsent) {
			t.Fatalf("a version whose bytes are gone was read, with another's: %v", err)
		}
		r.checkWhole()
	})
}

func TestARebuildJoinsNoRecordToABlobIdThatAnEarlyReleaseRepeated(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		const size = 5000
		r := newRig(t, vfs.NewMem(), "", 16<<20)
		dropped := r.repairDuringASideCompaction(size)
		r.drop(dropped)
		r.idle(10 * time.Second)
		r.loseIndex()
		must(t, r.update(func(*change) { r.head.next = placeAt(2, r.segments[2].end) })) // Where that release's rebuild left it.
		r.close()
		r.open()
		r.create(size)
		r.loseIndex()
		if _, err := r.Read(dropped, Range{0, size}); !errors.Is(err, ErrAbsent) {
			t.Fatalf("a version whose bytes are gone was read, with another's: %v", err)
		}
		r.checkWhole()
	})
}

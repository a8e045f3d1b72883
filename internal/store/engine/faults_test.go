package engine

import (
	"errors"
	"io"
	"maps"
	"strings"
	"sync"
	"sync/atomic"
	"syscall"
	"testing"
	"testing/synctest"
	"time"

	"github.com/cockroachdb/pebble/v2/vfs"
	"github.com/cockroachdb/pebble/v2/vfs/errorfs"

	"github.com/realmfs/realmfs/internal/process/durable"
	"github.com/realmfs/realmfs/internal/realm"
)

// injecting shows each change to the disk to a function, which may fail it.
func injecting(fs vfs.FS, inject func(kind, path string) error) vfs.FS {
	return errorfs.Wrap(fs, errorfs.InjectorFunc(func(op errorfs.Op) error {
		verb := map[errorfs.OpKind]string{
			errorfs.OpCreate: "write", errorfs.OpFileWrite: "write", errorfs.OpFilePreallocate: "write",
			errorfs.OpFileSync: "sync", errorfs.OpFileSyncData: "sync", errorfs.OpRemove: "remove", errorfs.OpFileReadAt: "read",
		}[op.Kind]
		if strings.HasSuffix(op.Path, ".seg") {
			return inject(verb+" segment", op.Path)
		}
		return inject(verb, op.Path)
	}))
}

func (r *rig) rewrite(path string, edit func([]byte) []byte) {
	file, err := r.config.FS.Open(path)
	must(r.t, err)
	data, err := io.ReadAll(file)
	must(r.t, errors.Join(err, file.Close()))
	file, err = r.config.FS.Create(path, vfs.WriteCategoryUnspecified)
	must(r.t, err)
	_, err = file.Write(edit(data))
	must(r.t, errors.Join(err, file.Close()))
}

func (r *rig) flip(path string, offset int) {
	r.rewrite(path, func(data []byte) []byte {
		if len(data) > 0 {
			data[offset%len(data)] ^= 0x10
		}
		return data
	})
}

func (r *rig) wantSound(id ID, want bool) {
	r.t.Helper()
	if sound, err := r.Sound(id); sound != want || err != nil {
		r.t.Fatalf("Sound(%v) = %v, %v", id, sound, err)
	}
}

// The power goes at each change to the disk in turn, during writes, checkpoints,
// compaction and removal.
func TestPowerCutAtEveryStep(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		type cut struct {
			disk  vfs.FS
			model map[ID][]byte
		}
		disk := vfs.NewCrashableMem()
		var r *rig
		var recording atomic.Bool
		cuts := make(chan cut, 1000)
		r = newRig(t, injecting(disk, func(kind, _ string) error {
			if recording.Load() && (kind == "sync segment" || kind == "remove segment" || kind == "write segment") {
				must(t, durable.SyncDir(disk, segmentsDir)) // Removals may reach the disk unasked.
				for _, percent := range []int{0, 60} {
					c := cut{disk.CrashClone(vfs.CrashCloneCfg{UnsyncedDataPercent: percent, RNG: r.random}), map[ID][]byte{}}
					for id, data := range r.model {
						c.model[id] = data
					}
					cuts <- c
				}
			}
			return nil
		}), "", 16<<20)
		recording.Store(true)
		for range 2 {
			for range 4 {
				base := r.create(150 << 10)
				r.write(base, 70<<10, 80<<10, Range{75 << 10, 100})
				r.drop(base, r.create(100<<10))
			}
			r.idle(8 * time.Second)
			r.create(1)
		}
		recording.Store(false)
		close(cuts)
		if r.segments[1] != nil {
			t.Fatal("the first segment was never compacted")
		}
		for c := range cuts {
			after := newRig(t, c.disk, "", 16<<20)
			after.model, after.count = c.model, 1000
			after.create(10)
			after.check()
			after.close()
		}
	})
}

func TestFailedSyncIsNeverRetried(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		var failing atomic.Bool
		r := newRig(t, injecting(vfs.NewMem(), func(kind, _ string) error {
			if kind == "sync segment" && failing.CompareAndSwap(true, false) {
				return syscall.ENOSPC
			}
			return nil
		}), "", 0)
		r.create(10)
		failing.Store(true)
		w, _ := r.prepare(ID{}, 0, 10, Range{0, 10})
		for range 2 {
			if err := r.Write(w); err == nil || errors.Is(err, ErrNoSpace) {
				t.Fatalf("a write after a failed sync gave %v", err)
			}
		}
		r.wantSound(w.ID, false)
		if err := r.Run(t.Context()); !errors.Is(err, syscall.ENOSPC) {
			t.Fatalf("Run returned %v", err)
		}
	})
}

// A killed process leaves records that the kernel has and the disk has not.
func TestReplayedRecordsAreMadeDurable(t *testing.T) {
	disk := vfs.NewCrashableMem()
	r := newRig(t, injecting(disk, func(kind, _ string) error {
		if kind == "sync segment" {
			return errorfs.ErrInjected
		}
		return nil
	}), "", 0)
	w, want := r.prepare(ID{}, 0, 9000, Range{0, 9000})
	r.Write(w)
	r.close()
	r.config.FS = disk
	r.open()
	r.wantSound(w.ID, true)
	r.model[w.ID] = want
	r.config.FS = disk.CrashClone(vfs.CrashCloneCfg{})
	r.close()
	r.open()
	r.check()
}

func TestDamageIsReportedAndCanBeReplaced(t *testing.T) {
	r := newRig(t, vfs.NewMem(), "", 0)
	w, want := r.prepare(ID{}, 0, 3*blockSize, Range{0, 3 * blockSize})
	r.Write(w)
	r.model[w.ID] = want
	r.close()
	paths, _ := r.files(segmentsDir)
	r.flip(paths[0], blockSize+1000)
	r.open()
	if err := r.checkRange(w.ID, Range{blockSize - 1, 2}); !errors.Is(err, ErrDamaged) {
		t.Fatalf("got %v", err)
	}
	r.wantSound(w.ID, false)
	must(t, r.checkRange(w.ID, Range{2 * blockSize, blockSize}))
	if _, err := r.try(w.ID, 100, 100); !errors.Is(err, ErrAbsent) {
		t.Fatalf("a write on a damaged base gave %v", err)
	}
	err := r.Write(w)
	must(t, err)
	r.wantSound(w.ID, true)
	r.wantStored(3 * blockSize)
	r.check()
}

func TestALateReadOfADamagedCopyDoesNotCondemnItsReplacement(t *testing.T) {
	var meanwhile atomic.Pointer[func()]
	r := newRig(t, injecting(vfs.NewMem(), func(kind, _ string) error {
		if kind != "read segment" {
			return nil
		}
		if do := meanwhile.Swap(nil); do != nil {
			(*do)()
		}
		return nil
	}), "", 0)
	w, _ := r.prepare(ID{}, 0, 5000, Range{0, 5000})
	must(t, r.Write(w))
	r.flip(r.segmentPath(1), 1000)
	replace := func() { must(t, r.Write(w)) }
	meanwhile.Store(&replace)
	if _, err := r.Verify(w.ID, &Pass{}); !errors.Is(err, ErrDamaged) {
		t.Fatalf("the read of the old copy gave %v", err)
	}
	r.wantSound(w.ID, true)
}

func TestRepeatedWriteLooksAtTheBytes(t *testing.T) {
	r := newRig(t, vfs.NewMem(), "", 0)
	w, want := r.prepare(ID{}, 0, 5000, Range{0, 5000})
	r.model[w.ID] = want
	r.Write(w)
	r.Write(w)
	if written := r.Stats().WrittenBytes; written > 20<<10 {
		t.Errorf("wrote %d bytes", written)
	}
	r.close()
	paths, size := r.files(segmentsDir)
	if size != 2*pageSize {
		t.Errorf("a sound version was written again: %d bytes", size)
	}
	r.flip(paths[0], 1000)
	r.open()
	err := r.Write(w)
	must(t, err)
	r.check()
}

func TestPassingReadErrorIsNotDamage(t *testing.T) {
	var failing atomic.Bool
	r := newRig(t, injecting(vfs.NewMem(), func(kind, _ string) error {
		if kind == "read segment" && failing.Load() {
			return syscall.ENOMEM
		}
		return nil
	}), "", 0)
	id := r.create(10)
	failing.Store(true)
	if _, err := r.Verify(id, &Pass{}); !errors.Is(err, syscall.ENOMEM) {
		t.Fatalf("got %v", err)
	}
	r.wantSound(id, true)
}

func TestShortOrMissingSegmentIsNoticedAtOpen(t *testing.T) {
	r := newRig(t, vfs.NewMem(), "", 16<<20)
	first, second, third, fourth := r.create(100<<10), r.create(200<<10), r.create(300<<10), r.create(200<<10)
	r.close()
	paths, _ := r.files(segmentsDir)
	r.rewrite(paths[0], func(data []byte) []byte { return data[:150<<10] })
	must(t, r.config.FS.Remove(paths[1]))
	r.open()
	for id, sound := range map[ID]bool{first: true, second: false, third: false, fourth: true} {
		r.wantSound(id, sound)
	}
	r.drop(second, third)
	r.create(10)
	r.check()
}

func TestIndexIsRebuiltFromCompactedSegments(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		r := newRig(t, vfs.NewMem(), "", 16<<20)
		for range 6 {
			r.create(20 << 10)
			r.drop(r.create(200 << 10))
		}
		r.idle(10 * time.Second)
		if r.segments[1] != nil {
			t.Fatal("nothing was compacted")
		}
		r.write(r.ids()[0], 20<<10, 20<<10, Range{5, 5})
		r.close()
		must(t, r.config.FS.RemoveAll(indexDir))
		r.open()
		r.check()
	})
}

func TestReplayFindsItsWayPastDamage(t *testing.T) {
	r := newRig(t, vfs.NewMem(), "", 0)
	badHeader, badData, good := r.create(5000), r.create(5000), r.create(5000)
	r.close()
	paths, _ := r.files(segmentsDir)
	r.flip(paths[0], 6)
	r.flip(paths[0], 2*pageSize+1000)
	must(t, r.config.FS.RemoveAll(indexDir))
	r.open()
	r.wantSound(badHeader, false)
	r.wantSound(badData, false)
	must(t, r.checkRange(good, Range{0, 5000}))
}

// A flipped bit in any file of the index costs at most a restart.
func TestDamagedIndexLosesNothing(t *testing.T) {
	r := newRig(t, vfs.NewMem(), "", 0)
	for range 30 {
		r.create(1000)
	}
	for round := range 60 {
		r.close()
		paths, _ := r.files(indexDir)
		r.flip(paths[round%len(paths)], r.random.Int())
		r.open()
		for _, id := range r.ids() {
			if err := r.checkRange(id, Range{0, 1000}); errors.Is(err, ErrIndexDamaged) {
				r.close()
				r.open()
			}
		}
		r.check()
	}
}

func TestFullComesEarlyAndGoes(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		const capacity, size = 16 << 20, 100 << 10
		r := newRig(t, vfs.NewMem(), "", capacity)
		var err error
		afterFull := 0
		for err == nil {
			if r.Full() {
				afterFull++
			}
			_, err = r.try(ID{}, 0, size, Range{0, size})
		}
		if !errors.Is(err, ErrNoSpace) || afterFull*size < capacity/10 || len(r.model)*size < capacity*3/4 {
			t.Fatalf("got %v after %d writes, %d of them when full", err, len(r.model), afterFull)
		}
		// No segment dies of this, so only compaction can bring the space back.
		for i, id := range r.ids() {
			if i%2 == 0 {
				r.drop(id)
			}
		}
		for range 10 {
			if r.idle(time.Second); r.Stats().DiskBytes > capacity {
				t.Fatalf("over capacity: %+v", r.Stats())
			}
		}
		if r.Full() {
			t.Fatalf("still full: %+v", r.Stats())
		}
		r.create(realm.ObjectSize)
		r.check()
	})
}

func TestDiskFilledBySomebodyElse(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		var full, fullForIndex atomic.Bool
		r := newRig(t, injecting(vfs.NewMem(), func(kind, path string) error {
			if kind == "remove" && path == ballastFile {
				fullForIndex.Store(false)
			}
			if kind == "write segment" && full.Load() || kind == "write" && fullForIndex.Load() {
				return syscall.ENOSPC
			}
			return nil
		}), "", 16<<20)
		doomed := r.create(300 << 10) // A segment of its own.
		r.create(200 << 10)
		full.Store(true)
		fullForIndex.Store(true)
		if _, err := r.try(ID{}, 0, 10, Range{0, 10}); !errors.Is(err, ErrNoSpace) || !r.Full() {
			t.Fatalf("got %v, and %+v", err, r.Stats())
		}
		r.drop(doomed)
		r.idle(2 * time.Second)
		if paths, _ := r.files(segmentsDir); len(paths) != 1 {
			t.Fatalf("a drop freed nothing: %v", paths)
		}
		full.Store(false)
		if r.idle(3 * time.Second); r.Full() {
			t.Fatal("still full")
		}
		r.create(10)
		r.check()
	})
}

func TestWritesUnderWayGetTheSlackWhenSomebodyElseFillsTheDisk(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		const total, slack, size = 200 << 20, 2 << 20, 300 << 10
		disk := vfs.NewMem()
		r := newRig(t, injecting(disk, func(kind, path string) error {
			if kind == "remove" && path == slackFile {
				disk.TestingSetDiskUsage(vfs.DiskUsage{AvailBytes: 4<<20 + slack + size, TotalBytes: total})
			}
			return nil
		}), "", 0)
		disk.TestingSetDiskUsage(vfs.DiskUsage{AvailBytes: total, TotalBytes: total})
		for range 33 {
			r.create(realm.ObjectSize)
		}
		r.idle(time.Second)
		disk.TestingSetDiskUsage(vfs.DiskUsage{AvailBytes: 4 << 20, TotalBytes: total})
		r.idle(time.Second)
		taken := 0
		for ; taken < 20; taken++ {
			if _, err := r.try(ID{}, 0, size, Range{0, size}); errors.Is(err, ErrNoSpace) {
				break
			}
		}
		if taken < slack/size-1 || taken > slack/size || !r.Full() {
			t.Fatalf("%d writes were taken, and %+v", taken, r.Stats())
		}
		r.check()
	})
}

func TestCompactionLeavesTheLastSpaceToTheIndex(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		disk := vfs.NewMem()
		r := newRig(t, disk, "", 0)
		r.create(200 << 10)
		r.drop(r.create(realm.ObjectSize))
		time.Sleep(settleFor)
		disk.TestingSetDiskUsage(vfs.DiskUsage{AvailBytes: minBallast, TotalBytes: 200 << 20})
		_, before := r.files(segmentsDir)
		if _, err := r.tend(t.Context()); !errors.Is(err, ErrNoSpace) {
			t.Fatalf("got %v", err)
		}
		if _, after := r.files(segmentsDir); after != before {
			t.Fatalf("segments grew from %d to %d bytes", before, after)
		}
	})
}

func TestCompactionOfTinyVersionsEnds(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		r := newRig(t, vfs.NewMem(), "", 0)
		for range 4000 {
			r.create(10)
		}
		r.idle(time.Minute)
		before := r.Stats().WrittenBytes
		if r.idle(time.Minute); r.Stats().WrittenBytes != before {
			t.Fatalf("an idle store wrote %d bytes in a minute", r.Stats().WrittenBytes-before)
		}
		r.check()
	})
}

// sprinkle fills the first segment with small versions that stay, among large ones that do not.
func (r *rig) sprinkle() {
	var writers sync.WaitGroup
	for range manyBlobs + 100 {
		w, want := r.prepare(ID{}, 0, 300, Range{0, 300})
		r.model[w.ID] = want
		writers.Go(func() {
			if err := r.Write(w); err != nil {
				r.t.Error(err)
			}
		})
	}
	writers.Wait()
	for !r.segments[1].sealed {
		r.drop(r.create(realm.ObjectSize))
	}
}

func TestSmallVersionsAreCopiedOnceWhileLargeOnesComeAndGo(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		r := newRig(t, vfs.NewMem(), "", 512<<20)
		r.sprinkle()
		first := r.ids()[0]
		places := map[place]bool{}
		for range 60 {
			r.drop(r.create(realm.ObjectSize))
			r.idle(time.Second)
			v, err := r.view(first, Range{0, 1})
			must(t, err)
			for _, b := range v.blobs {
				places[b.at] = true
			}
			v.close()
		}
		if len(places) > 2 || r.segments[1] != nil {
			t.Errorf("a version has been in %d places, and the first segment is %v", len(places), r.segments[1])
		}
		r.check()
	})
}

// Clients go on writing to an older segment than the one that is set aside.
func TestPowerCutWhileBlobsAreSetAside(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		disk := vfs.NewCrashableMem()
		var cuts []*rig
		var r *rig
		var recording atomic.Bool
		cut := func() {
			clone := disk.CrashClone(vfs.CrashCloneCfg{UnsyncedDataPercent: 60, RNG: r.random})
			cuts = append(cuts, &rig{config: Config{FS: clone}, model: maps.Clone(r.model)})
		}
		r = newRig(t, injecting(disk, func(kind, _ string) error {
			if recording.Load() && (kind == "sync segment" || kind == "remove segment") {
				cut()
			}
			return nil
		}), "", 512<<20)
		r.sprinkle()
		recording.Store(true)
		for i := range 8 {
			base := r.ids()[i]
			r.write(base, 300, 310, Range{300, 10})
			r.drop(base)
			r.idle(time.Second)
		}
		recording.Store(false)
		if cut(); r.segments[1] != nil || segmentID(r.newest.Load()) == r.log.id {
			t.Fatal("nothing was set aside")
		}
		for _, c := range cuts {
			after := newRig(t, c.config.FS, "", 512<<20)
			after.model, after.count = c.model, 1<<20
			after.create(10)
			after.dropStrays()
			after.Reassure() // Or the upkeep would leave the old segments alone.
			after.idle(2 * settleFor)
			after.check()
			after.close()
		}
	})
}

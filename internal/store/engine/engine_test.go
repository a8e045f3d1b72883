package engine

import (
	"bytes"
	"errors"
	"log/slog"
	"math"
	"math/rand/v2"
	"slices"
	"sync"
	"sync/atomic"
	"testing"
	"testing/synctest"
	"time"

	"github.com/cockroachdb/pebble/v2/vfs"

	"github.com/realmfs/realmfs/internal/realm"
	"github.com/realmfs/realmfs/internal/wire"
)

// rig is an engine, and the bytes that each of its versions should have.
type rig struct {
	*Engine
	t      testing.TB
	config Config
	random *rand.Rand
	model  map[ID][]byte
	count  uint64
}

func newRig(t testing.TB, fs vfs.FS, dir string, capacity int64) *rig {
	r := &rig{
		t: t, random: rand.New(rand.NewPCG(1, 2)), model: map[ID][]byte{},
		config: Config{FS: fs, Dir: dir, Salt: 7, Capacity: capacity, Log: slog.New(slog.DiscardHandler)},
	}
	r.open()
	t.Cleanup(r.close)
	return r
}

func must(t testing.TB, err error) {
	t.Helper()
	if err != nil {
		t.Fatal(err)
	}
}

func (r *rig) open() {
	r.t.Helper()
	var err error
	r.Engine, err = Open(r.t.Context(), r.config)
	must(r.t, err)
}

func (r *rig) close() {
	if r.Engine != nil {
		r.Close()
		r.Engine = nil
	}
}

// crash cuts the power. About half of what was not synced is lost.
func (r *rig) crash() {
	r.t.Helper()
	r.config.FS = r.config.FS.(*vfs.MemFS).CrashClone(vfs.CrashCloneCfg{UnsyncedDataPercent: 50, RNG: r.random})
	r.close()
	r.open()
	r.Reassure() // As a store would that has caught up.
}

// idle gives the engine's upkeep some time, which takes none in a bubble.
func (r *rig) idle(d time.Duration) {
	r.t.Helper()
	for end := time.Now().Add(d); time.Now().Before(end); {
		compacted, err := r.tend(r.t.Context())
		if must(r.t, err); !compacted {
			time.Sleep(tendEvery)
		}
	}
}

// prepare returns a write of random bytes, and what its version should hold.
func (r *rig) prepare(base ID, keep, length uint32, ranges ...Range) (*Write, []byte) {
	r.count++
	w := &Write{ID: ID{Group: 1, Shard: 1, Session: 1, Number: r.count}, Base: base, Keep: keep, Length: length, Ranges: ranges}
	want := make([]byte, length)
	copy(want[:keep], r.model[base])
	source := rand.NewChaCha8([32]byte{byte(r.count), byte(r.count >> 8), byte(r.count >> 16)})
	for _, x := range ranges {
		source.Read(want[x.Offset:x.end()])
		w.Data = append(w.Data, want[x.Offset:x.end()]...)
	}
	w.Sums = wire.Checksums(w.Data)
	return w, want
}

func (r *rig) try(base ID, keep, length uint32, ranges ...Range) (ID, error) {
	w, want := r.prepare(base, keep, length, ranges...)
	err := r.Write(w)
	if err == nil {
		r.model[w.ID] = want
	}
	return w.ID, err
}

func (r *rig) write(base ID, keep, length uint32, ranges ...Range) ID {
	r.t.Helper()
	id, err := r.try(base, keep, length, ranges...)
	must(r.t, err)
	return id
}

func (r *rig) create(length uint32) ID { return r.write(ID{}, 0, length, Range{0, length}) }

func (r *rig) drop(ids ...ID) {
	r.t.Helper()
	must(r.t, r.Drop(ids))
	for _, id := range ids {
		delete(r.model, id)
	}
}

func (r *rig) ids() []ID {
	var ids []ID
	for id := range r.model {
		ids = append(ids, id)
	}
	slices.SortFunc(ids, func(a, b ID) int { return int(a.Number) - int(b.Number) })
	return ids
}

// dropStrays repeats the drops that a crash undid, as a store would.
func (r *rig) dropStrays() {
	held, err := r.List(ID{}, LastOf(1), math.MaxInt)
	must(r.t, err)
	for _, h := range held {
		if _, ok := r.model[h.ID]; !ok {
			r.drop(h.ID)
		}
	}
}

func (r *rig) checkRange(id ID, x Range) error {
	r.t.Helper()
	piece, err := r.Read(id, x)
	if err != nil {
		return err
	}
	whole := r.model[id]
	want := whole[min(int(x.Offset), len(whole)):min(int(x.end()), len(whole))]
	if !bytes.Equal(piece.Data, want) || !slices.Equal(piece.Sums, wire.Checksums(want)) || int(piece.Length) != len(whole) {
		r.t.Fatalf("version %v has the wrong bytes, checksums or length in %v", id, x)
	}
	return nil
}

func (r *rig) check() {
	r.t.Helper()
	r.checkCatalog()
	if !r.groupSizesAddUp() {
		r.t.Fatalf("the groups' sizes %v are not what the segments hold", r.GroupSizes())
	}
	for _, id := range r.ids() {
		must(r.t, r.checkRange(id, Range{0, realm.ObjectSize}))
	}
}

func (r *rig) wantStored(bytes int64) {
	r.t.Helper()
	if got := r.Stats().StoredBytes; got != bytes {
		r.t.Fatalf("%d bytes are stored; want %d", got, bytes)
	}
}

func (r *rig) files(dir string) (paths []string, size int64) {
	names, err := r.config.FS.List(r.config.FS.PathJoin(r.config.Dir, dir))
	must(r.t, err)
	slices.Sort(names)
	for _, name := range names {
		path := r.config.FS.PathJoin(r.config.Dir, dir, name)
		if info, err := r.config.FS.Stat(path); err == nil {
			paths, size = append(paths, path), size+info.Size()
		}
	}
	return paths, size
}

func (r *rig) randomStep() {
	random, ids := r.random, r.ids()
	size := func(limit uint32) uint32 { return random.Uint32N(limit+1) >> random.UintN(8) }
	if len(ids) == 0 || random.IntN(5) == 0 {
		r.create(size(300 << 10))
		return
	}
	base := ids[random.IntN(len(ids))]
	length := uint32(len(r.model[base]))
	keep := length
	if random.IntN(4) == 0 {
		length = size(realm.ObjectSize)
		keep = min(length, size(realm.ObjectSize))
	}
	var ranges []Range
	for at := uint32(0); random.IntN(4) > 0; at = ranges[len(ranges)-1].end() {
		at += size(length - at)
		ranges = append(ranges, Range{at, size(min(length-at, 150<<10))})
	}
	id := r.write(base, keep, length, ranges...)
	must(r.t, r.checkRange(id, Range{size(length + 9), size(realm.ObjectSize)}))
	if len(ids) > 15 {
		r.drop(base, ids[random.IntN(len(ids))])
	}
}

func TestRandomWritesSurviveCrashesAndCompaction(t *testing.T) {
	for range 4 {
		seed := rand.Uint64()
		t.Logf("seed %d", seed)
		synctest.Test(t, func(t *testing.T) {
			r := newRig(t, vfs.NewCrashableMem(), "", 32<<20)
			r.random = rand.New(rand.NewPCG(seed, 0))
			for range 400 {
				switch r.randomStep(); r.random.IntN(40) {
				case 0:
					r.crash()
					r.check()
					r.dropStrays()
				case 1, 2:
					r.idle(time.Duration(r.random.IntN(6)) * time.Second)
				case 3:
					// A crash right after a copy, before any checkpoint has seen it.
					if victim := r.survey(true).victim; victim != 0 {
						must(t, r.compact(t.Context(), victim, true))
						r.crash()
						r.dropStrays()
					}
				}
			}
			r.check()
			r.drop(r.ids()...)
			r.idle(6 * time.Second)
			if paths, _ := r.files(segmentsDir); len(paths) > 0 || r.Stats().Versions != 0 || r.Stats().StoredBytes != 0 {
				t.Fatalf("with everything dropped, there are still %v and %+v", paths, r.Stats())
			}
		})
	}
}

func TestOverwriteAndCloneCopyNothing(t *testing.T) {
	r := newRig(t, vfs.NewMem(), "", 0)
	base := r.create(realm.ObjectSize)
	before := r.Stats().WrittenBytes
	for i, sequence := range []uint64{0, 5, 5} {
		w, want := r.prepare(base, realm.ObjectSize, realm.ObjectSize, Range{1000, 100})
		w.Context.Sequence = sequence
		must(t, r.Write(w))
		got, err := r.Sequence(w.ID)
		if must(t, err); got != sequence {
			t.Errorf("write %d has the sequence %d, not %d", i, got, sequence)
		}
		r.model[w.ID] = want
	}
	if written := r.Stats().WrittenBytes - before; written != 3*pageSize {
		t.Errorf("three small overwrites wrote %d bytes", written)
	}
	r.wantStored(realm.ObjectSize + 300)
	r.check()
	var pass Pass
	read := 0
	for _, id := range r.ids() {
		size, err := r.Verify(id, &pass)
		must(t, err)
		read += size
	}
	if read != realm.ObjectSize+300 {
		t.Errorf("a pass read %d bytes", read)
	}
}

func TestBlocksAreFreedWithTheirLastUser(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		r := newRig(t, vfs.NewMem(), "", 0)
		base := r.create(16 * blockSize)
		next := r.write(base, 16*blockSize, 16*blockSize, Range{blockSize, 12 * blockSize})
		r.wantStored(28 * blockSize)
		r.drop(base)
		r.wantStored(16 * blockSize)
		r.idle(10 * time.Second)
		if _, size := r.files(segmentsDir); size > 17*blockSize {
			t.Errorf("segments take %d bytes after compaction", size)
		}
		r.check()
		r.drop(next)
		r.wantStored(0)
	})
}

func TestPatchingKeepsAnObjectCompact(t *testing.T) {
	r := newRig(t, vfs.NewMem(), "", 0)
	const length = 256 << 10
	id := r.create(length)
	for i := range 2000 {
		size := uint32(100)
		if i > 1700 {
			size = 30 << 10
		}
		next := r.write(id, length, length, Range{r.random.Uint32N(length - size), size})
		r.drop(id)
		id = next
		if stored := r.Stats().StoredBytes; stored > 3*length {
			t.Fatalf("after %d patches, %d bytes are stored for %d", i, stored, length)
		}
	}
	r.check()
}

func TestWriteNeedsItsBaseOnlyIfItShows(t *testing.T) {
	r := newRig(t, vfs.NewMem(), "", 0)
	absent := ID{Group: 1, Shard: 1, Session: 9, Number: 9}
	if _, err := r.try(absent, 100, 100, Range{0, 50}, Range{51, 49}); !errors.Is(err, ErrAbsent) {
		t.Fatalf("got %v", err)
	}
	r.write(absent, 100, 100, Range{0, 50}, Range{50, 50})
	r.check()
}

func TestWritersShareSyncs(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		var syncs atomic.Int32
		r := newRig(t, injecting(vfs.NewMem(), func(kind, _ string) error {
			if kind == "sync segment" {
				syncs.Add(1)
				time.Sleep(time.Millisecond)
			}
			return nil
		}), "", 0)
		var writers sync.WaitGroup
		for range 50 {
			w, want := r.prepare(ID{}, 0, 5000, Range{0, 5000})
			r.model[w.ID] = want
			writers.Go(func() {
				if err := r.Write(w); err != nil {
					t.Error(err)
				}
			})
		}
		writers.Wait()
		if syncs.Load() > 2 {
			t.Errorf("50 writes at once took %d syncs", syncs.Load())
		}
		r.check()
	})
}

// On a real disk, so with direct I/O and segments that are written over.
func TestReadersWritersAndCompactionTogether(t *testing.T) {
	r := newRig(t, vfs.Default, t.TempDir(), 64<<20)
	var workers sync.WaitGroup
	var running atomic.Int32
	var rigs []*rig
	for i := range uint64(4) {
		own := &rig{Engine: r.Engine, t: t, random: rand.New(rand.NewPCG(i, 0)), model: map[ID][]byte{}, count: i << 20}
		rigs = append(rigs, own)
		running.Add(1)
		workers.Go(func() {
			defer running.Add(-1)
			for range 250 {
				own.randomStep()
			}
		})
	}
	for compactions := 0; running.Load() > 0 || compactions == 0; {
		_, err := r.tend(t.Context())
		if victim := r.survey(true).victim; victim != 0 && err == nil {
			err = r.compact(t.Context(), victim, true)
			compactions++
		}
		if err != nil {
			t.Error(err)
			break
		}
	}
	workers.Wait()
	r.close()
	r.open()
	for _, own := range rigs {
		own.Engine = r.Engine
		own.check()
	}
}

func TestPreallocatedSpaceComesBackAfterARestart(t *testing.T) {
	r := newRig(t, vfs.Default, t.TempDir(), 256<<20)
	for range 4 { // Fills the first segment, so that the second is allocated whole.
		r.drop(r.create(realm.ObjectSize))
	}
	r.create(10)
	if info, err := r.config.FS.Stat(r.segmentPath(2)); err != nil || allocated(info) < 4<<20 {
		t.Skip("this file system does not preallocate", err)
	}
	r.close()
	r.open()
	if victim := r.survey(false).victim; victim != 2 {
		t.Fatalf("the segment to compact is %d", victim)
	}
}

// Each patch uses every blob of its object anew, and frees one that is old.
func TestAnObjectThatIsPatchedAllTheTimeHoldsNoGarbageBack(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		r := newRig(t, vfs.NewMem(), "", 32<<20)
		const length, page = 512 << 10, 4096
		id := r.create(length)
		patch := func(at uint32) {
			next := r.write(id, length, length, Range{at * page, page})
			r.drop(id)
			id = next
		}
		// Each segment gets a patch, a frame that stays, and three that do not.
		var passing []ID
		for i := range uint32(24) {
			patch(i)
			r.create(128 << 10)
			passing = append(passing, r.create(128<<10), r.create(128<<10), r.create(128<<10))
		}
		r.drop(passing...)
		for range 60 {
			patch(30)
			r.idle(time.Second)
		}
		if stats := r.Stats(); stats.DiskBytes > 2*stats.StoredBytes {
			t.Errorf("%d bytes take %d of the disk", stats.StoredBytes, stats.DiskBytes)
		}
		r.check()
	})
}

// Only a real disk takes large records from where they are.
func TestABatchOfLargeAndSmallRecordsCanBeReplayed(t *testing.T) {
	r := newRig(t, vfs.Default, t.TempDir(), 0)
	r.log.queue = []*appending{{}} // The writers wait behind this, and so share a batch.
	var writers sync.WaitGroup
	for i, length := range []uint32{10, largeWrite, largeWrite, 5000, largeWrite + 1, realm.ObjectSize, largeWrite, 7} {
		w, want := r.prepare(ID{}, 0, length, Range{0, length})
		w.Data = append(alignedBuffer(int(length) + 1)[i/6:][:0], w.Data...) // The last two are not aligned.
		r.model[w.ID] = want
		writers.Go(func() {
			if err := r.Write(w); err != nil {
				t.Error(err)
			}
		})
		for queued := 0; queued < i+2; time.Sleep(time.Millisecond) {
			r.log.mu.Lock()
			queued = len(r.log.queue)
			r.log.mu.Unlock()
		}
	}
	r.lead()
	writers.Wait()
	r.check()
	r.close()
	must(t, r.config.FS.RemoveAll(r.config.FS.PathJoin(r.config.Dir, indexDir)))
	r.open()
	r.check()
}

func TestASpareThatWasPartlyGivenBackHarmsNoRestart(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		r := newRig(t, vfs.Default, t.TempDir(), 512<<20)
		for range 8 { // Fills the first segment.
			r.drop(r.create(realm.ObjectSize))
		}
		r.create(10)
		must(t, r.checkpoint(t.Context()))
		whole, before := spare{id: 1, size: r.segments[1].size}, r.space.segments
		left := r.whittle(t.Context(), whole)
		info, err := r.config.FS.Stat(r.segmentPath(1))
		must(t, err)
		if left.size > whittleBytes || info.Size() != left.size || before-r.space.segments != whole.size-left.size {
			t.Errorf("of %d bytes, %d are left, the file has %d, and %d count as freed", whole.size, left.size, info.Size(), before-r.space.segments)
		}
		r.close()
		r.open()
		r.check()
		r.idle(2 * settleFor)
		if r.segments[1] != nil {
			t.Error("the rest of the spare is still there")
		}
	})
}

func TestAStoreThatDeletesAsFastAsItWritesNeverBecomesFull(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		const size = 63 << 10
		r := newRig(t, vfs.NewMem(), "", 64<<20)
		for room := r.Stats().FreeBytes; r.Stats().FreeBytes > room/8; {
			r.create(size)
		}
		for step := range 400 {
			ids := r.ids()
			r.drop(ids[r.random.IntN(len(ids))])
			if r.create(size); r.Full() {
				t.Fatalf("after %d writes it is full, with %+v", step, r.Stats())
			}
			r.idle(tendEvery)
		}
		r.check()
	})
}

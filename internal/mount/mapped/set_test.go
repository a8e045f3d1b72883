package mapped

import (
	"context"
	"errors"
	"sync/atomic"
	"syscall"
	"testing"
	"testing/synctest"
	"time"
)

// fakeInode is a mapped file whose syncs each wait for a value from finish, or for its closing.
type fakeInode struct {
	File
	finish       chan error
	syncs, drops atomic.Int32
	otherWriter  bool
}

func (i *fakeInode) Sync() error                            { i.syncs.Add(1); return <-i.finish }
func (i *fakeInode) DropPages()                             { i.drops.Add(1) }
func (i *fakeInode) AwaitsOtherWriter(context.Context) bool { return i.otherWriter }

type fixture struct {
	*testing.T
	Set
}

func withSet(t *testing.T, test func(*fixture)) {
	synctest.Test(t, func(t *testing.T) { test(&fixture{T: t}) })
}

func (f *fixture) mapFile() *fakeInode {
	inode := &fakeInode{finish: make(chan error)}
	inode.Open()
	f.Add(&inode.File, inode)
	f.Cleanup(func() { close(inode.finish) })
	return inode
}

// begin starts a wait, and returns a function that checks a minute later whether it has ended.
func (f *fixture) begin(change Change) (wantOver func(bool)) {
	var over atomic.Bool
	go func() { over.Store(f.Await(f.Context(), change) == nil) }()
	time.Sleep(time.Minute)
	return func(want bool) {
		f.Helper()
		time.Sleep(time.Minute)
		if over.Load() != want {
			f.Fatalf("the wait is over: %v", !want)
		}
	}
}

func TestAChangeWaitsForAFileUntilItIsClosed(t *testing.T) {
	withSet(t, func(f *fixture) {
		file := f.mapFile()
		f.begin(Change{})(false)
		f.Release(&file.File)
		f.begin(Change{})(true)
	})
}

func TestChangesShareOnlyASyncThatBeginsAfterThem(t *testing.T) {
	withSet(t, func(f *fixture) {
		file := f.mapFile()
		first, second, third := f.begin(Change{}), f.begin(Change{}), f.begin(Change{})
		file.finish <- nil
		first(true)
		second(false)
		file.finish <- nil
		second(true)
		third(true)
		if file.syncs.Load() != 2 || file.drops.Load() != 0 {
			f.Errorf("%d syncs and %d drops", file.syncs.Load(), file.drops.Load())
		}
	})
}

func TestThePagesOfAFileThatCannotBeSyncedAreDropped(t *testing.T) {
	withSet(t, func(f *fixture) {
		file := f.mapFile()
		wantOver := f.begin(Change{})
		file.finish <- syscall.EACCES
		wantOver(true)
		if file.drops.Load() != 1 {
			f.Error("the change went on without the mapped writes")
		}
	})
}

func TestOfTwoChangesThatBlockEachOtherOnlyTheLaterGivesUp(t *testing.T) {
	withSet(t, func(f *fixture) {
		a, b := f.mapFile(), f.mapFile()
		earlier := f.begin(Change{Blocks: &a.File})
		f.begin(Change{Blocks: &b.File})(true)
		earlier(false)
		b.finish <- nil
		earlier(true)
	})
}

func TestOnlyASnapshotLeavesOutAFileThatAnotherClientWrites(t *testing.T) {
	withSet(t, func(f *fixture) {
		f.mapFile().otherWriter = true
		f.begin(Change{SkipsOtherWriters: true})(true)
		f.begin(Change{})(false)
	})
}

func TestStalledFilesHoldUpNoOtherAndTakeFewThreads(t *testing.T) {
	withSet(t, func(f *fixture) {
		var files []*fakeInode
		for range 2 * maxStalled {
			files = append(files, f.mapFile())
		}
		ctx, cancel := context.WithTimeout(f.Context(), time.Minute)
		defer cancel()
		err, syncs := f.Await(ctx, Change{}), int32(0)
		for _, file := range files {
			syncs += file.syncs.Load()
		}
		if syncs != maxStalled || !errors.Is(err, context.DeadlineExceeded) {
			f.Errorf("%d syncs are under way, and the wait gave %v", syncs, err)
		}
	})
}

func TestManyWaitsTogetherTakeABoundedNumberOfThreads(t *testing.T) {
	withSet(t, func(f *fixture) {
		var files []*fakeInode
		for range maxSyncs + maxStalled {
			file := f.mapFile()
			files = append(files, file)
			f.beginSync(f.members[&file.File]) // As a wait does that gives up later.
		}
		synctest.Wait()
		var syncs int32
		for _, file := range files {
			syncs += file.syncs.Load()
		}
		if syncs != maxSyncs {
			f.Errorf("%d syncs are under way", syncs)
		}
	})
}

func TestAChangeHasTheRestOfAFileSyncedThatAnEarlierOneBlocks(t *testing.T) {
	var set Set
	var earlier, later File
	var rests atomic.Int32
	for _, f := range []*File{&earlier, &later} {
		f.Open()
		set.Add(f, nil) // A Sync of either would wait for ever.
	}
	earlier.blocker.Store(&blocker{set.tickets.Add(1), func() { rests.Add(1) }})
	if err := set.Await(t.Context(), Change{Blocks: &later}); err != nil || rests.Load() != 1 {
		t.Errorf("the rest was synced %d times: %v", rests.Load(), err)
	}
}

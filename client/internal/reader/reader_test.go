package reader

import (
	"bytes"
	"context"
	"errors"
	"sync/atomic"
	"testing"
	"testing/synctest"

	"github.com/realmfs/realmfs/client/internal/objectmap"
	"github.com/realmfs/realmfs/internal/realm"
	"github.com/realmfs/realmfs/internal/wire/pb"
)

// fixture is a Reader and a file of 32 objects, of which object i is filled with the byte i+1.
type fixture struct {
	*Reader
	file    File
	pattern Pattern
	fetched atomic.Int64 // Bytes.
	// before, if set, runs at the start of each fetch, and can make it fail.
	before func(context.Context) error
}

func withFixture(t *testing.T, memoryBytes int64, test func(*testing.T, *fixture)) {
	synctest.Test(t, func(t *testing.T) {
		const size = 32 * realm.ObjectSize
		f := &fixture{file: File{CommittedSize: size, Size: size, Objects: &objectmap.Map{Size: size}}}
		var objects []*pb.Object
		for i := range uint64(size / realm.ObjectSize) {
			objects = append(objects, &pb.Object{Index: i, Length: realm.ObjectSize, Version: &pb.Version{Number: i + 1}})
		}
		f.file.Objects.Load(0, objects)
		f.Reader = New(t.Context(), Config{Fetch: f.fromStores, MemoryBytes: memoryBytes})
		defer f.Close()
		test(t, f)
	})
}

func (f *fixture) fromStores(ctx context.Context, version *pb.Version, _, _, least int) ([]byte, error) {
	if f.before != nil {
		if err := f.before(ctx); err != nil {
			return nil, err
		}
	}
	f.fetched.Add(int64(least))
	return bytes.Repeat([]byte{byte(version.Number)}, least), nil
}

func (f *fixture) read(ctx context.Context, offset, length uint64) ([]byte, error) {
	plan, _ := f.Plan(f.file, f.pattern.Next(offset, length))
	data := make([]byte, plan.Length)
	return data, f.Read(ctx, plan, data)
}

// check reads, and compares the bytes and how many have been fetched in all.
func (f *fixture) check(t *testing.T, offset, length uint64, fetched int64) {
	t.Helper()
	data, err := f.read(t.Context(), offset, length)
	if err != nil || uint64(len(data)) != length {
		t.Fatalf("read %d bytes of %d: %v", len(data), length, err)
	}
	for i, b := range data {
		if at := offset + uint64(i); b != byte(at/realm.ObjectSize+1) {
			t.Fatalf("byte %d is %d", at, b)
		}
	}
	synctest.Wait()
	if f.fetched.Load() != fetched {
		t.Fatalf("fetched %d bytes, want %d", f.fetched.Load(), fetched)
	}
}

func TestARandomReadFetchesOnlyItsBlocksAndOnlyOnce(t *testing.T) {
	withFixture(t, 64<<20, func(t *testing.T, f *fixture) {
		f.check(t, realm.ObjectSize-10, 20, 2*blockSize)
		f.check(t, realm.ObjectSize-20, 40, 2*blockSize)
		if got := f.Counters(); got.Hits != 2 || got.Misses != 2 {
			t.Errorf("counted %+v", got)
		}
	})
}

func TestAStreamReadsAheadByTwiceItsRun(t *testing.T) {
	withFixture(t, 64<<20, func(t *testing.T, f *fixture) {
		f.check(t, 0, realm.ObjectSize, 3*realm.ObjectSize)
		f.check(t, realm.ObjectSize, realm.ObjectSize, 6*realm.ObjectSize)
	})
}

func TestAReadThatIsLargerThanTheCacheFetchesEachByteOnce(t *testing.T) {
	withFixture(t, 1, func(t *testing.T, f *fixture) { f.check(t, 0, 3*realm.ObjectSize, 3*realm.ObjectSize) })
}

func TestAPlanNamesThePageThatItLacks(t *testing.T) {
	withFixture(t, 1, func(t *testing.T, f *fixture) {
		f.file.Objects = &objectmap.Map{Size: f.file.Size}
		plan, missing := f.Plan(f.file, f.pattern.Next(5*realm.ObjectSize, 1))
		if plan != nil || missing != 5 {
			t.Errorf("got the plan %v, and the index %d", plan, missing)
		}
	})
}

func TestAFailedFetchIsNotCached(t *testing.T) {
	withFixture(t, 64<<20, func(t *testing.T, f *fixture) {
		failure := errors.New("no store answers")
		f.before = func(context.Context) error { return failure }
		if _, err := f.read(t.Context(), 10, 1); !errors.Is(err, failure) {
			t.Fatalf("got %v", err)
		}
		f.before = nil
		f.check(t, 10, 1, blockSize)
	})
}

func TestAFetchOutlivesAnInterruptedRead(t *testing.T) {
	withFixture(t, 64<<20, func(t *testing.T, f *fixture) {
		answer := make(chan struct{})
		f.before = func(ctx context.Context) error { <-answer; return ctx.Err() }
		ctx, cancel := context.WithCancel(t.Context())
		cancel()
		if _, err := f.read(ctx, 10, 1); !errors.Is(err, context.Canceled) {
			t.Errorf("got %v", err)
		}
		close(answer)
		f.check(t, 10, 1, blockSize)
	})
}

func TestCloseEndsTheReadsThatWait(t *testing.T) {
	withFixture(t, 64<<20, func(t *testing.T, f *fixture) {
		f.before = func(ctx context.Context) error { go f.Close(); <-ctx.Done(); return ctx.Err() }
		for range 2 { // The second begins after Close.
			if _, err := f.read(t.Context(), 10, 1); !errors.Is(err, context.Canceled) {
				t.Errorf("got %v", err)
			}
		}
	})
}

func TestAScanOfAFileLargerThanTheCacheSparesOtherData(t *testing.T) {
	withFixture(t, 16<<20, func(t *testing.T, f *fixture) {
		library := &pb.Object{Length: 100, Version: &pb.Version{Number: 99}}
		<-f.fetch(&Plan{}, library, 0, realm.ObjectSize).Done
		for offset := uint64(0); offset < f.file.Size; offset += kernelRead {
			if _, err := f.read(t.Context(), offset, kernelRead); err != nil {
				t.Fatal(err)
			}
		}
		if !f.hasWhole(library) || f.fetched.Load() != int64(f.file.Size)+100 {
			t.Errorf("the scan fetched %d bytes, and kept the library: %v", f.fetched.Load(), f.hasWhole(library))
		}
	})
}

package diskcache

import (
	"bytes"
	"errors"
	"io/fs"
	"log/slog"
	"math/rand/v2"
	"os"
	"path/filepath"
	"sync"
	"sync/atomic"
	"syscall"
	"testing"
	"time"

	"github.com/realmfs/realmfs/internal/process/private"
	"github.com/realmfs/realmfs/internal/realm"
)

var quiet = slog.New(slog.DiscardHandler)

func must(t *testing.T, err error) {
	t.Helper()
	if err != nil {
		t.Fatal(err)
	}
}

func open(t *testing.T, dir string, limit int64) *Cache {
	t.Helper()
	c, err := Open(dir, limit, quiet)
	must(t, err)
	t.Cleanup(func() {
		if !c.closing.Load() {
			c.Close()
		}
	})
	return c
}

func whole(number int) Key { return Key{Cluster: 1, Number: uint64(number), Length: realm.ObjectSize} }

func content(number, size int) []byte {
	data := make([]byte, size)
	_, _ = rand.NewChaCha8([32]byte{byte(number), byte(number >> 8)}).Read(data)
	return data
}

// put returns once the data has been written or skipped.
func put(c *Cache, key Key, data []byte) {
	c.Put(key, data, nil)
	for c.queued.Load() > 0 {
		time.Sleep(50 * time.Microsecond)
	}
}

// has fails the test if the cache returns wrong bytes.
func has(t *testing.T, c *Cache, key Key, want []byte) bool {
	t.Helper()
	got, found := c.Get(t.Context(), key)
	if found && !bytes.Equal(got, want) {
		t.Errorf("%+v gave %d wrong bytes", key, len(got))
	}
	return found
}

func fileOf(dir string, key Key) string { return filepath.Join(dir, ownDir, entryOf(key).path()) }

// used returns the size of all files, and checks that no other user may read them.
func used(t *testing.T, dir string) (total int64) {
	t.Helper()
	must(t, filepath.Walk(filepath.Join(dir, ownDir), func(path string, info fs.FileInfo, err error) error {
		if err == nil && info.Mode()&0o077 != 0 {
			t.Errorf("%s has mode %v", path, info.Mode())
		}
		if err == nil && !info.IsDir() {
			total += onDisk(info.Size())
		}
		return err
	}))
	return total
}

func TestDataOutlastsTheProcessAndAnswersOnlyItsOwnKey(t *testing.T) {
	dir, data := t.TempDir(), content(1, 3*blockSize+5)
	block := Key{Cluster: 1, Number: 2, Offset: blockSize, Length: blockSize}
	c := open(t, dir, MinBytes)
	c.Put(whole(1), data, nil)
	c.Put(block, data[:blockSize], nil)
	c.Close()

	c = open(t, dir, MinBytes)
	last := Key{Cluster: 1, Number: 1, Offset: 3 * blockSize, Length: blockSize}
	if !has(t, c, whole(1), data) || !has(t, c, last, data[3*blockSize:]) || !has(t, c, block, data[:blockSize]) {
		t.Error("something that was put is missing")
	}
	for _, change := range []func(*Key){
		func(k *Key) { k.Cluster++ }, func(k *Key) { k.Era++ }, func(k *Key) { k.Session++ },
		func(k *Key) { k.Number++ }, func(k *Key) { k.Digest.Low++ },
	} {
		other := whole(1)
		change(&other)
		if has(t, c, other, nil) {
			t.Errorf("%+v was found", other)
		}
	}
}

func TestDamageIsAMissAndIsMended(t *testing.T) {
	dir, data := t.TempDir(), content(1, 2*blockSize)
	c := open(t, dir, MinBytes)
	put(c, whole(2), content(2, len(data)))
	another, err := os.ReadFile(fileOf(dir, whole(2)))
	must(t, err)
	for name, damage := range map[string]func([]byte) []byte{
		"a bit of the data":     func(b []byte) []byte { b[len(b)-1] ^= 1; return b },
		"a bit of a checksum":   func(b []byte) []byte { b[0] ^= 1; return b },
		"cut at a block's edge": func(b []byte) []byte { return b[:headerSize+blockSize] },
		"empty":                 func([]byte) []byte { return nil },
		"zeros":                 func(b []byte) []byte { return make([]byte, len(b)) },
		"too long":              func(b []byte) []byte { return append(b, make([]byte, realm.ObjectSize)...) },
		"another's contents":    func([]byte) []byte { return another },
	} {
		put(c, whole(1), data)
		if !has(t, c, whole(1), data) {
			t.Fatalf("before %s, the entry is missing", name)
		}
		sound, err := os.ReadFile(fileOf(dir, whole(1)))
		must(t, errors.Join(err, os.WriteFile(fileOf(dir, whole(1)), damage(sound), 0o600)))
		before := c.Counters().Damaged
		if has(t, c, whole(1), data) || c.Counters().Damaged != before+1 {
			t.Errorf("%s went unnoticed", name)
		}
	}
}

func TestTwoCachesKeepToOneSizeWhateverBecomesOfTheCounts(t *testing.T) {
	const size, count = 256 << 10, 100
	dir := t.TempDir()
	a, b := open(t, dir, MinBytes), open(t, dir, MinBytes)
	for round, spoil := range []func(string) error{
		func(string) error { return nil },
		os.Remove,
		func(path string) error { return os.WriteFile(path, content(0, 4096), 0o600) },
	} {
		must(t, spoil(filepath.Join(dir, ownDir, usageFile)))
		var both sync.WaitGroup
		for _, c := range []*Cache{a, b} {
			both.Go(func() {
				for i := round * count; i < (round+1)*count; i++ {
					put(c, whole(i), content(i, size))
					has(t, c, whole(i+1), content(i+1, size))
				}
			})
		}
		both.Wait()
		if got := used(t, dir); got > MinBytes || got < MinBytes*3/4 {
			t.Errorf("in round %d the cache holds %d bytes of %d", round, got, MinBytes)
		}
	}
}

func TestWhatWasReadLatelyOutlastsASmallerSize(t *testing.T) {
	const size, count = 512 << 10, 60
	dir := t.TempDir()
	c := open(t, dir, 4*MinBytes)
	for i := range count {
		put(c, whole(i), content(i, size))
		then := time.Now().Add(time.Duration(i-2*count) * time.Hour)
		must(t, os.Chtimes(fileOf(dir, whole(i)), then, then))
	}
	has(t, c, whole(0), content(0, size))
	c.Close()
	c = open(t, dir, MinBytes)
	put(c, whole(count), content(count, size))
	if !has(t, c, whole(0), content(0, size)) || has(t, c, whole(1), content(1, size)) || !has(t, c, whole(count-1), content(count-1, size)) {
		t.Error("the wrong entries were evicted")
	}
	c.Close()
	if got := used(t, dir); got > MinBytes {
		t.Errorf("the cache holds %d bytes", got)
	}
}

func TestARemovedDirectoryComesBack(t *testing.T) {
	dir, data := filepath.Join(t.TempDir(), "cache"), content(1, 100)
	c := open(t, dir, MinBytes)
	put(c, whole(1), data)
	for os.RemoveAll(dir) != nil { // The first count may still be writing there.
		time.Sleep(time.Millisecond)
	}
	put(c, whole(1), data)
	if !has(t, c, whole(1), data) {
		t.Error("the cache did not come back")
	}
}

// holdUpWrites takes the directory's lock, until the file is closed.
func holdUpWrites(t *testing.T, dir string) *os.File {
	lock, err := os.Open(filepath.Join(dir, ownDir))
	must(t, err)
	must(t, syscall.Flock(int(lock.Fd()), syscall.LOCK_EX))
	return lock
}

func TestWhatAStalledDiskMissedIsFetchedAgain(t *testing.T) {
	t.Parallel()
	const extra = 5
	const count = queueBytes/realm.ObjectSize + extra
	dir, data := t.TempDir(), content(1, realm.ObjectSize)
	c := open(t, dir, 2*queueBytes)
	lock := holdUpWrites(t, dir)
	var refetched atomic.Int32
	for i := range count {
		c.Put(whole(i), data, func() ([]byte, error) { refetched.Add(1); return data, nil })
	}
	must(t, lock.Close())
	for deadline := time.Now().Add(time.Minute); c.Counters().WrittenBytes < count*realm.ObjectSize; time.Sleep(backlogPoll) {
		if time.Now().After(deadline) {
			t.Fatalf("the counts are still %+v", c.Counters())
		}
	}
	if !has(t, c, whole(count-1), data) || refetched.Load() != extra {
		t.Errorf("the last range is missing, or %d were fetched again", refetched.Load())
	}
}

func TestAHungDiskHoldsUpOneReadAndNoWrite(t *testing.T) {
	t.Parallel()
	dir, data := t.TempDir(), content(1, realm.ObjectSize)
	c := open(t, dir, MinBytes)
	put(c, whole(1), data)
	// Opening a FIFO hangs until it has a writer.
	fifo := fileOf(dir, whole(1))
	must(t, errors.Join(os.Remove(fifo), syscall.Mkfifo(fifo, 0o600)))
	lock := holdUpWrites(t, dir)

	for i := range 1000 { // If each waited, this would outlast the test.
		has(t, c, whole(1), data)
		c.Put(whole(2+i), data, nil)
	}
	if c.overdue.Load() != 1 || c.queued.Load() > queueBytes {
		t.Errorf("%d reads are overdue, and %d bytes are queued", c.overdue.Load(), c.queued.Load())
	}
	c.Close()
	writer, err := os.OpenFile(fifo, os.O_RDWR, 0)
	must(t, errors.Join(err, writer.Close(), lock.Close()))
	c.workers.Wait()
}

func TestOnASmallDiskItLeavesRoomForOthers(t *testing.T) {
	const disk, size = 8 << 20, 128 << 10
	dir := t.TempDir()
	if err := syscall.Mount("none", dir, "tmpfs", 0, "size=8m,mode=700"); err != nil {
		t.Skip("cannot mount a small disk:", err)
	}
	t.Cleanup(func() { _ = syscall.Unmount(dir, syscall.MNT_DETACH) })
	c := open(t, dir, 1<<40)
	for i := range 2 * disk / size {
		put(c, whole(i), content(i, size))
		if !has(t, c, whole(i), content(i, size)) {
			t.Fatalf("entry %d was not kept: %+v", i, c.Counters())
		}
	}
	must(t, os.WriteFile(filepath.Join(dir, "other"), content(0, size), 0o600))
}

func TestItRefusesWhatAnotherUserCouldReadOrChange(t *testing.T) {
	if os.Geteuid() != 0 {
		t.Skip("only root can give files away")
	}
	const other = 54321
	for name, prepare := range map[string]func(dir, own, victim string) error{
		"their directory":         func(dir, _, _ string) error { return os.Chown(dir, other, other) },
		"a directory open to all": func(dir, _, _ string) error { return os.Chmod(dir, 0o777|os.ModeSticky) },
		"a parent open to all":    func(dir, _, _ string) error { return os.Chmod(filepath.Dir(dir), 0o777) },
		"their link in its place": func(dir, _, victim string) error {
			return errors.Join(os.RemoveAll(dir), os.Symlink(filepath.Dir(victim), dir), os.Lchown(dir, other, other))
		},
		"a cache that all may read": func(_, own, _ string) error { return os.Chmod(own, 0o755) },
		"a link as the cache": func(_, own, victim string) error {
			return errors.Join(os.Remove(own), os.Symlink(filepath.Dir(victim), own))
		},
		"a link as the counts":      func(_, own, victim string) error { return os.Symlink(victim, own+"/usage") },
		"a hard link as the counts": func(_, own, victim string) error { return os.Link(victim, own+"/usage") },
		"their bucket": func(_, own, _ string) error {
			return errors.Join(os.Mkdir(own+"/00", 0o700), os.Chown(own+"/00", other, other))
		},
	} {
		t.Run(name, func(t *testing.T) {
			dir, victim := filepath.Join(t.TempDir(), "cache"), filepath.Join(t.TempDir(), "victim")
			own := filepath.Join(dir, ownDir)
			must(t, errors.Join(os.MkdirAll(own, 0o700), os.WriteFile(victim, []byte("kept"), 0o600), prepare(dir, own, victim)))
			if _, err := Open(dir, MinBytes, quiet); !errors.Is(err, private.ErrShared) {
				t.Errorf("got %v", err)
			}
			beside, _ := os.ReadDir(filepath.Dir(victim))
			if text, _ := os.ReadFile(victim); string(text) != "kept" || len(beside) != 1 {
				t.Errorf("the victim holds %q, and its directory %v", text, beside)
			}
		})
	}
}

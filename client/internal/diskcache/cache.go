// Package diskcache keeps file data in a directory on a local disk, where it outlasts the
// process. A version's bytes never change, so nothing here can go stale.
//
// Invariants:
//   - Get returns the bytes that were put under the same key, or nothing. Every block is checked
//     as it is read. So nothing is ever synced, and any file may be lost or damaged at any time.
//   - Put never waits for the disk, and Get waits only for a limited time.
//   - Memory does not grow with the cache, because the directory is the only index.
//   - Any number of processes of one user may share a directory, and together they keep to its size.
package diskcache

import (
	"context"
	"errors"
	"fmt"
	"io/fs"
	"log/slog"
	"math/rand/v2"
	"os"
	"sync"
	"sync/atomic"
	"syscall"
	"time"

	"github.com/realmfs/realmfs/internal/realm"
)

const (
	// MinBytes is the smallest size. It leaves room beside the directories themselves.
	MinBytes = 16 << 20

	// The queue holds what has yet to be written. What does not fit is postponed.
	queueBytes, queueLength = 128 << 20, 4096
	writers                 = 4
	// maxPostponed bounds the ranges that wait to be fetched again. Any more are left out of the cache.
	maxPostponed = 1 << 15
	refetchers   = 4
	backlogPoll  = 20 * time.Millisecond
	// maxReads bounds the threads that a hung disk can hold.
	maxReads = 32
	// patience is how long Get and Close wait for the disk.
	patience = 2 * time.Second
	// reopenPatience is how long Reopen does.
	reopenPatience = 500 * time.Millisecond
	// restAfterFailure is how long nothing is written after a write has failed.
	restAfterFailure = 5 * time.Second
)

// Key names a range of a version. The range is either a whole object, or a run of
// checksum blocks. It may reach past the end of the version.
type Key struct {
	Cluster, Era    uint64
	Session, Number uint64
	Digest          realm.Digest
	Offset, Length  uint32
}

// Whole returns the key of the whole version.
func (k Key) Whole() Key {
	k.Offset, k.Length = 0, realm.ObjectSize
	return k
}

// Counters say what a cache has done since it was opened.
type Counters struct {
	ReadBytes    uint64 `json:"read_bytes"`
	WrittenBytes uint64 `json:"written_bytes"`
	SkippedBytes uint64 `json:"skipped_bytes"` // Not written, because the disk was slow, full or failing.
	Damaged      uint64 `json:"damaged"`       // Files that could not be read, or failed their checksums.
}

// Cache is safe for concurrent use.
type Cache struct {
	path  string
	limit int64
	log   *slog.Logger
	root  atomic.Pointer[os.Root] // Nil while the directory cannot be opened.

	gate    gate
	reads   chan struct{} // One token for each read that is under way.
	overdue atomic.Int32  // Reads that Get has given up, and that have yet to end.

	queue     chan fill
	filling   sync.Map     // The fill of each key that is in the queue, or being written.
	queued    atomic.Int64 // Bytes in the queue, or being written.
	postponed chan *postponement
	closing   atomic.Bool
	workers   sync.WaitGroup

	read, written, skipped, damaged atomic.Uint64

	mu      sync.Mutex
	failure error     // Of the latest write. The directory is opened afresh before the next.
	retryAt time.Time // When that may be.
}

type fill struct {
	key   Key
	data  []byte
	done  chan struct{} // Closed once it has been written or skipped.
	since time.Time
}

// postponement is a range for which the queue had no room.
type postponement struct {
	key     Key
	size    int
	refetch func() ([]byte, error)
}

// Open creates the directory if need be. It refuses one that is unsafe or that makes no
// sense. If only the disk is at fault, it returns a cache that keeps trying.
func Open(path string, limit int64, log *slog.Logger) (*Cache, error) {
	return openUntil(nil, path, limit, log)
}

// Reopen is Open for a program whose callers are waiting. If the disk hangs, the cache is empty until that answers.
func Reopen(path string, limit int64, log *slog.Logger) (*Cache, error) {
	return openUntil(time.After(reopenPatience), path, limit, log)
}

func openUntil(late <-chan time.Time, path string, limit int64, log *slog.Logger) (*Cache, error) {
	if limit < MinBytes {
		return nil, fmt.Errorf("its size must be at least %d MiB: %w", MinBytes>>20, syscall.EINVAL)
	}
	c := &Cache{
		path: path, limit: limit, log: log, reads: make(chan struct{}, maxReads),
		queue: make(chan fill, queueLength), postponed: make(chan *postponement, maxPostponed),
	}
	started := make(chan error, 1)
	c.workers.Go(func() { started <- c.start() })
	select {
	case err := <-started:
		if err != nil {
			return nil, err
		}
	case <-late:
		c.workers.Go(func() { c.noteFailure(nil, <-started) })
	}
	return c, nil
}

func (c *Cache) start() error {
	root, err := c.openRoot()
	switch {
	case err == nil:
		c.root.Store(root)
		c.workers.Go(func() { c.noteFailure(root, c.recountAll(root)) })
	case isDiskFault(err):
		c.noteFailure(nil, err)
	default:
		return err
	}
	for range writers {
		c.workers.Go(c.writeLoop)
	}
	for range refetchers {
		c.workers.Go(c.refetchLoop)
	}
	return nil
}

func (c *Cache) openRoot() (*os.Root, error) {
	defer c.gate.enter()()
	return openPrivate(c.path)
}

func isDiskFault(err error) bool {
	return errors.Is(err, syscall.EIO) || errors.Is(err, syscall.EROFS) || errors.Is(err, syscall.ENOSPC) ||
		errors.Is(err, syscall.EDQUOT) || errors.Is(err, syscall.EUCLEAN)
}

// Close writes what is queued, but not what is postponed. It leaves the workers behind if the disk hangs.
// Put must not be called any more.
func (c *Cache) Close() {
	c.closing.Store(true)
	close(c.queue)
	close(c.postponed)
	done := make(chan struct{})
	go func() {
		defer close(done)
		c.workers.Wait()
		c.replaceRoot(nil)
	}()
	select {
	case <-done:
	case <-time.After(patience):
	}
}

// Get returns a range, which is short only where the version ends.
func (c *Cache) Get(ctx context.Context, key Key) (data []byte, found bool) {
	root := c.root.Load()
	if root == nil || c.overdue.Load() > 0 {
		return nil, false
	}
	ctx, cancel := context.WithTimeout(ctx, patience)
	defer cancel()
	select {
	case c.reads <- struct{}{}:
	case <-ctx.Done():
		return nil, false
	}
	result := make(chan []byte, 1)
	go func() {
		result <- c.find(root, key)
		<-c.reads
	}()
	select {
	case data = <-result:
		c.read.Add(uint64(len(data)))
		return data, data != nil
	case <-ctx.Done():
		c.overdue.Add(1)
		go func() {
			<-result
			c.overdue.Add(-1)
		}()
		return nil, false
	}
}

// find looks in the entry of the whole version, and then in one of just the range.
func (c *Cache) find(root *os.Root, key Key) []byte {
	defer c.gate.enter()()
	whole := key.Whole()
	data := c.readOrRemove(root, entryOf(whole), key.Offset, key.Length)
	if data == nil && key != whole {
		data = c.readOrRemove(root, entryOf(key), 0, key.Length)
	}
	return data
}

// readOrRemove removes a bad file, so that a good one can take its place.
func (c *Cache) readOrRemove(root *os.Root, e entry, offset, length uint32) []byte {
	data, err := e.read(root, offset, length)
	if err != nil && !errors.Is(err, fs.ErrNotExist) && !errors.Is(err, fs.ErrClosed) {
		c.damaged.Add(1)
		_ = root.Remove(e.path()) // If it stays, it costs only time.
	}
	return data
}

// Put has a range written soon. The data must not change afterwards. If the disk is behind,
// Put lets go of the data, and refetch is called to get it again once the disk has caught up. That may be nil.
func (c *Cache) Put(key Key, data []byte, refetch func() ([]byte, error)) {
	if _, queued := c.enqueue(key, data); queued {
		return
	}
	if refetch != nil {
		select {
		case c.postponed <- &postponement{key, len(data), refetch}:
			return
		default:
		}
	}
	c.skipped.Add(uint64(len(data)))
}

// enqueue reports whether a range is now in the queue. It may have been there already.
func (c *Cache) enqueue(key Key, data []byte) (f fill, queued bool) {
	f, size := fill{key, data, make(chan struct{}), time.Now()}, int64(len(data))
	if earlier, found := c.filling.LoadOrStore(key, f); found {
		return earlier.(fill), true
	}
	if c.queued.Add(size) <= queueBytes {
		select {
		case c.queue <- f:
			return f, true
		default:
		}
	}
	c.finish(f)
	return f, false
}

func (c *Cache) finish(f fill) {
	c.queued.Add(-int64(len(f.data)))
	c.filling.Delete(f.key)
	close(f.done)
}

func (c *Cache) writeLoop() {
	for f := range c.queue {
		c.writeOrSkip(f)
		c.finish(f)
	}
}

// IsBehind reports whether more than half of the queue waits for the disk.
func (c *Cache) IsBehind() bool {
	return c.queued.Load() > queueBytes/2 || len(c.queue) > queueLength/2
}

// refetchLoop works only while the queue is short, so that it pushes nothing else out.
func (c *Cache) refetchLoop() {
	for p := range c.postponed {
		for !c.closing.Load() && c.IsBehind() {
			time.Sleep(backlogPoll)
		}
		if c.writableRoot() == nil || c.closing.Load() {
			c.skipped.Add(uint64(p.size))
			continue
		}
		if c.has(p.key) {
			continue // Another read has put it there meanwhile.
		}
		data, err := p.refetch()
		if err != nil {
			c.skipped.Add(uint64(p.size))
			continue
		}
		c.writeOrSkip(fill{key: p.key, data: data})
	}
}

func (c *Cache) writeOrSkip(f fill) {
	for range 2 { // A second try finds the directory made anew, if it had been removed.
		if c.tryWrite(f) {
			c.written.Add(uint64(len(f.data)))
			return
		}
	}
	c.skipped.Add(uint64(len(f.data)))
}

func (c *Cache) tryWrite(f fill) bool {
	root := c.writableRoot()
	if root == nil {
		return false
	}
	err := c.write(root, entryOf(f.key), f.data)
	c.noteFailure(root, err)
	return err == nil
}

// write gives a file its name last, so that no reader takes it for a damaged one.
// A file that a crash has left unfinished is evicted like any other.
func (c *Cache) write(root *os.Root, e entry, data []byte) error {
	defer c.gate.enter()()
	unfinished := fmt.Sprintf("%s.%x", e.path(), rand.Uint64())
	file, err := c.create(root, e.bucket(), unfinished, headerSize+int64(len(data)))
	if file == nil {
		return err
	}
	if err == nil {
		err = e.write(file, data)
	}
	if err = errors.Join(err, file.Close()); err == nil {
		err = root.Rename(unfinished, e.path())
	}
	if err != nil {
		_ = root.Remove(unfinished) // The first error says more.
	}
	return err
}

// writableRoot returns nil during the rest after a failure. It then opens the directory
// afresh, which may have been removed, or had another disk mounted on it.
func (c *Cache) writableRoot() *os.Root {
	c.mu.Lock()
	defer c.mu.Unlock()
	if c.failure == nil {
		return c.root.Load()
	}
	if time.Now().Before(c.retryAt) {
		return nil
	}
	root, err := c.openRoot()
	c.failure, c.retryAt = err, time.Now().Add(restAfterFailure)
	c.replaceRoot(root)
	return root
}

func (c *Cache) replaceRoot(root *os.Root) {
	if old := c.root.Swap(root); old != nil {
		_ = old.Close() // Nothing was written through it.
	}
}

// noteFailure ignores nil, and the errors of a root that has been replaced. It logs a lasting fault once.
func (c *Cache) noteFailure(root *os.Root, err error) {
	if err == nil {
		return
	}
	c.mu.Lock()
	defer c.mu.Unlock()
	if root != c.root.Load() {
		return
	}
	if time.Since(c.retryAt) > time.Minute {
		c.log.Warn("cannot write to the cache on disk; reads go to the stores meanwhile", "dir", c.path, "error", err)
	}
	c.failure, c.retryAt = err, time.Now()
	if !errors.Is(err, fs.ErrNotExist) {
		c.retryAt = c.retryAt.Add(restAfterFailure)
	}
}

// Counters returns the present counts.
func (c *Cache) Counters() Counters {
	return Counters{ReadBytes: c.read.Load(), WrittenBytes: c.written.Load(), SkippedBytes: c.skipped.Load(), Damaged: c.damaged.Load()}
}

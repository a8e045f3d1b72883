package engine

import (
	"sort"
	"sync"
	"time"

	"golang.org/x/sys/unix"
)

const (
	// recentBytes is at least maxBatch.
	recentBytes = 8 << 20
	hugePage    = 2 << 20
	// keepRecentFor is how long the ring outlasts the clients' last write.
	keepRecentFor = 5 * time.Second
)

// recent is the ring in which batches are put together, and which then answers reads of
// the large ones: direct writes leave nothing in the kernel's cache, and a new frame is often
// read at once. It asks for huge pages, since a disk takes one piece of memory faster than
// hundreds. The zero value is ready, and takes no memory until it is used.
type recent struct {
	mu      sync.RWMutex
	mapping []byte
	ring    []byte
	end     int64  // Of the last batch that was kept. It does not wrap around.
	batches []kept // In the order of their places, and of their starts.
}

// kept is a batch that is both in the ring and on the disk.
type kept struct {
	at          place
	start, size int64
}

// take returns aligned memory for the next batch. Only the appender calls it.
func (r *recent) take(size int) (_ []byte, err error) {
	r.mu.Lock()
	defer r.mu.Unlock()
	if r.mapping == nil {
		r.mapping, err = unix.Mmap(-1, 0, recentBytes+hugePage, unix.PROT_READ|unix.PROT_WRITE, unix.MAP_PRIVATE|unix.MAP_ANONYMOUS)
		if err != nil {
			return nil, err
		}
		r.ring = align(r.mapping, hugePage)[:recentBytes]
		_ = unix.Madvise(r.ring, unix.MADV_HUGEPAGE) // Small pages work too.
	}
	if left := recentBytes - r.end%recentBytes; left < int64(size) {
		r.end += left
	}
	for len(r.batches) > 0 && r.batches[0].start < r.end+int64(size)-recentBytes {
		r.batches = r.batches[1:]
	}
	return r.ring[r.end%recentBytes:][:size:size], nil
}

// keep says that what was last taken, a whole number of pages, is now at a place.
// A batch that is not kept leaves its memory to the next.
func (r *recent) keep(at place, size int) {
	r.mu.Lock()
	defer r.mu.Unlock()
	r.batches = append(r.batches, kept{at, r.end, int64(size)})
	r.end += int64(size)
}

// read reports whether it could fill a buffer with the bytes at a place.
func (r *recent) read(buffer []byte, at place) bool {
	r.mu.RLock()
	defer r.mu.RUnlock()
	i := sort.Search(len(r.batches), func(i int) bool { return r.batches[i].at > at }) - 1
	if i < 0 {
		return false
	}
	b := r.batches[i]
	skip := at.offset() - b.at.offset()
	if b.at.segment() != at.segment() || skip+int64(len(buffer)) > b.size {
		return false
	}
	copy(buffer, r.ring[b.start%recentBytes+skip:])
	return true
}

// release gives the memory back. No batch may be under way.
func (r *recent) release() {
	r.mu.Lock()
	defer r.mu.Unlock()
	if r.mapping != nil {
		_ = unix.Munmap(r.mapping) // It fails only for what is not mapped.
	}
	r.mapping, r.ring, r.batches = nil, nil, nil
}

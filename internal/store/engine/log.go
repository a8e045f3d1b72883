package engine

import (
	"errors"
	"fmt"
	"os"
	"slices"
	"sync"
	"syscall"
	"time"

	"github.com/cockroachdb/pebble/v2/vfs"

	"github.com/realmfs/realmfs/internal/process/durable"
)

const (
	// maxBatch bounds how long a small write can wait behind large ones.
	maxBatch = 4<<20 + 64<<10
	// maxQueued bounds the records that wait. Their bytes are their callers'.
	maxQueued = 4096
	// largeWrite is the size from which sparing a copy is worth a page of header.
	largeWrite = 256 << 10
	// largeBatch shows that writes are queueing up. Sparing copies then counts for more
	// than the speed of one write, and few of those bytes would be read in time.
	largeBatch = 2<<20 + 64<<10
)

// errBaseGone means that a record shares bytes that were freed while it waited.
var errBaseGone = errors.New("the base changed during the write")

// appender commits records in groups. It has no goroutine: the caller at the
// front of the queue writes and syncs for those behind it, and then hands over,
// so a lone write wakes nobody.
type appender struct {
	mu    sync.Mutex
	queue []*appending

	// aside says that this is not the log, but compaction's own segment, which is no
	// larger than its records. A crash may undo its moves, as it may any.
	aside bool

	// The rest belongs to the caller at the front.
	file   vfs.File // The active segment; nil until a record needs one.
	id     segmentID
	end    int64
	size   int64
	filled bool   // The last segment was sealed for being full.
	recent recent // Readers share this.
}

// appending is a record on its way. With no record, it seals the active segment.
type appending struct {
	record *record
	header []byte
	data   []byte
	padded bool
	at     place
	err    error
	turn   chan bool // Says whether it is to lead, or has been dealt with.
}

func newAppending(r *record, data []byte) *appending {
	a := &appending{record: r, header: r.encode(), data: data}
	if r.moved == 0 && len(data) >= largeWrite && len(data)%pageSize == 0 {
		a.header, a.padded = pad(a.header), true
	}
	return a
}

func (a *appending) size() int { return len(a.header) + len(a.data) }

// after returns where the record ends, if the one before it ends at an offset.
func (a *appending) after(offset int) int {
	if a.padded {
		offset = roundUp(offset)
	}
	return offset + a.size()
}

// append returns once the records are durable and in the index.
func (e *Engine) append(records ...*appending) error {
	l := &e.log
	for _, a := range records {
		a.turn = make(chan bool, 1)
	}
	l.mu.Lock()
	if len(l.queue) >= maxQueued {
		l.mu.Unlock()
		return ErrBusy
	}
	if len(l.queue) == 0 {
		records[0].turn <- true
	}
	l.queue = append(l.queue, records...)
	l.mu.Unlock()
	var err error
	for _, a := range records {
		if <-a.turn {
			e.lead()
		}
		if err == nil {
			err = a.err
		}
	}
	return err
}

func (e *Engine) lead() {
	l := &e.log
	limit := int(min(maxBatch, e.space.segmentSize()))
	l.mu.Lock()
	count, size := 1, l.queue[0].size()
	for l.queue[0].record != nil && count < len(l.queue) && l.queue[count].record != nil && l.queue[count].after(size) <= limit {
		count, size = count+1, l.queue[count].after(size)
	}
	batch := slices.Clone(l.queue[:count])
	l.mu.Unlock()

	e.appends.Add(1)
	if batch[0].record == nil {
		e.seal(l)
	} else if err := e.commit(l, batch, size); err != nil {
		for _, a := range batch {
			a.err = err
		}
	}
	e.appends.Add(1)

	l.mu.Lock()
	defer l.mu.Unlock()
	l.queue = slices.Delete(l.queue, 0, count)
	for _, a := range batch[1:] {
		a.turn <- false
	}
	if len(l.queue) > 0 {
		l.queue[0].turn <- true
	}
}

func (e *Engine) commit(l *appender, batch []*appending, size int) error {
	size = roundUp(size)
	if err := e.err(); err != nil {
		return err
	}
	if err := e.makeRoom(l, int64(size)); err != nil {
		return e.writeFailed(err)
	}
	if unwritten, unsynced := l.write(batch, size, e.config.Salt); unsynced != nil {
		// The kernel may have let go of the bytes, and would say nothing a second time.
		e.fail(fmt.Errorf("syncing %s: %w", e.segmentPath(l.id), unsynced))
		return e.err()
	} else if unwritten != nil {
		e.seal(l) // Its end is in doubt.
		return e.writeFailed(unwritten)
	}
	l.end += int64(size)
	e.written.Add(int64(size))
	return e.update(func(c *change) {
		for _, a := range batch {
			if a.record.moved != 0 {
				c.move(a.record, a.at, len(a.header))
			} else if !c.put(a.record, a.at, len(a.header)) {
				a.err = errBaseGone
			}
		}
		if e.segments[l.id].end = l.end; !l.aside {
			e.head.next = placeAt(l.id, l.end)
		}
	})
}

// write writes a batch of so many bytes, in one call, and syncs it.
func (l *appender) write(batch []*appending, size int, salt uint64) (unwritten, unsynced error) {
	onDisk := l.file.Fd() != vfs.InvalidFd // A file in memory may spoil what it is given, and needs no cache.
	inPlace := func(a *appending) bool { return onDisk && size > largeBatch && a.padded && isAligned(a.data) }
	copied := size
	for _, a := range batch {
		if inPlace(a) {
			copied -= len(a.data)
		}
	}
	buffer, err := l.recent.take(copied)
	if err != nil {
		return err, nil
	}
	var pieces [][]byte
	buffer, offset := buffer[:0], 0
	for _, a := range batch {
		start := a.after(offset) - a.size()
		a.at = placeAt(l.id, l.end+int64(start))
		sign(a.header, salt, a.at)
		buffer = append(append(buffer, make([]byte, start-offset)...), a.header...)
		if offset = start + a.size(); inPlace(a) {
			pieces, buffer = append(pieces, buffer, a.data), buffer[len(buffer):]
		} else {
			buffer = append(buffer, a.data...)
		}
	}
	buffer = append(buffer, make([]byte, size-offset)...)
	unwritten, unsynced = durable.Append(l.file, append(pieces, buffer)...)
	if unwritten == nil && unsynced == nil && onDisk && pieces == nil && size >= largeWrite {
		l.recent.keep(placeAt(l.id, l.end), size)
	}
	return unwritten, unsynced
}

func roundUp[N int | int64](n N) N { return (n + pageSize - 1) &^ (pageSize - 1) }

// writeFailed stops the engine, unless the disk is only full.
func (e *Engine) writeFailed(err error) error {
	if outOfSpace(err) && e.err() == nil {
		e.ranOut()
		return ErrNoSpace
	}
	e.fail(fmt.Errorf("writing a segment: %w", err))
	return e.err()
}

// makeRoom sees to it that the active segment has blocks for a batch, so that a
// full disk shows here, and not in a sync that could not be tried again.
func (e *Engine) makeRoom(l *appender, size int64) error {
	limit := e.space.segmentSize()
	if l.file != nil && l.end >= limit { // Never earlier, which would waste what is preallocated.
		e.seal(l)
		l.filled = true
	}
	if l.file == nil {
		if err := e.startSegment(l); err != nil {
			return err
		}
	}
	if l.end+size <= l.size {
		return nil
	}
	// Grow by doubling: a store with little data should take little disk. But a file
	// in many pieces has a block that lists them, which each sync must write too.
	step := min(max(l.size, 256<<10), 8<<20)
	if l.aside {
		step = 0
	} else if l.filled && e.space.stats().FreeBytes > 4*limit {
		step = limit
	}
	most := l.size + e.space.forSegments()
	target := max(l.end+size, min(l.size+step, limit, most))
	if target > most {
		return syscall.ENOSPC
	}
	if err := l.file.Preallocate(l.size, target-l.size); err != nil && !errors.Is(err, errors.ErrUnsupported) {
		return err
	}
	e.space.took(target - l.size)
	l.size = target
	e.mu.Lock()
	e.segments[l.id].size = target
	e.mu.Unlock()
	e.measureDisk()
	return nil
}

func (e *Engine) startSegment(l *appender) (err error) {
	fs, id := e.config.FS, segmentID(e.newest.Add(1))
	var file vfs.File
	var spare spare
	var reuse bool
	if !l.aside {
		spare, reuse = e.keeper.takeSpare()
	}
	if reuse {
		file, err = fs.ReuseForWrite(e.segmentPath(spare.id), e.segmentPath(id), vfs.WriteCategoryUnspecified)
		if errors.Is(err, os.ErrNotExist) { // A segment whose file is gone dies like any other.
			e.space.took(-spare.size)
			spare.size, reuse = 0, false
		}
	}
	if !reuse {
		file, err = fs.Create(e.segmentPath(id), vfs.WriteCategoryUnspecified)
	}
	if err != nil {
		if reuse {
			e.keeper.addSpare(spare)
		}
		return err
	}
	bypassCache(file)
	l.file, l.id, l.end, l.size = file, id, 0, spare.size
	e.mu.Lock()
	e.segments[id] = &segment{size: spare.size, changed: time.Now()}
	e.catalog.update(id, e.segments[id])
	e.mu.Unlock()
	if err := durable.SyncDir(fs, e.path(segmentsDir)); err != nil {
		e.fail(fmt.Errorf("syncing %s: %w", e.path(segmentsDir), err))
		return e.err()
	}
	return nil
}

// rest gives back the appender's memory, unless it is at work.
func (l *appender) rest() {
	l.mu.Lock()
	defer l.mu.Unlock()
	if len(l.queue) == 0 {
		l.recent.release()
	}
}

// seal ends the active segment, if there is one.
func (e *Engine) seal(l *appender) {
	if l.file == nil {
		return
	}
	_ = l.file.Close() // All that counts in it has been synced.
	l.file, l.filled = nil, false
	e.mu.Lock()
	defer e.mu.Unlock()
	e.segments[l.id].sealed = true
	e.catalog.update(l.id, e.segments[l.id])
}

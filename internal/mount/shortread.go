package mount

import (
	"slices"
	"syscall"
	"time"

	"github.com/realmfs/realmfs/client"
	"github.com/realmfs/realmfs/internal/wire"
)

// A page that cannot be filled safely is tried again for a while. The file may grow meanwhile,
// or the kernel take its size from some other answer.
const (
	shortReadPause = 5 * time.Millisecond
	shortReadLimit = 5 * time.Second
)

// pageRead is a request to fill pages.
type pageRead struct {
	thread  uint32
	offset  uint64
	single  bool // It is for one page.
	began   time.Time
	came    *calm
	dated   bool        // It is known to have been made in that calm.
	offered uint64      // The greatest size that the kernel has been told since it came.
	after   client.Attr // What it has read is no older.
	waited  bool
	faults  bool // It is for a mapping's last page, and has waited long enough.
}

// readWithoutFalseZeros reads for the page cache, by rule 2 (pages.go). If the file has become shorter
// than the kernel may believe, a short answer is safe only if the kernel takes its size from it.
//
// Several pages are asked for only by read-ahead. That can be refused, since the kernel then
// asks for each page as it needs it. A single page's error reaches the program, so that is the
// last resort.
func (r *request) readWithoutFalseZeros(file *client.File, buffer []byte, offset uint64) (int, error) {
	l := &r.node.length
	read := l.beginRead(r.caller.Pid, offset, uint64(len(buffer)) <= pageSize)
	defer l.endRead(read)
	for ; ; read.waited = true {
		var err error
		if read.after, err = file.Stat(r.ctx, client.Recent); err != nil {
			return 0, err
		}
		n, err := file.ReadAt(r.ctx, buffer, int64(offset))
		switch {
		case err != nil || n == len(buffer) || l.mayEndAt(offset+uint64(n), read):
			return n, err
		case !read.single:
			if l.hasOfferedOver(offset + uint64(n)) {
				r.forgetAttr(r.node) // It voids those answers, before the kernel asks again.
			}
			l.refuse(span{offset, offset + uint64(len(buffer))})
			return 0, syscall.ESTALE
		case n > 0 && time.Since(read.began) > wakeLimit && r.systemCall() == pageFault:
			// The zeros are right for a mapping, and an error would kill it. Others must not find them.
			read.faults = true
			r.node.pages.mirror.Outdate()
		case read.waited && time.Since(read.began) > shortReadLimit:
			return 0, syscall.ESTALE
		case wire.Sleep(r.ctx, shortReadPause) != nil:
			return 0, syscall.EINTR
		}
	}
}

func (l *length) beginRead(thread uint32, offset uint64, single bool) *pageRead {
	l.mu.Lock()
	defer l.mu.Unlock()
	read := &pageRead{thread: thread, offset: offset, single: single, began: time.Now()}
	read.dated, read.came = l.arriveLocked(thread), l.calmLocked()
	read.dated = read.dated || single && read.came.refused.has(span{offset, offset + 1})
	l.reads = append(l.reads, read)
	return read
}

func (l *length) endRead(read *pageRead) {
	l.mu.Lock()
	defer l.mu.Unlock()
	l.reads = slices.DeleteFunc(l.reads, func(other *pageRead) bool { return other == read })
}

func (l *length) hasOfferedOver(size uint64) bool {
	l.mu.Lock()
	defer l.mu.Unlock()
	return l.offered > size
}

func (l *length) refuse(s span) {
	l.mu.Lock()
	defer l.mu.Unlock()
	l.calmLocked().refused.add(s)
}

// mayEndAt reports whether a read may be answered short, and notes it if so.
func (l *length) mayEndAt(end uint64, read *pageRead) bool {
	l.mu.Lock()
	defer l.mu.Unlock()
	unsafe := end < l.uncut && !l.cutter.hasWoken() || end < l.most && !l.willTakeLocked(end, read)
	if unsafe && (!read.faults || end == read.offset) {
		return false
	}
	if end < l.most || read.waited {
		l.readers = append(l.readers, sleeper{read.thread, time.Now()})
	}
	if !read.after.Precedes(l.goal) { // Otherwise that refresh drops its pages.
		l.ceiling = min(l.ceiling, end)
	}
	l.seeLocked(read.after)
	l.offerLocked(end)
	l.departLocked(read.thread, read.dated && !unsafe)
	return true
}

// willTakeLocked reports whether the kernel will take its size from a short answer.
func (l *length) willTakeLocked(end uint64, read *pageRead) bool {
	c, patient := l.calmLocked(), time.Since(read.began) > wakeLimit
	if !read.single || c != read.came || read.offered > end {
		return false
	}
	sure := read.dated && l.offered <= end
	if end > read.offset {
		// Something may have crossed it before it came, but then others soon settle the size as a
		// rule. It cannot be refused on suspicion, since a mapping has a right to its last page.
		return sure || patient
	}
	// A page beyond the end would give the kernel its own offset for a size, and cross the answer
	// that has the true end. So that one goes first.
	lower := slices.ContainsFunc(l.reads, func(other *pageRead) bool { return other.offset < read.offset })
	return patient && !lower && (sure || read.began.Sub(l.stirred) > wakeLimit)
}

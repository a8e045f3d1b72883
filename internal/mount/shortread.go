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
	dated   bool   // It is known to have been made in that calm.
	offered uint64 // The greatest size that the kernel has been told since it came.
	waited  bool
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
		n, err := file.ReadAt(r.ctx, buffer, int64(offset))
		if err != nil || n == len(buffer) {
			return n, err
		}
		attr, err := file.Stat(r.ctx, client.Recent)
		if err != nil {
			return 0, err
		}
		l.see(attr)
		switch {
		case l.mayEndAt(offset+uint64(n), read):
			return n, nil
		case !read.single:
			r.forgetAttr(r.node) // So that the kernel asks again in a new calm.
			l.depart(read.thread, false)
			return 0, syscall.ESTALE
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
	l.reads = append(l.reads, read)
	return read
}

func (l *length) endRead(read *pageRead) {
	l.mu.Lock()
	defer l.mu.Unlock()
	l.reads = slices.DeleteFunc(l.reads, func(other *pageRead) bool { return other == read })
}

// mayEndAt reports whether a read may be answered short, and notes it if so.
func (l *length) mayEndAt(end uint64, read *pageRead) bool {
	l.mu.Lock()
	defer l.mu.Unlock()
	c := l.calmLocked()
	uncrossed := read.single && c == read.came && read.offered <= end
	// Something may have crossed it before it came, and then others soon settle the size as a rule.
	// If they don't, it is trusted. But a page beyond the end can be refused at no risk to a mapping.
	trusted := time.Since(read.began) > wakeLimit && (end > read.offset || read.began.Sub(l.stirred) > wakeLimit)
	willBeTaken := uncrossed && (read.dated && c.most <= end || trusted)
	if end < l.uncut && !l.cutter.hasWoken() || end < l.most && !willBeTaken {
		return false
	}
	if end < l.most || read.waited {
		l.readers = append(l.readers, sleeper{read.thread, time.Now()})
	}
	l.offerLocked(end)
	return true
}

package mount

import (
	"syscall"
	"time"

	"github.com/realmfs/realmfs/client"
	"github.com/realmfs/realmfs/internal/wire"
)

// Pages that cannot be filled safely are tried again for a while.
const (
	shortReadPause = 2 * time.Millisecond
	shortReadLimit = 10 * time.Second
)

// readWithoutFalseZeros reads for the page cache, by rule 2 (pages.go). The kernel fills the rest of
// a short answer with zeros, and gives them out as far as its size goes. It would take a new size from
// that answer, but not if anything has crossed it. So the size is lowered first (gauge.go).
func (r *request) readWithoutFalseZeros(file *client.File, buffer []byte, offset uint64) (int, error) {
	r.node.length.arrive(r.caller.Pid)
	n, safe, err := r.tryPages(file, buffer, offset, &shortRead{})
	if err != nil || safe {
		return n, err
	}
	g, unreachable := r.newGauge(span{offset, offset + uint64(len(buffer))})
	if unreachable != nil { // As after umount -l. Programs that still run there must be able to map a file that has shrunk.
		if n, safe, err = r.tryPages(file, buffer, offset, &shortRead{byEstimate: true}); err == nil && !safe {
			r.log.Warn("a file has shrunk, and the kernel cannot be told", "inode", r.node.id.Ino, "error", unreachable)
			return 0, syscall.ESTALE
		}
		return n, err
	}
	defer g.close()
	for began := time.Now(); time.Since(began) < shortReadLimit; {
		read := &shortRead{waited: true}
		if n, safe, err = r.tryPages(file, buffer, offset, read); err != nil || safe {
			return n, err
		}
		if g.lowerTo(read.after); wire.Sleep(r.ctx, shortReadPause) != nil {
			return 0, syscall.EINTR
		}
	}
	return 0, syscall.ESTALE
}

// tryPages reads, and reports whether the result may be given to the kernel.
func (r *request) tryPages(file *client.File, buffer []byte, offset uint64, read *shortRead) (n int, safe bool, err error) {
	if read.before, err = file.Stat(r.ctx, client.Recent); err != nil {
		return 0, false, err
	}
	if n, err = file.ReadAt(r.ctx, buffer, int64(offset)); err != nil {
		return 0, false, err
	}
	if read.after, err = file.Stat(r.ctx, client.Recent); err != nil {
		return 0, false, err
	}
	l := &r.node.length
	read.thread, read.end = r.caller.Pid, offset+uint64(n)
	if n < len(buffer) && !l.mayEndAt(*read) {
		return 0, false, nil
	}
	if l.outgrowsCut(read.after, read.end) && n > 0 {
		r.void(r.node)
	}
	return n, true, nil
}

// shortRead is a read for the page cache that may have met the file's end.
type shortRead struct {
	thread        uint32
	end           uint64
	before, after client.Attr
	waited        bool
	byEstimate    bool // The kernel's size cannot be measured.
}

// mayEndAt reports whether a read may be answered short, and notes it if so.
func (l *length) mayEndAt(read shortRead) bool {
	l.mu.Lock()
	defer l.mu.Unlock()
	if read.end < l.limit && (!read.byEstimate || read.end < l.most) {
		return false
	}
	if read.waited {
		l.readers = append(l.readers, sleeper{read.thread, time.Now()})
	}
	if !read.before.Precedes(l.goal) { // Otherwise that refresh drops its pages.
		l.ceiling = min(l.ceiling, read.end)
	}
	l.seeLocked(read.after)
	l.least = min(l.least, read.end)
	l.departLocked(read.thread, false)
	return true
}

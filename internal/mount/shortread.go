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
	l := &r.node.length
	l.arrive(r.caller.Pid)
	var g *gauge
	for began := time.Now(); ; {
		read := shortRead{thread: r.caller.Pid, waited: g != nil}
		var err error
		if read.before, err = file.Stat(r.ctx, client.Recent); err != nil {
			return 0, err
		}
		n, err := file.ReadAt(r.ctx, buffer, int64(offset))
		if err != nil || n == len(buffer) {
			return n, err
		}
		if read.after, err = file.Stat(r.ctx, client.Recent); err != nil {
			return 0, err
		}
		if read.end = offset + uint64(n); l.mayEndAt(read) {
			return n, nil
		}
		if g == nil {
			if g, err = r.newGauge(span{offset, offset + uint64(len(buffer))}); err != nil {
				r.log.Warn("a file has shrunk, and the kernel cannot be told", "inode", r.node.id.Ino, "error", err)
				return 0, syscall.ESTALE
			}
			defer g.close()
			began = time.Now()
		} else if time.Since(began) > shortReadLimit {
			return 0, syscall.ESTALE
		} else if wire.Sleep(r.ctx, shortReadPause) != nil {
			return 0, syscall.EINTR
		}
		g.lowerTo(read.after)
	}
}

// shortRead is a read for the page cache that has met the file's end.
type shortRead struct {
	thread        uint32
	end           uint64
	before, after client.Attr
	waited        bool
}

// mayEndAt reports whether a read may be answered short, and notes it if so.
func (l *length) mayEndAt(read shortRead) bool {
	l.mu.Lock()
	defer l.mu.Unlock()
	if read.end < l.limit {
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

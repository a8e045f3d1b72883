package mount

import (
	"syscall"
	"time"

	"github.com/realmfs/realmfs/client"
	"github.com/realmfs/realmfs/internal/mount/spans"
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
	g, err := r.newGauge(spans.Of(offset, offset+uint64(len(buffer))))
	if err != nil {
		r.log.Debug("the kernel's size cannot be measured", "inode", r.node.ID.Ino, "error", err)
		return r.readUnmeasured(file, buffer, offset)
	}
	defer g.close()
	for began := time.Now(); time.Since(began) < shortReadLimit; {
		read := &shortRead{waited: true}
		if n, safe, err = r.tryPages(file, buffer, offset, read); err != nil || safe {
			return n, err
		}
		// A write may be waiting for one of these pages before it raises the size. The kernel can do without read-ahead.
		if uint64(len(buffer)) > spans.PageSize && r.node.length.mayRiseOver(read.end) {
			break
		}
		if g.lowerTo(read.after); wire.Sleep(r.ctx, shortReadPause) != nil {
			return 0, syscall.EINTR
		}
	}
	return 0, syscall.ESTALE
}

// readUnmeasured is for a mount that cannot reach itself, as after umount -l. It goes by the estimate of
// the kernel's size. Read-ahead can be refused, since the kernel then asks for each page as it needs it.
// A mapping has a right to its last page, and the kernel takes the size from that unless something crosses it.
func (r *request) readUnmeasured(file *client.File, buffer []byte, offset uint64) (int, error) {
	read := &shortRead{waited: true, unmeasured: true}
	n, safe, err := r.tryPages(file, buffer, offset, read)
	if err == nil && !safe {
		return 0, syscall.ESTALE
	}
	if r.node.length.mayExceed(read.end) {
		r.node.pages.mirror.Outdate() // So that the next open or lock drops the page.
	}
	return n, err
}

// tryPages reads, and reports whether the result may be given to the kernel.
func (r *request) tryPages(file *client.File, buffer []byte, offset uint64, read *shortRead) (n int, safe bool, err error) {
	read.locked = spans.Of(offset, offset+uint64(len(buffer)))
	r.node.pages.fill(read.locked) // At each try, since a write does not wait to drop the pages of a read that it has put off.
	r.node.mapped.BeginFill(read.locked)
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
	read.lastPage = n > 0 && uint64(len(buffer)) <= spans.PageSize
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
	locked        spans.Span
	before, after client.Attr
	waited        bool
	unmeasured    bool
	lastPage      bool // It is for that alone.
}

// mayEndAt reports whether a read may be answered short, and notes it if so.
func (l *length) mayEndAt(read shortRead) bool {
	l.mu.Lock()
	defer l.mu.Unlock()
	if read.end < l.limit && (!read.unmeasured || read.end < l.most && !read.lastPage) {
		if l.overshoot.end > 0 {
			l.overshoot.refused.Add(read.locked.WholePages())
		}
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

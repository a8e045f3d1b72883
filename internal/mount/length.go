package mount

import (
	"sync"
	"syscall"
	"time"

	"github.com/realmfs/realmfs/client"
	"github.com/realmfs/realmfs/internal/wire"
)

// length bounds the size that the kernel has for a live file. The mount cannot know that size:
// the kernel discards an answer's, and the end that a short read shows, if anything else has
// stirred the file's attributes since it sent the request.
type length struct {
	mu          sync.Mutex
	least, most uint64
	rising      bool        // The kernel has yet to hear of least.
	newest      client.Attr // Of all that the mount has passed on.
	previous    uint64      // The size in the latest answer.
	stirring    int         // How many stirs are under way.
	stirs       uint64      // It counts their beginnings and ends, and the answers.
	stirsAtTell uint64      // As of the latest answer.
}

// reaches reports whether the kernel is sure to have this size at least.
func (l *length) reaches(size uint64) bool {
	l.mu.Lock()
	defer l.mu.Unlock()
	return size <= l.least && !l.rising
}

// tell notes an answer with attributes. Of two in a row, the kernel takes one at least.
func (l *length) tell(attr client.Attr) {
	l.mu.Lock()
	defer l.mu.Unlock()
	l.seeLocked(attr)
	if l.stirs == l.stirsAtTell && l.stirring == 0 {
		l.most = max(l.previous, l.newest.Size)
	}
	l.least, l.most, l.previous = min(l.least, attr.Size), max(l.most, attr.Size), attr.Size
	l.stirs++
	l.stirsAtTell = l.stirs
}

func (l *length) seeLocked(attr client.Attr) {
	if !attr.Precedes(l.newest) {
		l.newest = attr
	}
}

// impose notes a size that the kernel takes whatever has crossed: that of a truncation or a setattr.
func (l *length) impose(size uint64) {
	l.mu.Lock()
	defer l.mu.Unlock()
	l.least, l.most = min(l.least, size), size
	l.stirs++
}

// grew notes a write or a fallocate, at whose end the kernel raises its size by itself.
func (l *length) grew(end uint64) {
	l.mu.Lock()
	defer l.mu.Unlock()
	l.most = max(l.most, end)
	l.stirs++
}

// stir notes something that makes the kernel discard answers, until the result is called.
func (l *length) stir() (over func()) {
	count := func(more int) {
		l.mu.Lock()
		defer l.mu.Unlock()
		l.stirring += more
		l.stirs++
	}
	count(1)
	return func() { count(-1) }
}

// lengthen raises the kernel's size to the file's. Neither a page fault nor a write-back asks
// for it, so one that is too small gives SIGBUS, and cuts off stores without an error.
func (f *fileSystem) lengthen(n *node, attr client.Attr) {
	l := &n.length
	l.mu.Lock()
	l.seeLocked(attr)
	size := min(attr.Size, l.newest.Size) // A truncation may have overtaken attr.
	short := size > l.least
	l.least, l.most, l.rising = max(l.least, size), max(l.most, size), short
	l.mu.Unlock()
	if !short {
		return
	}
	defer l.stir()()
	f.kernel.ForgetAttr(n.number) // An older answer may be on its way.
	f.kernel.Lengthen(n.number, size)
	l.mu.Lock()
	defer l.mu.Unlock()
	l.rising = false
}

// A page that must be filled short waits for so many pauses for the kernel to take the new size.
const (
	shortReadPause  = 10 * time.Millisecond
	shortReadPauses = 20
)

// readWithoutFalseZeros reads for the page cache, by rule 2. If the file has become shorter than
// the kernel may believe, a short answer is safe only if the kernel takes its size from it.
//
// Several pages are asked for only by read-ahead. That can be refused, since the kernel then
// asks for each page as it needs it. A single page's error reaches the program, so that is the
// last resort.
func (r *request) readWithoutFalseZeros(file *client.File, buffer []byte, offset uint64) (int, error) {
	l := &r.node.length
	arrived := l.mark()
	for pauses := 0; ; pauses++ {
		n, err := file.ReadAt(r.ctx, buffer, int64(offset))
		if err != nil || n == len(buffer) {
			return n, err
		}
		single := uint64(len(buffer)) <= pageSize
		switch {
		case l.mayEndAt(offset+uint64(n), single, arrived):
			return n, nil
		case !single || pauses >= shortReadPauses && !l.isStirring() || pauses >= 50*shortReadPauses:
			return 0, syscall.ESTALE
		}
		if wire.Sleep(r.ctx, shortReadPause) != nil {
			return 0, syscall.EINTR
		}
	}
}

// mark returns a value that is the same later only if nothing has stirred meanwhile.
func (l *length) mark() uint64 {
	l.mu.Lock()
	defer l.mu.Unlock()
	return l.stirs - uint64(l.stirring)
}

func (l *length) isStirring() bool {
	l.mu.Lock()
	defer l.mu.Unlock()
	return l.stirring > 0
}

// mayEndAt reports whether a read that arrived at a mark may be answered short, and notes it if so.
func (l *length) mayEndAt(end uint64, single bool, arrived uint64) bool {
	l.mu.Lock()
	defer l.mu.Unlock()
	if end < l.most {
		if !single || l.stirs != arrived {
			return false
		}
		l.most = end
		l.stirs++
	}
	l.least = min(l.least, end)
	return true
}

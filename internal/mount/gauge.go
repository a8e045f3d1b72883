package mount

import (
	"errors"
	"slices"
	"time"

	"golang.org/x/sys/unix"

	"github.com/realmfs/realmfs/client"
	"github.com/realmfs/realmfs/internal/mount/spans"
)

// FUSE has no message that tells or lowers the kernel's size of a file. But statx shows that size through
// one of the mount's own descriptors (self.go), and the answer to a further lookup lowers it.

// void makes the kernel discard the answers that are under way. Unlike forgetAttr, it waits for nothing.
func (f *fileSystem) void(n *node) {
	defer n.length.stir()()
	f.kernel.ForgetAttr(n.Number)
}

// gauge reads and lowers the kernel's size of one node, for a read that has some of its pages locked.
type gauge struct {
	*fileSystem
	node   *node
	locked spans.Span
	fd     int
	// The latest try began at the size `from`, and closes `tried` when it is over.
	from  uint64
	tried chan struct{}
}

func (r *request) newGauge(locked spans.Span) (*gauge, error) {
	r.kernel.Relieve()
	g := &gauge{fileSystem: r.fileSystem, node: r.node, locked: locked}
	opened, abandoned := make(chan error), make(chan struct{})
	defer close(abandoned)
	go func() { // The first lookup at the top can wait for somebody who waits for the locked pages.
		var err error
		g.fd, err = g.self.open(g.node)
		select {
		case opened <- err:
		case <-abandoned:
			if err == nil {
				_ = unix.Close(g.fd) // It is only a path.
			}
		}
	}()
	select {
	case err := <-opened:
		if err != nil {
			return nil, err
		}
		g.node.length.countGauges(1)
		return g, nil
	case <-time.After(shortReadLimit):
		return nil, errors.New("the mount's own lookup takes too long")
	}
}

func (g *gauge) close() {
	_ = unix.Close(g.fd) // It is only a path.
	g.node.length.countGauges(-1)
}

// lowerTo begins to lower the kernel's size if that is too great, and otherwise measures it.
func (g *gauge) lowerTo(attr client.Attr) {
	size, err := g.size()
	switch {
	case err != nil:
	case size <= max(attr.Size, g.locked.Start):
		g.measure()
	case size != g.from || g.hasTried():
		g.node.length.suspect(size)
		g.node.length.lowerings.Add(1)
		g.from, g.tried = size, make(chan struct{})
		go g.lower(attr, g.tried) // Once it has taken the size, the kernel waits for the locked pages.
	}
}

func (g *gauge) hasTried() bool {
	select {
	case <-g.tried:
		return true
	default:
		return false
	}
}

func (g *gauge) size() (uint64, error) {
	var stat unix.Statx_t
	err := unix.Statx(g.fd, "", unix.AT_EMPTY_PATH|unix.AT_STATX_DONT_SYNC, unix.STATX_SIZE, &stat)
	return stat.Size, err
}

// measure gives length a limit that rests on no answer's being taken.
func (g *gauge) measure() {
	l := &g.node.length
	m := l.beginMeasuring()
	g.void(g.node)
	size, err := g.size()
	l.endMeasuring(m, size, err == nil)
}

func (g *gauge) lower(attr client.Attr, tried chan<- struct{}) {
	defer close(tried)
	// The kernel will clear the rest of the last page, and a pipe may refer to an old one.
	if last := spans.Of(attr.Size, attr.Size).WholePages(); !last.IsEmpty() && (last.End <= g.locked.Start || last.Start >= g.locked.End) {
		over := g.node.length.stir()
		g.kernel.ForgetPages(g.node.Number, int64(last.Start), int64(spans.PageSize))
		over()
	}
	over := g.node.length.beginOwnCut(attr.Size)
	if over == nil {
		return
	}
	defer over()
	if fd, err := g.self.lookUp(secret{g.node, &attr}); err == nil {
		_ = unix.Close(fd) // It is only a path.
	}
}

func (l *length) countGauges(more int) {
	l.mu.Lock()
	defer l.mu.Unlock()
	l.gauges += more
}

// suspect notes a size that the kernel has been seen to have.
func (l *length) suspect(size uint64) {
	l.mu.Lock()
	defer l.mu.Unlock()
	l.most = max(l.most, size)
}

// measurement has the greatest size that the kernel may take after it has been measured.
type measurement struct{ offered uint64 }

// imminentLocked returns the greatest size that the kernel may be about to take, whatever crosses.
func (l *length) imminentLocked() uint64 {
	if time.Since(l.forcedAt) > wakeLimit {
		return l.overshoot.end
	}
	return max(l.overshoot.end, l.forced)
}

func (l *length) mayRiseOver(size uint64) bool {
	l.mu.Lock()
	defer l.mu.Unlock()
	return l.imminentLocked() > size
}

func (l *length) beginMeasuring() *measurement {
	l.mu.Lock()
	defer l.mu.Unlock()
	m := &measurement{offered: l.imminentLocked()}
	l.measurements = append(l.measurements, m)
	return m
}

func (l *length) endMeasuring(m *measurement, size uint64, known bool) {
	l.mu.Lock()
	defer l.mu.Unlock()
	l.measurements = slices.DeleteFunc(l.measurements, func(other *measurement) bool { return other == m })
	if known {
		l.limit = min(l.limit, max(size, m.offered))
		l.most = min(l.most, l.limit)
	}
}

package mount

import (
	"context"
	"math"
	"slices"
	"sync"
	"sync/atomic"
	"time"

	"github.com/realmfs/realmfs/client"
	"github.com/realmfs/realmfs/internal/wire"
)

// length bounds the size that the kernel has for a live file. The kernel discards the one in an
// answer if since it made the request it has taken another answer, or been stirred: by a
// notification, a write or a setattr.
type length struct {
	mu sync.Mutex
	// least and limit are bounds, and only a measurement lowers limit (gauge.go). most is an
	// estimate that costs nothing, and serves to spare notifications.
	least, most, limit uint64
	rising             bool        // The kernel has yet to hear of least.
	newest             client.Attr // Of all that the mount has passed on.
	offered            uint64      // The greatest size that it has been told since the latest stirs began.
	stirring           int         // How many stirs are under way.
	calm               *calm       // Nil during a stir, and until something happens after it.
	// goal is what the latest refresh aims at. A page that has been filled since ends at ceiling.
	goal    client.Attr
	ceiling uint64
	// forced is the greatest recent size that the kernel takes whatever has crossed. It may not have yet.
	forced    uint64
	forcedAt  time.Time
	overshoot overshoot
	// readers have had pages cut short. Each looks at the size when it wakes, so nothing may stir before.
	readers      []sleeper
	gauges       int // How many reads are lowering the size. A stir would undo that.
	measurements []*measurement
	cuts         []*cut

	lowerings atomic.Uint64 // How often a read has tried to lower the size.
}

// sleeper is a thread that has an answer, and may not have acted on it yet. Its next request shows
// that it has. Nothing else does, and it may make none, so after wakeLimit it is taken to have.
type sleeper struct {
	thread uint32
	since  time.Time
}

const wakeLimit = 250 * time.Millisecond

func (s sleeper) hasWoken() bool { return time.Since(s.since) > wakeLimit }

// calm is a time without stirs. The stir before it has voided all answers from before that stir.
// So once the kernel has dealt with an answer to a request that it made in the calm, its size is
// within `offered`. Only a thread's later requests show when it made one, and dealt with it.
type calm struct {
	witnesses map[uint32]testimony
}

type testimony int

const (
	answered testimony = iota + 1 // The thread's next request will have been made in this time.
	toldSize                      // It has had a size in answer to such a request.
)

// maxWitnesses bounds what a file keeps of threads that never come back.
const maxWitnesses = 256

func (l *length) calmLocked() *calm {
	if l.stirring > 0 {
		return &calm{}
	}
	if l.calm == nil {
		l.calm = &calm{}
	}
	return l.calm
}

// reaches reports whether the kernel is sure to have this size at least.
func (l *length) reaches(size uint64) bool {
	l.mu.Lock()
	defer l.mu.Unlock()
	return size <= l.least && !l.rising
}

// mayExceed reports whether the kernel may have a greater size.
func (l *length) mayExceed(size uint64) bool {
	l.mu.Lock()
	defer l.mu.Unlock()
	return size < l.most
}

// arrive notes a thread's request.
func (l *length) arrive(thread uint32) {
	l.mu.Lock()
	defer l.mu.Unlock()
	l.readers = slices.DeleteFunc(l.readers, func(s sleeper) bool { return s.thread == thread || s.hasWoken() })
	l.cuts = slices.DeleteFunc(l.cuts, func(c *cut) bool { return thread != 0 && c.thread == thread || c.isOver() })
	if c := l.calmLocked(); c.witnesses[thread] == toldSize {
		l.most, c.witnesses = min(l.most, l.offered), nil
	}
}

// depart notes that a thread's request is answered, with a size or without.
func (l *length) depart(thread uint32, withSize bool) {
	l.mu.Lock()
	defer l.mu.Unlock()
	l.departLocked(thread, withSize)
}

func (l *length) departLocked(thread uint32, withSize bool) {
	switch c := l.calmLocked(); {
	case l.offered >= l.most: // There is nothing to learn.
	case withSize && c.witnesses[thread] == answered:
		c.witnesses[thread] = toldSize
	case c.witnesses == nil || len(c.witnesses) >= maxWitnesses:
		c.witnesses = map[uint32]testimony{thread: answered}
	default:
		c.witnesses[thread] = max(c.witnesses[thread], answered)
	}
}

// tell notes an answer with attributes.
func (l *length) tell(attr client.Attr) {
	l.mu.Lock()
	defer l.mu.Unlock()
	l.seeLocked(attr)
	l.allowLocked(attr.Size)
	l.least, l.most, l.offered = min(l.least, attr.Size), max(l.most, attr.Size), max(l.offered, attr.Size)
}

func (l *length) seeLocked(attr client.Attr) {
	if !attr.Precedes(l.newest) {
		l.newest = attr
	}
}

// allowLocked notes a size that the kernel may take.
func (l *length) allowLocked(size uint64) {
	l.limit = max(l.limit, size)
	for _, m := range l.measurements {
		m.offered = max(m.offered, size)
	}
}

// forceLocked notes a size that it will take even if a notification comes first.
func (l *length) forceLocked(size uint64) {
	if l.allowLocked(size); size >= l.forced || time.Since(l.forcedAt) > wakeLimit {
		l.forced, l.forcedAt = size, time.Now()
	}
}

// impose notes a size that the kernel takes whatever has crossed: that of a truncation or a setattr.
func (l *length) impose(size uint64) {
	l.mu.Lock()
	defer l.mu.Unlock()
	if !l.rising {
		l.forced = 0 // Earlier writes and truncations are over, since the kernel has locked the file.
	}
	l.forceLocked(size)
	l.least, l.most, l.calm = min(l.least, size), size, nil
}

// grew notes a write or a fallocate, at whose end the kernel raises its size by itself.
func (l *length) grew(end uint64) {
	l.mu.Lock()
	defer l.mu.Unlock()
	l.forceLocked(end)
	l.most, l.offered, l.calm = max(l.most, end), max(l.offered, end), nil
}

// stir notes the beginning of a stir. The result notes its end.
func (l *length) stir() (over func()) {
	count := func(more int) {
		l.mu.Lock()
		defer l.mu.Unlock()
		if l.stirring == 0 {
			l.offered = 0
		}
		l.stirring, l.calm = l.stirring+more, nil
	}
	count(1)
	return func() { count(-1) }
}

// awaitReaders must come before a stir.
func (l *length) awaitReaders(ctx context.Context) {
	for began := time.Now(); l.isGauged() && time.Since(began) < wakeLimit && wire.Sleep(ctx, time.Millisecond) == nil; {
		continue
	}
	l.mu.Lock()
	earlier := slices.Clone(l.readers)
	l.mu.Unlock()
	for _, reader := range earlier {
		for l.sleeps(reader) && wire.Sleep(ctx, time.Millisecond) == nil {
			continue
		}
	}
}

func (l *length) isGauged() bool {
	l.mu.Lock()
	defer l.mu.Unlock()
	return l.gauges > 0 && l.overshoot.end == 0 // Otherwise the gauge waits for the write.
}

func (l *length) sleeps(reader sleeper) bool {
	l.mu.Lock()
	defer l.mu.Unlock()
	return !reader.hasWoken() && slices.Contains(l.readers, reader)
}

// notify sends the kernel a notification, which is a stir.
func (f *fileSystem) notify(n *node, send func()) {
	f.kernel.Relieve()
	defer n.length.stir()()
	n.length.awaitReaders(f.ctx)
	send()
}

// lengthen raises the kernel's size to the file's. Neither a page fault nor a write-back asks
// for it, so one that is too small gives SIGBUS, and cuts off stores without an error.
func (f *fileSystem) lengthen(n *node, attr client.Attr) {
	l := &n.length
	if l.reaches(attr.Size) {
		return
	}
	f.notify(n, func() {
		if size := l.rise(f.ctx, attr); size > 0 {
			f.kernel.ForgetAttr(n.Number) // An older answer may be on its way.
			n.runs.noteSize(size)
			f.kernel.Lengthen(n.Number, size)
		}
		l.mu.Lock()
		defer l.mu.Unlock()
		l.rising = false
	})
}

// rise returns the size to give the kernel. That is less than attr's, if a truncation has overtaken it.
func (l *length) rise(ctx context.Context, attr client.Attr) uint64 {
	target := func() uint64 { return min(attr.Size, l.newest.Size, l.ceiling) }
	l.awaitCuts(ctx, target)
	defer l.mu.Unlock()
	size := target()
	l.forceLocked(size)
	l.least, l.most, l.rising = max(l.least, size), max(l.most, size), true
	return size
}

// beginRefresh returns the newest attributes that are known, which may be these.
func (l *length) beginRefresh(attr client.Attr) client.Attr {
	l.mu.Lock()
	defer l.mu.Unlock()
	l.seeLocked(attr)
	l.goal, l.ceiling = l.newest, math.MaxUint64
	return l.goal
}

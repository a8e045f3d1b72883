package pagecache

import (
	"context"
	"fmt"
	"time"

	"github.com/realmfs/realmfs/internal/mount/spans"
	"github.com/realmfs/realmfs/internal/wire"
)

// FUSE has no message that tells or lowers the kernel's size of a file, so the mount becomes its own caller. Its call
// that lowers the size, a cut, goes on to wait for locked pages, whose fills may be waiting for that size.
// So the mount watches the size meanwhile, and lets the fills go on as soon as it has fallen.

const (
	// The pause between two measurements doubles, from the first of these to the second.
	shortestPause, longestPause = 50 * time.Microsecond, 10 * time.Millisecond
	// lockPatience bounds a wait for the inode's lock by somebody who may be holding it, as a seek to the end does.
	lockPatience = 100 * time.Millisecond
	// shrinkLimit ends the tries. A write that will raise the size may be waiting in the kernel for the page of
	// a stalled fill. Nothing shows that, and only the fill's failure ends it.
	shrinkLimit = 2 * time.Second
)

// shrink is one effort to bring the upper bound of the kernel's size down to the file's size.
type shrink struct {
	err error // Set when it is over.

	rounds  int // How many measurements have begun.
	fitted  int // The latest of them in which the kernel's size was no greater than the file's.
	tries   int // How many cuts it has begun.
	waiters int // The callers of Follow that wait for it.

	needsLease bool   // Its next cut does, by rule 7.
	release    func() // Set while it keeps the lease.
}

// cut is a call of Shorten.
type cut struct {
	size      uint64
	cancelled bool // The kernel is being given another size.
}

func (f *File) hasCut() bool {
	f.mu.Lock()
	defer f.mu.Unlock()
	return f.cut != nil
}

func (f *File) cancelCutLocked(size uint64) {
	if f.cut != nil && f.cut.size < size {
		f.cut.cancelled = true
	}
}

// awaitShorterLocked returns once the kernel has been seen to have no more than the file's size. A change that waits for
// the servers can keep the kernel from taking a size. A stat or an open must not wait for that, and no seek can be under way.
func (f *File) awaitShorterLocked(ctx context.Context) error {
	s := f.beginShrinkLocked()
	rounds, tries := s.rounds, s.tries
	s.waiters++
	f.awaitLocked(ctx, func() bool { return f.shrink != s || s.fitted > rounds || s.tries > tries+2 && f.changes.Load() > 0 })
	s.waiters--
	if f.shrink != s && s.rounds == rounds && s.err == nil && ctx.Err() == nil {
		return f.awaitShorterLocked(ctx) // That effort was over before it knew of this caller's size.
	}
	return s.err
}

// beginShrinkLocked returns the effort that is under way, or a new one.
func (f *File) beginShrinkLocked() *shrink {
	if f.shrink == nil {
		s := &shrink{}
		f.shrink = s
		go func() {
			err := f.runShrink(s)
			f.update(func() { s.err, f.shrink = err, nil })
			if s.release != nil {
				defer s.release()
				f.update(func() { f.awaitLocked(f.ctx, func() bool { return f.cuts == 0 }) })
			}
		}()
	}
	return f.shrink
}

func (f *File) runShrink(s *shrink) error {
	f.update(func() { s.rounds++ })
	// As a rule the file has only been written since the caller looked.
	attr, err := f.inode.Stat(f.ctx)
	if err != nil || !f.MayExceed(attr.Size) && !f.hasCut() {
		return err
	}
	gauge, err := f.inode.OpenGauge()
	f.update(func() { f.unreachable = err != nil })
	if err != nil {
		// Otherwise the last page of a file that has ever been longer would fail for good.
		f.update(func() { f.size.high = f.size.expected })
		if !f.MayExceed(attr.Size) {
			return nil
		}
		return fmt.Errorf("%w: %s", errTooLong, err.Error()) // The caller must not get that error's number.
	}
	defer gauge.Close()
	var waited time.Duration // It leaves out the time for which the mount has not run.
	for pause := shortestPause; waited < shrinkLimit; pause = min(2*pause, longestPause) {
		done, err := f.shrinkOnce(s, gauge, waited >= lockPatience)
		if done || err != nil {
			return err
		}
		if s.needsLease && s.release == nil {
			s.release = f.inode.KeepLease()
		}
		if err := wire.Sleep(f.ctx, pause); err != nil {
			return err
		}
		if f.changes.Load() == 0 || waited < lockPatience {
			waited += pause
		}
	}
	return errTooLong
}

// shrinkOnce measures the kernel's size, and begins whatever is needed next.
func (f *File) shrinkOnce(s *shrink, gauge Gauge, impatient bool) (done bool, _ error) {
	var outstanding uint64
	f.update(func() {
		s.rounds++
		outstanding = f.size.beginMeasurement()
	})
	attr, err := f.inode.Stat(f.ctx)
	if err != nil {
		return false, err
	}
	measured, err := gauge.Size()
	if err != nil {
		return false, err
	}
	f.mu.Lock()
	defer f.mu.Unlock()
	defer f.wakeLocked()
	f.seeLocked(attr)
	f.size.measured(measured, outstanding)
	if f.cut != nil && measured <= f.cut.size {
		f.cut.cancelled, f.cut = true, nil
	}
	if measured <= attr.Size {
		s.fitted = s.rounds
	}
	callRises := f.size.call.size > attr.Size
	if callRises {
		f.lockInodeLocked()
	}
	isOvertaken := attr.Precedes(f.newest) || max(f.size.allowed, f.size.rise.size, f.size.late) > attr.Size
	if measured > attr.Size && f.cut == nil && !isOvertaken && (!callRises || impatient && s.waiters > 0) {
		if s.needsLease = f.mappable > 0 && f.end > 0; !s.needsLease || s.release != nil {
			s.tries++
			f.beginCutLocked(attr.Size, s.needsLease)
		}
	}
	return f.size.high <= attr.Size && f.cut == nil, nil
}

func (f *File) beginCutLocked(size uint64, isGuarded bool) {
	c := &cut{size: size}
	f.cut = c
	f.cuts++
	f.size.allow(c.size)
	go func() {
		// The kernel will clear the rest of the last page in place, and a pipe may refer to that page.
		if c.size%spans.PageSize != 0 {
			f.changes.Add(1) // This too can wait for the servers.
			f.drop(spans.Of(c.size-1, c.size))
			f.EndChange()
		}
		if isGuarded {
			defer f.guard(c)()
		}
		f.inode.Shorten(c.size, func() bool {
			f.mu.Lock()
			defer f.mu.Unlock()
			return !c.cancelled
		})
		f.update(func() {
			f.cuts--
			if f.cut == c {
				f.cut = nil
			}
		})
	}()
}

// guard holds this mount's changes back, and cancels a cut that an earlier one may have overtaken.
func (f *File) guard(c *cut) (done func()) {
	f.update(func() {
		f.guardedCuts++
		c.cancelled = c.cancelled || f.changes.Load() > 0
	})
	if attr, err := f.inode.Stat(f.ctx); err != nil || attr.Size > c.size {
		f.update(func() { c.cancelled = true })
	}
	return func() { f.update(func() { f.guardedCuts-- }) }
}

// lockInodeLocked finds out when the latest call is over. It keeps the next one out until the size has been
// lowered, or an append would take its place from the old size, and raise the size to that again.
func (f *File) lockInodeLocked() {
	if f.locking {
		return
	}
	f.locking = true
	go func() {
		defer f.update(func() { f.locking = false })
		f.inode.WhileLocked(func() {
			f.Locked()
			f.mu.Lock()
			defer f.mu.Unlock()
			s := f.shrink
			f.awaitLocked(f.ctx, func() bool { return s == nil || f.shrink != s })
		})
	}()
}

// awaitCallLocked waits for the end of the latest call. If the inode stays locked, that is by a later one.
func (f *File) awaitCallLocked() {
	ctx, cancel := context.WithTimeout(f.ctx, lockPatience)
	defer cancel()
	f.lockInodeLocked()
	latest := f.size.call
	f.awaitLocked(ctx, func() bool { return f.size.call != latest || !f.locking })
}

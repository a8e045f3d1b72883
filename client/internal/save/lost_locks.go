package save

import (
	"context"
	"slices"
	"sync/atomic"
	"time"

	"github.com/realmfs/realmfs/internal/wire"
)

// lostLocks has the handles that have held the client up by losing a lock. A reset ends the hold-up, and leaves them here.
type lostLocks struct {
	any     atomic.Bool // Files is not empty.
	files   []*File
	flushed time.Time // When one of them last had a close(2).
}

func (l *lostLocks) add(f *File) {
	if !slices.Contains(l.files, f) {
		l.files = append(l.files, f)
	}
	l.any.Store(true)
}

func (l *lostLocks) noteFlush(f *File) {
	if slices.Contains(l.files, f) {
		l.flushed = time.Now()
	}
}

// LostLocks returns the owners (see Attach) of the handles that have lost a lock, and have not let go of it. Their programs still
// believe that they hold it, so the caller should refuse their changes after a reset too. As a rule it costs nothing.
func (c *Committer) LostLocks() (owners []any) {
	l := &c.lostLocks
	if !l.any.Load() {
		return nil
	}
	c.mu.Lock()
	defer c.mu.Unlock()
	l.files = slices.DeleteFunc(l.files, func(f *File) bool { return !f.inode.locks.lost.through(f) })
	l.any.Store(len(l.files) > 0)
	for _, f := range l.files {
		owners = append(owners, f.owner)
	}
	return owners
}

// KeepsLostLocks reports whether LostLocks has any, after a wait for the Release of those that may have just had their last close(2).
func (c *Committer) KeepsLostLocks(ctx context.Context) bool {
	for began := time.Now(); len(c.LostLocks()) > 0; {
		c.mu.Lock()
		stays := time.Since(c.lostLocks.flushed) >= closeGrace
		c.mu.Unlock()
		if stays || time.Since(began) >= closeGrace || wire.Sleep(ctx, closeGrace/100) != nil {
			return true
		}
	}
	return false
}

package save

import (
	"context"
	"time"

	"github.com/realmfs/realmfs/client/internal/conn"
	"github.com/realmfs/realmfs/internal/wire"
)

// A killed program cannot end until its mapped writes have been written back, and no signal ends that wait in the
// kernel. So while the servers are away, write-backs may overdraw the backlog and the session's room at the stores.
// The overdraft is a share of the space that was free before, since nothing may overtake a write that finds none.

const (
	// stallTime is how long a log must stand still beside a waiting write-back before the servers count as away.
	stallTime = 400 * time.Millisecond
	// overdrawnBacklogs bounds the memory, in multiples of Config.DirtyBytes.
	overdrawnBacklogs = 8
	// overdraftOneIn is the part of the free space that the overdrafts of all sessions add up to.
	overdraftOneIn = 4
)

// overdraft is a session's. Committer.mu guards it.
type overdraft struct {
	limit   int64       // How far write-backs may raise credit.spent. It is 0 from each commit's answer until the next stall.
	granted conn.Signal // Raised when that is set.
	moved   time.Time   // When a job, a commit or a write-back last ended, or the watch began.
	waiting int         // Write-backs on their way into the log.
	watched bool
}

// countWriteBacksLocked accompanies each one's arrival and end.
func (s *Session) countWriteBacksLocked(more int) {
	c := s.committer
	o := &s.overdraft
	if more < 0 {
		o.moved = time.Now()
	}
	if o.waiting += more; o.waiting == 0 || o.watched {
		return
	}
	o.watched, o.moved = true, time.Now()
	c.conn.Go(func() {
		for watched := true; watched && wire.Sleep(s.ctx, stallTime/4) == nil; {
			c.mu.Lock()
			if watched = o.waiting > 0; watched && o.limit == 0 && time.Since(o.moved) >= stallTime && !c.stores.Carrying() {
				s.grantOverdraftLocked()
			}
			o.watched = watched
			c.mu.Unlock()
		}
	})
}

func (s *Session) grantOverdraftLocked() {
	c := s.committer
	if c.freeShare > 0 && !s.credit.scarce && !c.stores.Full() {
		s.overdraft.limit = s.settled() + int64(c.freeShare/overdraftOneIn)
		s.overdraft.granted.Raise()
		c.changed.Raise()
	}
}

// overdrawsLocked reports whether a write need wait for neither the backlog nor room.
func (s *Session) overdrawsLocked(w *Write, footprint int64) bool {
	return w.WriteBack && s.credit.spent+footprint < s.overdraft.limit && s.log.DirtyBytes() < overdrawnBacklogs*s.committer.config.DirtyBytes
}

// until returns a context that also ends when a channel is closed.
func until(ctx context.Context, event <-chan struct{}) (context.Context, context.CancelFunc) {
	ctx, cancel := context.WithCancel(ctx)
	go func() {
		defer cancel()
		select {
		case <-event:
		case <-ctx.Done():
		}
	}()
	return ctx, cancel
}

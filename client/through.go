package client

import (
	"context"
	"slices"
	"time"

	"github.com/realmfs/realmfs/internal/realm"
)

// A write that has returned comes before all that follows, so the next create waits
// for its staging and its commit, and the kernel keeps the directory locked meanwhile.
// But a write that has yet to return has no place in that order. So where many threads
// save files of one write each, the caller waits in that write, and not in the close
// that would follow. Nobody else then waits for it.
const (
	// wholeStreak is how many new files in a row must have had one write, for the next
	// to be taken for such a file. A wrong guess costs it a commit and a new lease.
	wholeStreak = 8
	// crowdedFor spans the moments when all the threads have been answered at once.
	crowdedFor = 50 * time.Millisecond
	// throughPatience bounds the wait, so that an outage holds up no write for long.
	throughPatience = 250 * time.Millisecond
	// createGap is how soon a create follows the last one's answer, if it was queued
	// at the directory's lock.
	createGap = 3 * time.Millisecond
)

// noteWrites keeps the streak, after a change by a handle or as it is closed.
func (f *File) noteWrites() {
	switch c := f.client; {
	case !f.created:
	case f.writes == 2 && !f.closed:
		c.wholeFiles = 0
	case f.writes == 1 && f.closed:
		c.wholeFiles = min(c.wholeFiles+1, wholeStreak)
	}
}

func (w *waiters) crowded() bool { return time.Since(w.met) < crowdedFor }

// seemsWhole reports whether the write just recorded is likely to be all of its file,
// and to be in somebody's way.
func (f *File) seemsWhole() bool {
	c, n := f.client, f.inode
	return c.wholeFiles == wholeStreak && (c.waiters.count > 0 || c.waiters.crowded()) && len(c.ties) == 0 &&
		f.created && f.writes == 1 && !f.synchronous &&
		n.writers == 1 && len(n.changes) == 1 && n.size() < realm.ObjectSize
}

// writeThrough waits, with Client.mu held, for the commit of the write just recorded.
// The lease goes with it, so nothing more is logged for the file that could overtake it.
func (f *File) writeThrough(ctx context.Context, s *session) error {
	c, n := f.client, f.inode
	ch := n.changes[0]
	ch.awaited = true
	defer func() { ch.awaited = false }()
	c.release(n)

	ctx, cancel := context.WithTimeout(ctx, throughPatience)
	defer cancel()
	c.waiters.enter()
	defer c.waiters.leave()
	for !s.ended && slices.Contains(n.changes, ch) && c.await(ctx, n.changed.next()) == nil {
	}
	return f.failure()
}

// order gives a write whose caller still waits its place in the order after all,
// since somebody has seen it or relies on it.
func (n *inode) order() {
	for _, ch := range n.changes {
		ch.awaited = false
	}
}

// creates follows, for each shard, a directory at whose lock creates are queued. That lock
// lets one through for each commit, and a shard takes one commit at a time. So awaited
// writes and other creates go along with its next: a commit of theirs would make it wait.
type creates map[realm.Shard]*hotDir

type hotDir struct {
	ino      uint64
	answered time.Time // Zero while its create is under way.
	queued   bool      // The last one came within createGap of the answer to the one before.
	timer    *time.Timer
}

func (hot *hotDir) justAnswered() bool { return time.Since(hot.answered) < createGap }

// expected reports whether a create is about to come.
func (all creates) expected(shard realm.Shard) bool {
	hot := all[shard]
	return hot != nil && hot.queued && hot.justAnswered()
}

func (e *entry) createsIn() (dir uint64) { return e.op.GetMake().GetPlace().GetDir() }

func (all creates) arrived(e *entry) {
	if hot := all[e.shard]; hot != nil && hot.ino == e.createsIn() {
		hot.queued, hot.answered = hot.justAnswered(), time.Time{}
	}
}

// createAnswered also sees to it that nothing waits for ever for the next. A directory
// keeps its place for as long as it has a queue.
func (c *Client) createAnswered(s *session, e *entry) {
	dir, hot := e.createsIn(), s.creates[e.shard]
	switch {
	case c.wholeFiles < wholeStreak || !c.waiters.crowded():
		delete(s.creates, e.shard)
		return
	case hot == nil:
		hot = &hotDir{timer: time.AfterFunc(createGap, func() {
			c.mu.Lock()
			defer c.mu.Unlock()
			c.dispatch(s)
		})}
		s.creates[e.shard] = hot
	case hot.ino == dir:
	case hot.justAnswered() || hot.queued && hot.answered.IsZero():
		return
	default:
		hot.queued = false
	}
	hot.ino, hot.answered = dir, time.Now()
	hot.timer.Reset(createGap)
}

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

// seemsWhole reports whether the write just recorded is likely to be all of its file,
// and to be in somebody's way.
func (f *File) seemsWhole() bool {
	c, n := f.client, f.inode
	crowded := c.waiters.count > 0 || time.Since(c.waiters.met) < crowdedFor
	return c.wholeFiles == wholeStreak && crowded && len(c.ties) == 0 &&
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
	if f.lost != nil {
		c.reported(f)
	}
	return f.lost
}

// order gives a write whose caller still waits its place in the order after all,
// since somebody has seen it or relies on it.
func (n *inode) order() {
	for _, ch := range n.changes {
		ch.awaited = false
	}
}

// creates tells, for each shard, whether they come one on the heels of another. A shard
// takes one commit at a time, so awaited writes then go along with the next create:
// a commit of their own would make it wait.
type creates map[realm.Shard]*lastCreate

type lastCreate struct {
	answered time.Time
	queued   bool // It came within createGap of the answer to the one before.
	timer    *time.Timer
}

func (last *lastCreate) expects() bool { return last.queued && time.Since(last.answered) < createGap }

func (all creates) expected(shard realm.Shard) bool { return all[shard] != nil && all[shard].expects() }

func (all creates) arrived(shard realm.Shard) {
	if last := all[shard]; last != nil {
		last.queued = time.Since(last.answered) < createGap
	}
}

// created notes the answer to a create, and sees to it that nothing waits for ever for the next.
func (c *Client) created(s *session, shard realm.Shard) {
	if c.wholeFiles < wholeStreak {
		return
	}
	last := s.creates[shard]
	if last == nil {
		last = &lastCreate{timer: time.AfterFunc(createGap, func() {
			c.mu.Lock()
			defer c.mu.Unlock()
			c.dispatch(s)
		})}
		s.creates[shard] = last
	}
	last.answered = time.Now()
	last.timer.Reset(createGap)
}

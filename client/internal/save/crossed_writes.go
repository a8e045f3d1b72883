package save

import (
	"cmp"
	"context"
	"slices"
	"sync"
	"time"

	"github.com/realmfs/realmfs/client/internal/conn"
	"github.com/realmfs/realmfs/client/internal/tree"
	"github.com/realmfs/realmfs/internal/wire"
)

// A write() keeps its file's lease between its pieces. If its source is a mapping, the next piece can need a fill, and so
// another lease. Clients can thus wait for each other in a ring. Each tells the shard which leases it awaits, directly or through
// their holders, and one that finds a lease of its own among those is in such a ring. No outage looks like that.
//
// It then ends its write early, and gives up that lease. As a rule no ring forms, since such a write takes all of its leases
// before its first piece (KeepLeases).

const (
	// askRingEvery is how often a fill asks what the holder awaits, while a write keeps a lease from another client.
	askRingEvery = 20 * time.Millisecond
	// sourcePause is how often a fill in a ring looks whether the write waits for it.
	sourcePause = 2 * time.Millisecond
	// gatherPatience is how long KeepLeases keeps some leases while it waits for the next, whose holder may be silent (Y2).
	gatherPatience = time.Second
	// keepLimit ends the keeping of leases, in time for a reclaim before the shard would fence this client.
	keepLimit = 15 * time.Second
)

// KeepLeases takes the write leases of files that are open for writing, and keeps them from other clients until release is called.
// All clients take them in the same order, so none waits for another in a ring. It leaves out those that are refused, and
// the optional ones whose holders are silent.
func (c *Committer) KeepLeases(ctx context.Context, needed, optional []tree.ID) (release func(), _ error) {
	return c.keepLeases(ctx, needed, optional, func(l *lease) bool { return l.state == held && !l.reclaim.running })
}

// KeepLeaseAmidReclaim is KeepLeases for one optional file. It waits for no reclaim, which may be waiting for the caller.
func (c *Committer) KeepLeaseAmidReclaim(ctx context.Context, file tree.ID) (release func(), _ error) {
	return c.keepLeases(ctx, nil, []tree.ID{file}, func(l *lease) bool { return l.state == held })
}

func (c *Committer) keepLeases(ctx context.Context, needed, optional []tree.ID, canKeep func(*lease) bool) (release func(), _ error) {
	c.mu.Lock()
	defer c.mu.Unlock()
	files := slices.Concat(needed, optional)
	slices.SortFunc(files, func(a, b tree.ID) int { return cmp.Compare(a.Ino, b.Ino) })
	var kept []*Inode
	for next := 0; next < len(files); {
		n := c.tree.Known(files[next])
		switch {
		case n == nil:
			next++
		case c.gatherLocked(ctx, n, canKeep):
			n.keepers++
			kept, next = append(kept, n), next+1
		default:
			c.stopKeepingLocked(kept)
			if ctx.Err() != nil {
				return nil, conn.Interrupted(ctx)
			}
			if !c.outwaitLocked(ctx, n, slices.Contains(optional, n.id), canKeep) {
				files = slices.Delete(files, next, next+1)
			}
			kept, next = nil, 0
		}
	}
	stop := sync.OnceFunc(func() { c.stopKeeping(kept) })
	timer := time.AfterFunc(keepLimit, stop)
	return func() { timer.Stop(); stop() }, nil
}

// gatherLocked waits for a lease, and reports false if that takes longer than gatherPatience.
func (c *Committer) gatherLocked(ctx context.Context, n *Inode, canKeep func(*lease) bool) (isOver bool) {
	ctx, cancel := context.WithTimeout(ctx, gatherPatience)
	defer cancel()
	var err error
	for err == nil && !c.session.ended && n.mayBeWritten() && !canKeep(&n.lease) {
		err = c.session.awaitLeaseLocked(ctx, n)
	}
	if err != nil {
		c.reviewLocked(n)
	}
	return err == nil || ctx.Err() == nil
}

// outwaitLocked goes on waiting for a lease while no others are kept. It reports false if it has given up on a silent holder.
func (c *Committer) outwaitLocked(ctx context.Context, n *Inode, mayGiveUp bool, canKeep func(*lease) bool) bool {
	for ctx.Err() == nil {
		if s := c.session; mayGiveUp {
			c.mu.Unlock()
			reply, _ := s.askRecall(ctx, n.id, nil)
			c.mu.Lock()
			if reply.GetHolderIsSilent() {
				return false
			}
		}
		if c.gatherLocked(ctx, n, canKeep) {
			n.keepers++ // The next round takes the earlier leases first.
			time.AfterFunc(tenure, func() { c.stopKeeping([]*Inode{n}) })
			break
		}
	}
	return true
}

func (c *Committer) stopKeeping(kept []*Inode) {
	c.mu.Lock()
	defer c.mu.Unlock()
	c.stopKeepingLocked(kept)
}

func (c *Committer) stopKeepingLocked(kept []*Inode) {
	for _, n := range kept {
		n.keepers--
		c.reviewLocked(n)
	}
}

// keptFromOthers returns the files whose leases have been recalled, and stay for a write() that may continue.
func (s *Session) keptFromOthers() (kept []*Inode) {
	for _, file := range s.log.InMidWrite() {
		if n := file.(*Inode); n.lease.recalled && !slices.Contains(kept, n) {
			kept = append(kept, n)
		}
	}
	return kept
}

// tellAwaitedLocked tells the shards of those files of a lease that a fill waits for. It gives up Committer.mu.
func (s *Session) tellAwaitedLocked(awaited *Inode) {
	awaits := slices.Compact(slices.Sorted(slices.Values(append([]uint64{awaited.id.Ino}, awaited.lease.holderAwaits...))))
	kept := s.keptFromOthers()
	s.committer.mu.Unlock()
	defer s.committer.mu.Lock()
	for _, n := range kept {
		s.askRecall(s.ctx, n.id, awaits[:min(len(awaits), wire.MaxAwaited)])
	}
}

// breakRingLocked reports whether a file's holder waits for a write of this client. It ends that write if it waits for the file's pages.
func (c *Committer) breakRingLocked(n *Inode) (isRing bool) {
	if n.lease.state != acquiring || len(n.lease.holderAwaits) == 0 {
		return false
	}
	for _, kept := range c.session.keptFromOthers() {
		if slices.Contains(n.lease.holderAwaits, kept.id.Ino) {
			isRing = true
			c.session.log.EndIfAwaitsSource(kept, n)
		}
	}
	return isRing
}

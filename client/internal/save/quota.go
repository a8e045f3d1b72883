package save

import (
	"context"
	"maps"
	"math"
	"slices"

	"github.com/realmfs/realmfs/client/internal/conn"
	"github.com/realmfs/realmfs/client/internal/tree"
	"github.com/realmfs/realmfs/client/internal/writelog"
	"github.com/realmfs/realmfs/internal/realm"
	"github.com/realmfs/realmfs/internal/wire"
	"github.com/realmfs/realmfs/internal/wire/pb"
)

// A write is checked against the room that the shard last told of, with a lease or an
// outcome, less what this client has added since. Only a refusal costs a question,
// and growth by more than maxUnasked.

// maxUnasked bounds what is added to a quota on one report of its room, which others may have used
// since. It also bounds the growth that no shard knows of, and that others may therefore take too.
const maxUnasked = 64 << 20

// quotaRoom is in bytes.
type quotaRoom struct {
	left    int64
	unasked int64 // What has been added since the shard told of it, and what the shard did not know of then.
}

// learnRoom takes the quotas that count a file. An answer that a commit has overtaken may lack what that one did,
// so it lifts no limit, brings back no room and calls off no question. Too little room costs only a question.
func (s *Session) learnRoom(n *Inode, quotas []*pb.Quota, overtaken bool) {
	if n.quotaNews++; !overtaken {
		n.quotas, n.untold, n.toldSize = nil, false, n.Size()
	}
	for _, q := range quotas {
		if q.Bytes == 0 {
			continue
		}
		if !slices.Contains(n.quotas, q.Dir) {
			n.quotas = append(n.quotas, q.Dir)
		}
		growth := s.growth(q.Dir)
		left := roomIn(q) - growth.open - growth.queuedUp
		if known := s.room[q.Dir]; overtaken && known != nil {
			left = min(left, known.left)
		}
		s.room[q.Dir] = &quotaRoom{left: left, unasked: growth.hidden}
	}
}

// roomIn is kept well within an int64, so that no sum wraps round, though a limit or a usage may fill one.
func roomIn(q *pb.Quota) int64 {
	const far = math.MaxInt64 / 4
	return min(max(int64(q.Bytes)-int64(q.UsedBytes), -far), far) - min(int64(q.AnnouncedBytes), far)
}

// growth is what the log will add to a quota, in bytes.
type growth struct {
	open int64 // By the open stretch.
	// The queue's changes add and free so much. An answer may include them, since their commits may be in flight.
	queuedUp, queuedDown int64
	hidden               int64 // The part of it all that has not been announced.
}

func (s *Session) growth(dir uint64) (g growth) {
	for first := range s.log.Changes() {
		n := first.Inode.(*Inode)
		if n.changes[0] != first || !slices.Contains(n.quotas, dir) {
			continue
		}
		size := int64(n.Record().Size)
		for i, ch := range n.changes {
			if more := int64(ch.Size) - size; i == len(n.changes)-1 && n.changes.Open() {
				g.open += more
			} else {
				g.queuedUp, g.queuedDown = g.queuedUp+max(more, 0), g.queuedDown+max(-more, 0)
			}
			size = int64(ch.Size)
		}
		g.hidden += max(size-int64(max(n.Record().Size, n.lease.announced)), 0)
	}
	return g
}

// learnLimits takes the news of quotas in the answer to a commit.
func (s *Session) learnLimits(commit *writelog.Commit, reply *pb.CommitReply, overtaken bool) {
	c := s.committer
	if !reply.Limited {
		if !overtaken {
			clear(s.room)
		}
		return
	}
	c.limited.Store(true)
	told := map[uint64]bool{}
	for _, limits := range reply.Limits {
		told[limits.Ino] = true
	}
	leftOut := func(n *Inode) {
		if n != nil && !told[n.id.Ino] {
			n.untold, n.quotaNews = true, n.quotaNews+1
		}
	}
	for i, outcome := range reply.Outcomes {
		for _, record := range outcome.Inodes {
			leftOut(c.tree.Known(tree.ID{Ino: record.Ino}))
		}
		for _, ch := range commit.Entries[i].Changes {
			if n := ch.Inode.(*Inode); outcome.Errno == 0 && n.id.Shard() == commit.Shard {
				leftOut(n) // A large answer, or its repeat, may lack the file itself.
			}
		}
	}
	if len(reply.Regrouped) > 0 {
		all := slices.ContainsFunc(reply.Regrouped, func(ino uint64) bool { return realm.Ino(ino).IsDir() })
		for f := range c.writers {
			if all || slices.Contains(reply.Regrouped, f.inode.id.Ino) {
				leftOut(f.inode)
			}
		}
	}
	for _, limits := range reply.Limits {
		if n := c.tree.Known(tree.ID{Ino: limits.Ino}); n != nil {
			s.learnRoom(n, limits.Quotas, overtaken)
		}
	}
	// An outcome lacks the files of other shards.
	first := commit.Entries[0]
	for _, ch := range first.Changes {
		if n := ch.Inode.(*Inode); first.Over() && n.id.Shard() != commit.Shard && n.unfinished && !n.asking {
			n.asking = c.conn.Go(func() {
				c.mu.Lock()
				defer c.mu.Unlock()
				_, _ = s.askRoomLocked(s.ctx, n, false) // The next commit tries again.
				n.asking = false
			})
		}
	}
}

// roomBound is the most room that the answer to a question leaves possible, in all of a file's quotas.
type roomBound struct {
	bytes int64
	size  uint64 // The file's, when the answer came.
}

// rulesOut reports whether a size is too large, so that asking again is of no use. The
// answer may be older or newer than another writer's change to the file.
func (b *roomBound) rulesOut(n *Inode, size uint64) bool {
	return b != nil && grows(n, size) && int64(size)-int64(max(n.Size(), b.size)) > b.bytes
}

// grows leaves out the sizes that are refused for another reason.
func grows(n *Inode, size uint64) bool { return size > n.Size() && size <= realm.MaxFileSize }

// askRoomLocked gives up Committer.mu while it waits.
func (s *Session) askRoomLocked(ctx context.Context, n *Inode, fresh bool) (*roomBound, error) {
	c := s.committer
	shard, before, news := n.id.Shard(), maps.Clone(s.moved), n.quotaNews
	c.mu.Unlock()
	reply, err := conn.Ask(ctx, c.conn, wire.Quotas, shard, &pb.QuotasRequest{Header: s.Header(shard), Ino: n.id.Ino, Fresh: fresh})
	c.mu.Lock()
	if err != nil || s.ended {
		return nil, err
	}
	// Another answer may have told of newer quotas meanwhile, which the next question settles.
	overtaken, quotas, untold := n.quotaNews != news, n.quotas, n.untold
	if s.learnRoom(n, reply.Quotas, false); overtaken {
		n.untold = untold || slices.ContainsFunc(quotas, func(dir uint64) bool { return !slices.Contains(n.quotas, dir) })
	}
	bound := &roomBound{bytes: math.MaxInt64, size: n.Size()}
	for _, q := range reply.Quotas {
		if q.Bytes > 0 {
			// What other threads have committed meanwhile has left the log, and the answer may lack it.
			moved, growth := s.moved[q.Dir]-before[q.Dir], s.growth(q.Dir)
			s.room[q.Dir].left -= moved
			bound.bytes = min(bound.bytes, roomIn(q)-growth.open+growth.queuedDown+moved)
		}
	}
	return bound, nil
}

// noteResized follows the commit of a change, before the file's record has moved on.
func (s *Session) noteResized(n *Inode, ch *writelog.Change) {
	for _, dir := range n.quotas {
		s.moved[dir] += int64(max(ch.Size, n.Record().Size) - min(ch.Size, n.Record().Size))
	}
}

// askAfterQueueLocked first waits for the commits that the answer might or might not include.
// The open stretch is left as it is, since a cut might split a write().
func (s *Session) askAfterQueueLocked(ctx context.Context, n *Inode) (*roomBound, error) {
	if err := s.committer.await(ctx, s.log.QueueBarrier().Done()); err != nil {
		return nil, err
	}
	return s.askRoomLocked(ctx, n, true)
}

// announceLocked has the shard count a size against other sessions, and only then asks for the room. So of
// two clients that do this at once, at least one sees the other, and neither waits for the other.
//
// The announcement ends with the lease, and so with the session. The lease is given up as soon as the
// write is over, whether it was accepted or not, and that follows the write in the log.
func (s *Session) announceLocked(ctx context.Context, n *Inode, size uint64) (bound *roomBound, err error) {
	c := s.committer
	select {
	case s.claiming <- struct{}{}:
		defer func() { <-s.claiming }()
	default: // Those ahead may be waiting for other clients, so the caller steps back and tries again.
		return nil, nil
	}
	shard := n.id.Shard()
	request := &pb.AcquireRequest{Header: s.Header(shard), Ino: n.id.Ino, Tag: n.Record().GetTag(), Claim: s.beginClaim(), Announce: size}
	n.lease.brief = true
	n.lease.announcing++
	c.mu.Unlock()
	_, err = conn.Ask(ctx, c.conn, wire.Acquire, shard, request)
	c.mu.Lock()
	if s.endClaim(request.Claim); wire.Is(err, pb.Failure_FENCED) {
		s.LoseLocked(err)
	} else if err == nil {
		bound, err = s.askRoomLocked(ctx, n, true)
	}
	if s.ended {
		return nil, nil // The lease has gone, and the caller finds that its handle has failed.
	}
	if n.lease.announcing--; err == nil {
		n.lease.announced = max(n.lease.announced, size)
	}
	n.changed.Raise()
	return bound, err
}

// mustAsk reports whether a file's quotas are too doubtful for a size. Another client may have moved it, or set one.
func (c *Committer) mustAsk(n *Inode, size uint64) bool {
	return n.untold || c.limited.Load() && grows(n, size) && size > n.toldSize+maxUnasked
}

func (s *Session) fits(n *Inode, size uint64, justAsked bool) bool {
	return !grows(n, size) || !slices.ContainsFunc(n.quotas, func(dir uint64) bool {
		room, more := s.room[dir], int64(size-n.Size())
		return room != nil && (more > room.left || !justAsked && room.unasked+more > maxUnasked)
	})
}

// mustAnnounce reports whether a size would leave more than maxUnasked that no shard knows of.
func (s *Session) mustAnnounce(n *Inode, size uint64) bool {
	return size > n.lease.announced && !s.fits(n, size, false)
}

// tookMuchRoom reports whether other clients should see a file's growth before the call returns.
func (s *Session) tookMuchRoom(n *Inode) bool {
	return slices.ContainsFunc(n.quotas, func(dir uint64) bool { return s.room[dir] != nil && s.room[dir].unasked > maxUnasked })
}

// spend follows a change to a file that had the given size.
func (s *Session) spend(n *Inode, was uint64) {
	more := int64(n.Size()) - int64(was)
	for _, dir := range n.quotas {
		if room := s.room[dir]; room != nil {
			room.left -= more
			room.unasked += more
		}
	}
}

// IsLimited reports whether the cluster has had a quota, as far as the client knows. It needs no lock.
func (c *Committer) IsLimited() bool { return c.limited.Load() }

// NoteLimited follows this client's setting of a quota. It needs no lock.
func (c *Committer) NoteLimited() { c.limited.Store(true) }

package client

import (
	"context"
	"maps"
	"math"
	"slices"
	"time"

	"golang.org/x/sync/errgroup"

	"github.com/realmfs/realmfs/client/internal/tree"
	"github.com/realmfs/realmfs/client/internal/writelog"
	"github.com/realmfs/realmfs/internal/realm"
	"github.com/realmfs/realmfs/internal/wire"
	"github.com/realmfs/realmfs/internal/wire/pb"
)

// Quota limits what is below a directory: the sizes of regular files, and the number
// of inodes of every type. A limit of 0 is none. Snapshots don't count.
type Quota struct {
	Dir                  uint64
	Path                 string // From the root.
	Bytes, Files         uint64
	UsedBytes, UsedFiles uint64
}

func decodeQuotas(encoded []*pb.Quota) (quotas []Quota) {
	for _, q := range encoded {
		quotas = append(quotas, Quota{q.Dir, string(q.Path), q.Bytes, q.Files, q.UsedBytes, q.UsedFiles})
	}
	return quotas
}

// SetQuota replaces a directory's limits, and returns once what is there has been
// counted. Two zeros remove the quota, or give ENODATA if there is none.
func (c *Client) SetQuota(ctx context.Context, dir Node, bytes, files uint64) error {
	_, err := c.withTicket(ctx, dir, func(ctx context.Context, ticket *pb.Ticket) (*pb.SnapshotReply, error) {
		_, err := ask(ctx, c, wire.SetQuota, realm.Timeline,
			&pb.SetQuotaRequest{Ticket: ticket, Quota: &pb.Quota{Dir: dir.Ino, Bytes: bytes, Files: files}})
		return nil, err
	})
	if err != nil {
		return err
	}
	c.limited.Store(true)
	var shards errgroup.Group
	for shard := range c.router.Cluster().Open { // So that each knows what the others hold.
		shards.Go(func() error {
			_, err := c.exactQuotas(ctx, realm.Shard(shard+1), &pb.QuotasRequest{Ino: dir.Ino})
			return err
		})
	}
	return shards.Wait()
}

// Quotas returns a directory's own quota and those above it, innermost first, with all
// that has been committed. It waits for shards that are away or counting.
func (c *Client) Quotas(ctx context.Context, dir Node) (quotas []Quota, _ error) {
	for after := uint64(0); ; after = quotas[len(quotas)-1].Dir {
		page, more, err := c.QuotasAbove(ctx, dir, after)
		if quotas = append(quotas, page...); !more {
			return quotas, err
		}
	}
}

// QuotasAbove is Quotas, a page at a time. A page goes on from the quota with the given Dir,
// unless that is 0, and gives ESTALE if that quota is no longer among them.
func (c *Client) QuotasAbove(ctx context.Context, dir Node, after uint64) ([]Quota, bool, error) {
	return c.pageOfQuotas(ctx, dir, &pb.QuotasRequest{After: after})
}

// QuotasBelow is Quotas for those at or below a directory, a page at a time. They
// come in the order of Dir, after the given one.
func (c *Client) QuotasBelow(ctx context.Context, dir Node, after uint64) (_ []Quota, more bool, _ error) {
	return c.pageOfQuotas(ctx, dir, &pb.QuotasRequest{Below: true, After: after})
}

func (c *Client) pageOfQuotas(ctx context.Context, dir Node, request *pb.QuotasRequest) (_ []Quota, more bool, _ error) {
	if err := c.checkLive(dir); err != nil {
		return nil, false, err
	}
	request.Ino, request.Paths = dir.Ino, true
	reply, err := c.exactQuotas(ctx, dir.shard(), request)
	return decodeQuotas(reply.GetQuotas()), reply.GetMore(), err
}

func (c *Client) exactQuotas(ctx context.Context, shard realm.Shard, request *pb.QuotasRequest) (*pb.QuotasReply, error) {
	request.Header, request.Fresh = c.header(shard, nil), true
	for backoff := (wire.Backoff{}); ; _ = backoff.Wait(ctx) {
		if reply, err := ask(ctx, c, wire.Quotas, shard, request); !reply.GetUnsure() {
			return reply, err
		}
	}
}

// spacePatience keeps df from hanging while servers are down.
const spacePatience = time.Second

// SpaceAt is StatFS as the quotas on a node narrow it, if its shard answers in time.
func (c *Client) SpaceAt(ctx context.Context, node Node) (Space, error) {
	space, err := c.StatFS(ctx)
	if err != nil || !c.limited.Load() || node.ReadOnly() {
		return space, err
	}
	ctx, cancel := context.WithTimeout(ctx, spacePatience)
	defer cancel()
	reply, _ := ask(ctx, c, wire.Quotas, node.shard(), &pb.QuotasRequest{Header: c.header(node.shard(), nil), Ino: node.Ino})
	for _, q := range reply.GetQuotas() {
		if q.Bytes > 0 {
			space.CapacityBytes = min(space.CapacityBytes, q.Bytes)
			space.FreeBytes = min(space.FreeBytes, q.Bytes-min(q.Bytes, q.UsedBytes))
		}
		if free := q.Files - min(q.Files, q.UsedFiles); q.Files > 0 && space.CapacityFiles == 0 {
			space.CapacityFiles, space.FreeFiles = q.Files, free
		} else if q.Files > 0 {
			space.CapacityFiles, space.FreeFiles = min(space.CapacityFiles, q.Files), min(space.FreeFiles, free)
		}
	}
	return space, nil
}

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
func (c *Client) learnRoom(s *session, n *inode, quotas []*pb.Quota, overtaken bool) {
	if n.quotaNews++; !overtaken {
		n.quotas, n.untold, n.toldSize = nil, false, n.size()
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

func (s *session) growth(dir uint64) (g growth) {
	for first := range s.log.Changes() {
		n := first.Inode.(*inode)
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
func (c *Client) learnLimits(s *session, commit *writelog.Commit, reply *pb.CommitReply, overtaken bool) {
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
	leftOut := func(n *inode) {
		if n != nil && !told[n.node.Ino] {
			n.untold, n.quotaNews = true, n.quotaNews+1
		}
	}
	for i, outcome := range reply.Outcomes {
		for _, record := range outcome.Inodes {
			leftOut(c.tree.Known(tree.ID{Ino: record.Ino}))
		}
		for _, ch := range commit.Entries[i].Changes {
			if n := ch.Inode.(*inode); outcome.Errno == 0 && n.node.shard() == commit.Shard {
				leftOut(n) // A large answer, or its repeat, may lack the file itself.
			}
		}
	}
	if len(reply.Regrouped) > 0 {
		all := slices.ContainsFunc(reply.Regrouped, func(ino uint64) bool { return realm.Ino(ino).IsDir() })
		for f := range c.writers {
			if all || slices.Contains(reply.Regrouped, f.inode.node.Ino) {
				leftOut(f.inode)
			}
		}
	}
	for _, limits := range reply.Limits {
		if n := c.tree.Known(tree.ID{Ino: limits.Ino}); n != nil {
			c.learnRoom(s, n, limits.Quotas, overtaken)
		}
	}
	// An outcome lacks the files of other shards.
	first := commit.Entries[0]
	for _, ch := range first.Changes {
		if n := ch.Inode.(*inode); first.Over() && n.node.shard() != commit.Shard && n.unfinished && !n.asking {
			n.asking = c.spawn(func() {
				c.mu.Lock()
				defer c.mu.Unlock()
				_, _ = c.askRoomLocked(s.ctx, s, n, false) // The next commit tries again.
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
func (b *roomBound) rulesOut(n *inode, size uint64) bool {
	return b != nil && grows(n, size) && int64(size)-int64(max(n.size(), b.size)) > b.bytes
}

// grows leaves out the sizes that are refused for another reason.
func grows(n *inode, size uint64) bool { return size > n.size() && size <= realm.MaxFileSize }

// askRoomLocked gives up Client.mu while it waits.
func (c *Client) askRoomLocked(ctx context.Context, s *session, n *inode, fresh bool) (*roomBound, error) {
	shard, before, news := n.node.shard(), maps.Clone(s.moved), n.quotaNews
	c.mu.Unlock()
	reply, err := ask(ctx, c, wire.Quotas, shard, &pb.QuotasRequest{Header: c.header(shard, s), Ino: n.node.Ino, Fresh: fresh})
	c.mu.Lock()
	if err != nil || s.ended {
		return nil, err
	}
	// Another answer may have told of newer quotas meanwhile, which the next question settles.
	overtaken, quotas, untold := n.quotaNews != news, n.quotas, n.untold
	if c.learnRoom(s, n, reply.Quotas, false); overtaken {
		n.untold = untold || slices.ContainsFunc(quotas, func(dir uint64) bool { return !slices.Contains(n.quotas, dir) })
	}
	bound := &roomBound{bytes: math.MaxInt64, size: n.size()}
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
func (s *session) noteResized(n *inode, ch *writelog.Change) {
	for _, dir := range n.quotas {
		s.moved[dir] += int64(max(ch.Size, n.Record().Size) - min(ch.Size, n.Record().Size))
	}
}

// askAfterQueueLocked first waits for the commits that the answer might or might not include.
// The open stretch is left as it is, since a cut might split a write().
func (c *Client) askAfterQueueLocked(ctx context.Context, s *session, n *inode) (*roomBound, error) {
	if err := c.await(ctx, s.log.QueueBarrier().Done()); err != nil {
		return nil, err
	}
	return c.askRoomLocked(ctx, s, n, true)
}

// announceLocked has the shard count a size against other sessions, and only then asks for the room. So of
// two clients that do this at once, at least one sees the other, and neither waits for the other.
//
// The announcement ends with the lease, and so with the session. The lease is given up as soon as the
// write is over, whether it was accepted or not, and that follows the write in the log.
func (c *Client) announceLocked(ctx context.Context, s *session, n *inode, size uint64) (bound *roomBound, err error) {
	select {
	case s.claiming <- struct{}{}:
		defer func() { <-s.claiming }()
	default: // Those ahead may be waiting for other clients, so the caller steps back and tries again.
		return nil, nil
	}
	shard := n.node.shard()
	request := &pb.AcquireRequest{Header: c.header(shard, s), Ino: n.node.Ino, Tag: n.Record().GetTag(), Claim: s.beginClaim(), Announce: size}
	n.lease.brief = true
	n.lease.announcing++
	c.mu.Unlock()
	_, err = ask(ctx, c, wire.Acquire, shard, request)
	c.mu.Lock()
	if s.endClaim(request.Claim); wire.Is(err, pb.Failure_FENCED) {
		c.loseLocked(s, err)
	} else if err == nil {
		bound, err = c.askRoomLocked(ctx, s, n, true)
	}
	if s.ended {
		return nil, nil // The lease has gone, and the caller finds that its handle has failed.
	}
	if n.lease.announcing--; err == nil {
		n.lease.announced = max(n.lease.announced, size)
	}
	n.changed.raise()
	return bound, err
}

// mustAsk reports whether a file's quotas are too doubtful for a size. Another client may have moved it, or set one.
func (c *Client) mustAsk(n *inode, size uint64) bool {
	return n.untold || c.limited.Load() && grows(n, size) && size > n.toldSize+maxUnasked
}

func (s *session) fits(n *inode, size uint64, justAsked bool) bool {
	return !grows(n, size) || !slices.ContainsFunc(n.quotas, func(dir uint64) bool {
		room, more := s.room[dir], int64(size-n.size())
		return room != nil && (more > room.left || !justAsked && room.unasked+more > maxUnasked)
	})
}

// mustAnnounce reports whether a size would leave more than maxUnasked that no shard knows of.
func (s *session) mustAnnounce(n *inode, size uint64) bool {
	return size > n.lease.announced && !s.fits(n, size, false)
}

// tookMuchRoom reports whether other clients should see a file's growth before the call returns.
func (s *session) tookMuchRoom(n *inode) bool {
	return slices.ContainsFunc(n.quotas, func(dir uint64) bool { return s.room[dir] != nil && s.room[dir].unasked > maxUnasked })
}

// spend follows a change to a file that had the given size.
func (s *session) spend(n *inode, was uint64) {
	more := int64(n.size()) - int64(was)
	for _, dir := range n.quotas {
		if room := s.room[dir]; room != nil {
			room.left -= more
			room.unasked += more
		}
	}
}

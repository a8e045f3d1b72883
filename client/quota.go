package client

import (
	"context"
	"errors"
	"maps"
	"math"
	"slices"
	"syscall"
	"time"

	"golang.org/x/sync/errgroup"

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
	_, err := c.withTicket(ctx, dir, "", func(ctx context.Context, ticket *pb.Ticket) (*pb.SnapshotReply, error) {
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
// since. The backlog bounds data in the same way, but holes take no room there.
const maxUnasked = 64 << 20

// quotaRoom is in bytes.
type quotaRoom struct {
	left    int64
	unasked int64 // What has been added since the shard told of it.
	unsure  int64 // How much more may be left, since it may have been counted twice.
}

// learnRoom takes the quotas that count a file. An answer that a commit has overtaken may lack what
// that one did, so it lifts no limit and brings back no room. Too little room costs only a question.
func (c *Client) learnRoom(s *session, n *inode, quotas []*pb.Quota, overtaken bool) {
	if n.untold = false; !overtaken {
		n.quotas = nil
	}
	for _, q := range quotas {
		if q.Bytes == 0 {
			continue
		}
		if !slices.Contains(n.quotas, q.Dir) {
			n.quotas = append(n.quotas, q.Dir)
		}
		// The usage may be as high as an int64 goes, and the room must not wrap round.
		left := max(int64(q.Bytes)-int64(q.UsedBytes), math.MinInt64/2) - s.growth(q.Dir)
		if known := s.room[q.Dir]; overtaken && known != nil {
			left = min(left, known.left)
		}
		s.room[q.Dir] = &quotaRoom{left: left}
	}
}

// growth returns what the log will add to a quota.
func (s *session) growth(dir uint64) (bytes int64) {
	for ch := range s.log.Changes() {
		if n := ch.Inode.(*inode); n.changes[0] == ch && slices.Contains(n.quotas, dir) {
			bytes += int64(n.size()) - int64(n.record.Size)
		}
	}
	return bytes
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
	for i, outcome := range reply.Outcomes {
		for _, record := range outcome.Inodes {
			if n := c.inodes[Node{Ino: record.Ino}]; n != nil {
				n.untold = true // Unless it is among the limits.
			}
		}
		for _, ch := range commit.Entries[i].Changes {
			if n := ch.Inode.(*inode); outcome.Errno == 0 && n.node.shard() == commit.Shard {
				n.untold = true // A large answer, or its repeat, may have left the file out.
			}
		}
	}
	for _, limits := range reply.Limits {
		if n := c.inodes[Node{Ino: limits.Ino}]; n != nil {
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
				_ = c.askRoomLocked(s.ctx, s, n, false) // The next commit tries again.
				n.asking = false
			})
		}
	}
}

// askRoomLocked gives up Client.mu while it waits.
func (c *Client) askRoomLocked(ctx context.Context, s *session, n *inode, fresh bool) error {
	shard, before := n.node.shard(), maps.Clone(s.grown)
	c.mu.Unlock()
	reply, err := ask(ctx, c, wire.Quotas, shard, &pb.QuotasRequest{Header: c.header(shard, s), Ino: n.node.Ino, Fresh: fresh})
	c.mu.Lock()
	if err != nil || s.ended {
		return err
	}
	c.learnRoom(s, n, reply.Quotas, false)
	// What other threads have committed meanwhile has left the log, and the answer may lack it.
	for _, dir := range n.quotas {
		room := s.room[dir]
		room.unsure = s.grown[dir] - before[dir]
		room.left -= room.unsure
	}
	return nil
}

// noteGrown follows the commit of a change, before the file's record has moved on.
func (s *session) noteGrown(n *inode, ch *writelog.Change) {
	for _, dir := range n.quotas {
		s.grown[dir] += max(int64(ch.Size)-int64(n.record.Size), 0)
	}
}

// prepareToGrowLocked is prepareLocked for a change that leaves the file with the given size.
func (f *File) prepareToGrowLocked(ctx context.Context, splits bool, size func(now uint64) uint64) (*session, error) {
	c, n := f.client, f.inode
	for asked := false; ; asked = true {
		s, err := f.prepareLocked(ctx, splits)
		known := asked || !n.untold
		if err != nil || known && (len(n.quotas) == 0 || s.fits(n, size(n.size()), asked)) {
			return s, err
		} else if asked && s.isSurelyTooLarge(n, size(n.size())) {
			return nil, syscall.EDQUOT
		}
		// A commit in flight could be counted twice, by the shard and as growth. The open
		// stretch is left as it is, since a cut might split a write().
		if err := c.await(ctx, s.log.QueueBarrier().Done()); err != nil {
			return nil, err
		}
		if err := c.askRoomLocked(ctx, s, n, true); err != nil {
			return nil, err
		}
	}
}

const (
	// turnPatience is how long one client's turn at a quota may hold up the others.
	turnPatience = 2 * time.Second
	// maxTurnsWait is how long all of them may, since a hostile reader can make up turns without end.
	maxTurnsWait = 30 * time.Second
)

// awaitTurnLocked keeps changes that add more than maxUnasked from each taking the same room.
// They lock the directories of their quotas, which no program can do. The end of the turn follows
// the change in the log, so whoever is next is told of the room that is left after it.
func (f *File) awaitTurnLocked(ctx context.Context, size uint64, cannotWait func() bool) (end func(), err error) {
	c, n := f.client, f.inode
	var dirs []uint64
	if size > maxUnasked {
		if _, err = f.prepareLocked(ctx, false); err == nil && size > n.size()+maxUnasked {
			dirs = slices.Sorted(slices.Values(n.quotas))
		}
	}
	deadline := time.Now().Add(maxTurnsWait)
	for i := 0; i < len(dirs) && err == nil; i++ {
		err = f.lockQuotaLocked(ctx, dirs[i], func() bool { return cannotWait() || time.Now().After(deadline) })
	}
	return func() {
		for i := 0; i < len(dirs) && !c.session.ended; i++ {
			e := lockOperation(dirs[i], Lock{Kind: Unlocked, Owner: n.node.Ino}, false, func(bool, Lock) {}).newEntry()
			e.Orphan()
			c.session.log.Append(e)
		}
	}, err
}

// placeInTurnLocked is placeWithRoomLocked, and also takes a turn for a write that needs one.
func (f *File) placeInTurnLocked(ctx context.Context, w *Write) (s *session, footprint int64, endTurn func(), err error) {
	c, n := f.client, f.inode
	s, footprint, err = f.placeWithRoomLocked(ctx, w)
	// The rest of a split write makes no hole, and a lock could be waiting for its end.
	if err != nil || len(n.quotas) == 0 || w.sizeAfter(n.size()) <= n.size()+maxUnasked || s.log.InSplitWrite(f) {
		return s, footprint, func() {}, err
	}
	resume := c.stepAsideLocked(w)
	end, err := f.awaitTurnLocked(ctx, w.sizeAfter(n.size()), w.isPressing) // A snapshot may wait for that write-back (P5).
	if resume(); err == nil {
		s, footprint, err = f.placeWithRoomLocked(ctx, w)
	}
	return s, footprint, func() {
		if c.session.log.InSplitWrite(f) {
			n.endTurn = end // Now it could pass the write in the log.
		} else {
			end()
		}
	}, err
}

// lockQuotaLocked does without the lock if its holder seems to be paused, since an absent client
// must hold up nobody (P5). So it does if the shard refuses, as for a directory above the client's subtrees.
func (f *File) lockQuotaLocked(ctx context.Context, dir uint64, overdue func() bool) error {
	c, holder, since := f.client, uint64(0), time.Now()
	for backoff := (wire.Backoff{}); ; {
		var conflict Lock
		answered := false
		op := lockOperation(dir, Lock{Kind: Exclusive, Owner: f.Node().Ino}, false, func(_ bool, found Lock) { answered, conflict = true, found })
		if err := c.submitLocked(ctx, op, f.checkLocked); !answered {
			return err
		} else if !errors.Is(err, syscall.EAGAIN) || overdue() {
			return nil
		}
		if conflict.Owner != holder {
			holder, since = conflict.Owner, time.Now()
		} else if time.Since(since) > turnPatience {
			return nil
		}
		c.mu.Unlock()
		_ = backoff.Wait(ctx) // The next request notices that ctx has ended.
		c.mu.Lock()
	}
}

func (s *session) fits(n *inode, size uint64, justAsked bool) bool {
	return size <= n.size() || size > realm.MaxFileSize || !slices.ContainsFunc(n.quotas, func(dir uint64) bool {
		room, more := s.room[dir], int64(size-n.size())
		return room != nil && (more > room.left || !justAsked && room.unasked+more > maxUnasked)
	})
}

// isSurelyTooLarge is for a size that does not fit, and reports whether asking again is of no use.
func (s *session) isSurelyTooLarge(n *inode, size uint64) bool {
	return slices.ContainsFunc(n.quotas, func(dir uint64) bool {
		room := s.room[dir]
		return room != nil && int64(size-n.size()) > room.left+room.unsure
	})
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

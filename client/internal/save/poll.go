package save

import (
	"context"
	"math/rand/v2"
	"sync"
	"time"

	"github.com/realmfs/realmfs/client/internal/conn"
	"github.com/realmfs/realmfs/client/internal/objectmap"
	"github.com/realmfs/realmfs/client/internal/tree"
	"github.com/realmfs/realmfs/internal/realm"
	"github.com/realmfs/realmfs/internal/wire"
	"github.com/realmfs/realmfs/internal/wire/pb"
)

// lateReport is half of the longest time for which a client of a large farm puts off a poll.
const lateReport = 20 * time.Second

// interest is what ties the client to a shard.
type interest struct {
	inodes map[uint64]*Inode // Live, and open or leased.
	pins   map[uint64]bool   // Of requests whose replies are not yet dealt with. False if one pins nothing.
	// active is set by each use. The poll goes on until one passes without any, so
	// that saving file after file does not start and stop it each time.
	active bool
	// reportAt is when reads that started no poll must be reported. It is zero if there are none.
	reportAt time.Time
	voided   uint64    // The latest that the shard has told of.
	commits  wire.Line // It follows the commits to the shard.
}

func (c *Committer) interest(shard realm.Shard) *interest {
	if c.interests[shard] == nil {
		c.interests[shard] = &interest{inodes: map[uint64]*Inode{}, pins: map[uint64]bool{}}
	}
	return c.interests[shard]
}

// track is called whenever an inode may have come into use or gone out of it.
func (c *Committer) track(n *Inode) {
	c.takeMarkBackLocked(n)
	if !n.InUse() {
		n.Objects = objectmap.Map{Size: n.Record().GetSize()}
	}
	switch shard := n.id.Shard(); {
	case n.id.Snapshot != 0:
	case n.InUse():
		c.interest(shard).inodes[n.id.Ino] = n
		c.attend(shard)
	default:
		delete(c.interest(shard).inodes, n.id.Ino)
	}
}

// unpin lets the pins of one request end, other than those of open files.
//
// In a large farm, a mere read is reported only later, unless its lease has a term. No change waits
// for this client meanwhile, and a shard that wants to free a removed file has it called (shard.rollCall).
func (c *Committer) unpin(shard realm.Shard, pin uint64) {
	interest := c.interest(shard)
	if interest.pins[pin] || c.config.TrustsClocks || !c.amongMany {
		c.attend(shard)
	} else if interest.reportAt.IsZero() {
		interest.reportAt = time.Now().Add(lateReport + rand.N(lateReport))
	}
	delete(interest.pins, pin)
}

// reportReadsLocked sends the reports that unpin has put off, once they are due. A shard keeps each recall until then.
func (c *Committer) reportReadsLocked() {
	for shard, interest := range c.interests {
		if !interest.reportAt.IsZero() && time.Now().After(interest.reportAt) {
			c.startPoll(shard)
		}
	}
}

// attend sees to it that a shard is being polled.
func (c *Committer) attend(shard realm.Shard) {
	c.interest(shard).active = true
	c.startPoll(shard)
}

func (c *Committer) startPoll(shard realm.Shard) {
	if s := c.session; !s.ended && !s.attending[shard] {
		s.attending[shard] = true
		c.conn.Go(func() { s.poll(shard) })
	}
}

// poll keeps one Attend in flight to a shard until nothing is left to attend to.
func (s *Session) poll(shard realm.Shard) {
	c := s.committer
	var flushed uint64
	var mappings mappedFlush
	for more := true; more && s.ctx.Err() == nil; {
		var request *pb.AttendRequest
		var sent time.Time
		// A new leader keeps only the orphans that its first report names.
		reply, err := wire.Attend.AskAfresh(s.ctx, c.conn.Router, shard, func() *pb.AttendRequest {
			c.mu.Lock()
			defer c.mu.Unlock()
			request, sent = s.report(shard, flushed), time.Now()
			request.Flushing = mappings.pending
			return request
		})
		if err != nil && s.ctx.Err() == nil && !wire.Is(err, pb.Failure_FENCED) {
			c.config.Log.Warn("a shard refused a poll", "shard", shard, "error", err)
			_ = wire.Sleep(s.ctx, wire.LongPoll)
			continue
		}
		c.conn.Heard(reply.GetPosition())

		c.mu.Lock()
		if err != nil && s.ctx.Err() == nil {
			s.LoseLocked(err)
		}
		if err == nil && !s.ended {
			s.sawAliveLocked(sent)
			c.tree.HearRecalls(shard, reply.Leases)
			s.heed(reply)
			c.yieldLeases(shard, reply)
			mappings.pending = false
			if reply.Flush != 0 && s.flushFor(&mappings, reply.Flush) {
				flushed = reply.Flush
			}
			if request.Leaving && !c.interest(shard).active && reply.Flush == 0 {
				more, s.attending[shard] = false, false
			}
		}
		c.mu.Unlock()
	}
}

func (s *Session) report(shard realm.Shard, flushed uint64) *pb.AttendRequest {
	c := s.committer
	interest := c.interest(shard)
	request := &pb.AttendRequest{
		Header: s.Header(shard), Flushed: flushed, UnpinBelow: c.tree.Stamp().Tick,
		Leaving: !interest.active && len(interest.inodes)+len(interest.pins) == 0,
		Marked:  s.log.Commits(), Voided: interest.voided,
	}
	request.Header.Leases = c.tree.Claim(shard, request.UnpinBelow)
	// A client whose term is running must be polling, or a writer would wait for the whole term.
	request.Leaving = request.Leaving && !c.tree.Cache().RanSince(shard, time.Now())
	if request.Leaving {
		c.tree.Cache().EndTerm(shard)
	}
	owes := false
	for ino, n := range interest.inodes {
		if request.Open = append(request.Open, ino); n.standsByMark() || n.lease.state != unleased {
			request.Unfinished = append(request.Unfinished, ino)
		}
		owes = owes || n.lease.state == releasing || n.lease.announcing > 0 || n.awaitsWriteBacks()
	}
	// Another machine may be using up the budget, and must not get this one fenced by that.
	request.Sending = owes && (c.stores.Sending() || s.isSendingCommit() || c.stores.AwaitsBase() || c.conn.Router.Node.TurnedAwayWithin(2*wire.LongPoll))
	for pin := range interest.pins {
		request.UnpinBelow = min(request.UnpinBelow, pin)
	}
	interest.active, interest.reportAt = false, time.Time{}
	return request
}

// isSendingCommit reports whether the oldest writes wait only for a link that is carrying their commit, or one ahead of it.
// Other commits are no excuse, since operations go on while writes are stuck.
func (s *Session) isSendingCommit() bool {
	shard, isStaged := s.log.OldestWrites()
	interest := s.committer.interests[shard]
	return isStaged && interest != nil && interest.commits.MovedWithin(wire.LongPoll)
}

// heed acts on a shard's news.
func (s *Session) heed(reply *pb.AttendReply) {
	c := s.committer
	for _, push := range reply.Contexts {
		c.counters.ContextPushes++
		c.counters.LastPushUnixNano = time.Now().UnixNano()
		// Whatever has not been sent yet takes the new context, and is flushed. What has
		// been sent keeps the old one, and the shard corrects the stores if it must.
		n := c.inode(push.Ino)
		if n.learnContext(push.Context) && n.changes.Open() {
			s.log.Cut()
		}
	}
	for _, ino := range reply.Recalls {
		c.recallLocked(c.inode(ino))
	}
}

// flushFor commits the log for a snapshot that waits, and reports whether it is done. It gives
// up in time for the next poll, which keeps the pins alive and brings the request again.
func (s *Session) flushFor(mappings *mappedFlush, number uint64) bool {
	ctx, cancel := context.WithTimeout(s.ctx, wire.LongPoll)
	defer cancel()
	writtenBack := s.writeBackForLocked(mappings, number)
	return s.committer.BarrierLocked(ctx) == nil && writtenBack
}

// giveBack returns a function that tells the shards that this client's terms are over, so that
// no writer waits for them. The client must be closed. The function does not need Committer.mu.
func (s *Session) giveBack() func(context.Context) {
	c := s.committer
	var requests []*pb.AttendRequest
	for shard := range c.interests {
		if !s.ended && c.tree.Cache().RanSince(shard, time.Now()) {
			header, tick := s.Header(shard), c.tree.Stamp().Tick
			header.Leases = c.tree.Claim(shard, tick)
			requests = append(requests, &pb.AttendRequest{Header: header, UnpinBelow: tick, Leaving: true})
		}
	}
	return func(ctx context.Context) {
		ctx, cancel := context.WithTimeout(ctx, wire.LeaseTerm)
		defer cancel()
		var calls sync.WaitGroup
		for _, request := range requests {
			calls.Go(func() { _, _ = conn.Ask(ctx, c.conn, wire.Attend, realm.Shard(request.Header.Shard), request) }) // The terms end anyway.
		}
		calls.Wait()
	}
}

// BeginQueryLocked returns a read about a node and its header, just before it is sent. The caller must call FinishQueryLocked.
func (c *Committer) BeginQueryLocked(id tree.ID, pin bool) (tree.Query, *pb.Header) {
	c.counters.MetaReads++
	c.meter.Add(c.dirOfLocked(id), oneCall)
	q := c.tree.NewQuery(id)
	header := c.session.Header(q.Shard)
	if id.Snapshot == 0 && !c.session.ended {
		q.InSession, header.Leases = true, c.tree.Claim(q.Shard, q.Tick)
		q.Termless = header.Leases.Termless
		c.interest(q.Shard).pins[q.Tick] = pin
		if pin {
			header.Pin = q.Tick
		}
	}
	return q, header
}

// FinishQueryLocked says that whatever a query pinned is now open, or not wanted.
func (c *Committer) FinishQueryLocked(q tree.Query) {
	if q.InSession {
		c.unpin(q.Shard, q.Tick)
	}
}

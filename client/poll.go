package client

import (
	"context"
	"math/rand/v2"
	"sync"
	"time"

	"github.com/realmfs/realmfs/client/internal/objectmap"
	"github.com/realmfs/realmfs/internal/realm"
	"github.com/realmfs/realmfs/internal/wire"
	"github.com/realmfs/realmfs/internal/wire/pb"
)

// lateReport is half of the longest time for which a client of a large farm puts off a poll.
const lateReport = 20 * time.Second

// interest is what ties the client to a shard.
type interest struct {
	inodes map[uint64]*inode // Live, and open or leased.
	pins   map[uint64]bool   // Of requests whose replies are not yet dealt with. False if one pins nothing.
	// active is set by each use. The poll goes on until one passes without any, so
	// that saving file after file does not start and stop it each time.
	active bool
	// reportAt is when reads that started no poll must be reported. It is zero if there are none.
	reportAt time.Time
	voided   uint64 // The latest that the shard has told of.
}

func (c *Client) interest(shard realm.Shard) *interest {
	if c.interests[shard] == nil {
		c.interests[shard] = &interest{inodes: map[uint64]*inode{}, pins: map[uint64]bool{}}
	}
	return c.interests[shard]
}

// track is called whenever an inode may have come into use or gone out of it.
func (c *Client) track(n *inode) {
	c.takeMarkBackLocked(n)
	if !n.InUse() {
		n.Objects = objectmap.Map{Size: n.Record().GetSize()}
	}
	switch shard := n.node.shard(); {
	case n.node.Snapshot != 0:
	case n.InUse():
		c.interest(shard).inodes[n.node.Ino] = n
		c.attend(shard)
	default:
		delete(c.interest(shard).inodes, n.node.Ino)
	}
}

// unpin lets the pins of one request end, other than those of open files.
//
// In a large farm, a mere read is reported only later, unless its lease has a term. No change waits
// for this client meanwhile, and a shard that wants to free a removed file has it called (shard.rollCall).
func (c *Client) unpin(shard realm.Shard, pin uint64) {
	interest := c.interest(shard)
	if interest.pins[pin] || c.TrustsClocks() || !c.amongMany {
		c.attend(shard)
	} else if interest.reportAt.IsZero() {
		interest.reportAt = time.Now().Add(lateReport + rand.N(lateReport))
	}
	delete(interest.pins, pin)
}

// reportReadsLocked sends the reports that unpin has put off, once they are due. A shard keeps each recall until then.
func (c *Client) reportReadsLocked() {
	for shard, interest := range c.interests {
		if !interest.reportAt.IsZero() && time.Now().After(interest.reportAt) {
			c.startPoll(shard)
		}
	}
}

// attend sees to it that a shard is being polled.
func (c *Client) attend(shard realm.Shard) {
	c.interest(shard).active = true
	c.startPoll(shard)
}

func (c *Client) startPoll(shard realm.Shard) {
	if s := c.session; !s.ended && !s.attending[shard] {
		s.attending[shard] = true
		c.spawn(func() { c.poll(s, shard) })
	}
}

// poll keeps one Attend in flight to a shard until nothing is left to attend to.
func (c *Client) poll(s *session, shard realm.Shard) {
	var flushed uint64
	var mappings mappedFlush
	for more := true; more && s.ctx.Err() == nil; {
		var request *pb.AttendRequest
		var sent time.Time
		// A new leader keeps only the orphans that its first report names.
		reply, err := wire.Attend.AskAfresh(s.ctx, c.router, shard, func() *pb.AttendRequest {
			c.mu.Lock()
			defer c.mu.Unlock()
			request, sent = c.report(s, shard, flushed), time.Now()
			request.Flushing = mappings.pending
			return request
		})
		if err != nil && s.ctx.Err() == nil && !wire.Is(err, pb.Failure_FENCED) {
			c.config.Log.Warn("a shard refused a poll", "shard", shard, "error", err)
			_ = wire.Sleep(s.ctx, wire.LongPoll)
			continue
		}
		c.heard(reply.GetPosition())

		c.mu.Lock()
		if err != nil && s.ctx.Err() == nil {
			c.loseLocked(s, err)
		}
		if err == nil && !s.ended {
			c.sawAliveLocked(s, sent)
			c.tree.HearRecalls(shard, reply.Leases)
			c.heed(s, reply)
			c.yieldLeases(shard, reply)
			mappings.pending = false
			if reply.Flush != 0 && c.flushFor(s, &mappings, reply.Flush) {
				flushed = reply.Flush
			}
			if request.Leaving && !c.interest(shard).active && reply.Flush == 0 {
				more, s.attending[shard] = false, false
			}
		}
		c.mu.Unlock()
	}
}

func (c *Client) report(s *session, shard realm.Shard, flushed uint64) *pb.AttendRequest {
	interest := c.interest(shard)
	request := &pb.AttendRequest{
		Header: c.header(shard, s), Flushed: flushed, UnpinBelow: c.tree.Stamp().Tick,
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
	request.Sending = owes && (c.stores.Sending() || c.stores.AwaitsBase() || c.router.Node.TurnedAwayWithin(2*wire.LongPoll))
	for pin := range interest.pins {
		request.UnpinBelow = min(request.UnpinBelow, pin)
	}
	interest.active, interest.reportAt = false, time.Time{}
	return request
}

// heed acts on a shard's news.
func (c *Client) heed(s *session, reply *pb.AttendReply) {
	for _, push := range reply.Contexts {
		c.counters.ContextPushes++
		c.counters.LastPushUnixNano = time.Now().UnixNano()
		// Whatever has not been sent yet takes the new context, and is flushed. What has
		// been sent keeps the old one, and the shard corrects the stores if it must.
		n := c.inode(Node{Ino: push.Ino})
		if n.learnContext(push.Context) && n.changes.Open() {
			s.log.Cut()
		}
	}
	for _, ino := range reply.Recalls {
		c.recallLocked(c.inode(Node{Ino: ino}))
	}
}

// flushFor commits the log for a snapshot that waits, and reports whether it is done. It gives
// up in time for the next poll, which keeps the pins alive and brings the request again.
func (c *Client) flushFor(s *session, mappings *mappedFlush, number uint64) bool {
	ctx, cancel := context.WithTimeout(s.ctx, wire.LongPoll)
	defer cancel()
	writtenBack := c.writeBackForLocked(s, mappings, number)
	return c.barrierLocked(ctx) == nil && writtenBack
}

// giveBack returns a function that tells the shards that this client's terms are over, so that
// no writer waits for them. The client must be closed. The function does not need Client.mu.
func (c *Client) giveBack(s *session) func(context.Context) {
	var requests []*pb.AttendRequest
	for shard := range c.interests {
		if !s.ended && c.tree.Cache().RanSince(shard, time.Now()) {
			header, tick := c.header(shard, s), c.tree.Stamp().Tick
			header.Leases = c.tree.Claim(shard, tick)
			requests = append(requests, &pb.AttendRequest{Header: header, UnpinBelow: tick, Leaving: true})
		}
	}
	return func(ctx context.Context) {
		ctx, cancel := context.WithTimeout(ctx, wire.LeaseTerm)
		defer cancel()
		var calls sync.WaitGroup
		for _, request := range requests {
			calls.Go(func() { _, _ = ask(ctx, c, wire.Attend, realm.Shard(request.Header.Shard), request) }) // The terms end anyway.
		}
		calls.Wait()
	}
}

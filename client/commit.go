package client

import (
	"context"
	"errors"
	"fmt"
	"maps"
	"slices"
	"syscall"
	"time"

	"google.golang.org/protobuf/proto"

	"github.com/realmfs/realmfs/client/internal/oplog"
	"github.com/realmfs/realmfs/internal/wire"
	"github.com/realmfs/realmfs/internal/wire/pb"
)

// dispatch starts the commits that can start. Each is repeated unchanged until it
// has a final answer.
func (c *Client) dispatch(s *session) {
	for !s.ended {
		batch := oplog.Pick(s.queue)
		if len(batch) == 0 {
			return
		}
		s.commits++
		c.counters.Commits++
		shard, sent := batch[0].shard, c.stamp()
		request := &pb.CommitRequest{
			Header: c.header(shard, s), Number: s.commits, Steps: s.offer(batch), Local: !batch[0].crosses,
		}
		if slices.ContainsFunc(batch, func(e *entry) bool { return e.pins }) {
			request.Header.Pin = sent.tick
			c.interest(shard).pins[sent.tick] = true
		}
		resume := c.surrender(request.Header, c.leasesBrokenBy(request.Steps))
		c.spawn(func() {
			reply, err := ask(s.ctx, c, wire.Commit, shard, request)
			c.mu.Lock()
			defer c.mu.Unlock()
			resume()
			if request.Header.Pin != 0 {
				defer c.unpin(shard, sent.tick)
			}
			if err == nil && !s.ended {
				err = c.answered(s, batch, request, reply.Outcomes, sent)
			}
			if err != nil {
				c.lose(s, err)
			} else if !s.ended {
				c.learnLimits(s, batch, reply)
			}
			c.dispatch(s)
		})
	}
}

// answered takes in the outcomes of a commit. An error means that writes are lost.
func (c *Client) answered(s *session, batch []*entry, request *pb.CommitRequest, outcomes []*pb.Outcome, sent stamp) (err error) {
	shard := batch[0].shard
	if count := len(outcomes); count == 0 && !request.Local || count > len(batch) {
		return fmt.Errorf("shard %d gave %d outcomes for %d steps", shard, count, len(batch))
	} else if count == 0 {
		batch[0].crosses = true
	}
	var unheld *entry
	for i, outcome := range outcomes {
		switch e, errno := batch[i], syscall.Errno(outcome.Errno); {
		case e.op != nil:
			e.complete(e.apply(outcome, sent))
		case errno == 0:
			c.committed(s, e, request.Steps[i].GetChanges(), outcome, sent)
		case errno == syscall.EAGAIN:
			unheld = e
		default:
			err = fmt.Errorf("shard %d refused writes: %w", shard, errno)
		}
	}
	c.counters.Steps += uint64(len(outcomes))
	s.queue = slices.DeleteFunc(s.queue, func(e *entry) bool { return e.over })
	if err == nil {
		s.passWaypoints()
		c.changed.raise()
	}
	// The rest stay offered meanwhile, which keeps them from being sent again.
	if err == nil && unheld != nil {
		c.restage(s, unheld)
	}
	for _, e := range batch {
		e.offered = false
	}
	return err
}

// offer turns entries into steps.
func (s *session) offer(batch []*entry) []*pb.Step {
	for _, e := range batch {
		e.offered = true
	}
	steps := make([]*pb.Step, len(batch))
	settled, now := s.floor(batch), time.Now().UnixNano()
	for i, e := range slices.Backward(batch) {
		if steps[i] = e.op; e.op != nil {
			continue
		}
		changes := &pb.Changes{Settled: settled}
		for _, ch := range e.changes {
			changes.Files = append(changes.Files, ch.encode())
			settled = min(settled, ch.floor())
		}
		for _, n := range e.releases {
			changes.Releases = append(changes.Releases, n.node.Ino)
			if n.mark = 0; n.unfinished {
				changes.Unfinished = append(changes.Unfinished, n.node.Ino)
				changes.Mark, n.mark = s.commits, s.commits
			}
		}
		if len(e.releases) > 0 {
			changes.Claims = &pb.Claims{Next: s.nextClaim, Pending: slices.Clone(s.claims)}
		}
		if e.settles {
			changes.SettleOn = []uint32{uint32(e.shard)}
		}
		steps[i] = &pb.Step{Time: now, Op: &pb.Step_Changes{Changes: changes}}
	}
	return steps
}

// floor returns a number below which no version is needed by the log, apart from
// a batch. Commits in flight count, since they may have to be offered again.
func (s *session) floor(batch []*entry) uint64 {
	floor := s.versions.Last() + 1
	for _, ch := range s.open.changes {
		floor = min(floor, ch.floor())
	}
	for _, e := range s.queue {
		if len(batch) > 0 && e == batch[0] {
			batch = batch[1:]
			continue
		}
		for _, ch := range e.changes {
			floor = min(floor, ch.floor())
		}
	}
	return floor
}

// encode relies on the file's earlier changes being in the same commit.
func (ch *change) encode() *pb.FileChange {
	n := ch.inode
	file := &pb.FileChange{
		Ino: n.node.Ino, Base: n.record.Generation + uint64(slices.Index(n.changes, ch)), Size: ch.Size, Mtime: ch.mtime,
		Drop: ch.drop,
	}
	if ch.Cuts() {
		file.Cut = new(ch.Kept)
	}
	for _, index := range slices.Sorted(maps.Keys(ch.jobs)) {
		file.Objects = append(file.Objects, ch.jobs[index].staged.Record())
	}
	return file
}

// committed moves the inodes on as a Changes step moved their records.
func (c *Client) committed(s *session, e *entry, step *pb.Changes, outcome *pb.Outcome, sent stamp) {
	told := func(n *inode) {
		if shard := n.node.shard(); s.abandoned[shard] < step.Settled {
			delete(s.abandoned, shard)
		}
		n.changed.raise()
	}
	for i, ch := range e.changes {
		n := ch.inode
		n.changes = slices.Delete(n.changes, 0, 1)
		n.objects.Apply(step.Files[i])
		c.backlog.dirty -= ch.Cost
		c.advance(n, ch, outcome)
		if slices.Contains(outcome.Overtaken, n.node.Ino) {
			c.overtake(ch)
		}
		for _, later := range n.changes {
			if later.deferred {
				c.stageRest(s, later)
			}
		}
		for _, staged := range step.Files[i].Objects {
			// Once released, such a version would look as if it could still be committed.
			if staged.Object.Version.Number >= step.Settled {
				c.noteAbandoned(s, ch.span.Shard)
			}
		}
		told(n)
	}
	for _, record := range outcome.Inodes {
		c.absorb(c.inode(Node{Ino: record.Ino}), record, sent)
	}
	for _, n := range e.releases {
		n.lease = lease{waiters: n.lease.waiters}
		c.track(n)
		told(n)
	}
	if e.settles && s.abandoned[e.shard] < step.Settled {
		delete(s.abandoned, e.shard)
	}
	if e.crosses {
		c.counters.CrossShardSteps++
	}
	e.complete(nil)
}

// advance gives an inode the record of its next generation: the shard's, or else
// a stand-in, since an outcome lacks the inodes of other shards.
func (c *Client) advance(n *inode, ch *change, outcome *pb.Outcome) {
	generation := n.record.Generation + 1
	for _, record := range outcome.Inodes {
		if record.Ino == n.node.Ino && record.Generation == generation && record.Revision >= n.record.Revision {
			n.record = record
			return
		}
	}
	next := proto.CloneOf(n.record)
	next.Generation, next.Size, next.Mtime = generation, ch.Size, ch.mtime
	next.Allocated = min(next.Allocated+ch.written, ch.Size)
	next.Mode = wire.ModeAfter(ch.drop, next.Mode, next.Gid)
	n.record = next
	c.doubt(n)
}

// restage answers EAGAIN: some holders have restarted or left their group.
func (c *Client) restage(s *session, e *entry) {
	e.refusals++
	pause := min(time.Duration(e.refusals-1)*beatGap, time.Second)
	c.mu.Unlock()
	ctx, cancel := context.WithTimeout(s.ctx, pause+beatGap)
	_, err := c.heartbeat(ctx, &pb.HeartbeatRequest{})
	cancel()
	err = errors.Join(err, wire.Sleep(s.ctx, pause))
	c.mu.Lock()
	if s.ended {
		return
	}
	// If the map cannot tell which holders the shard rejects, all are replaced.
	all := err != nil || e.refusals > 1
	for _, ch := range e.changes {
		for index, j := range ch.jobs {
			if all || !c.stores.Map().Durable(j.staged.Record()) {
				c.counters.Restaged++
				c.dropJob(s, ch, index)
				*ch.Patches[index] = oplog.Patch{All: ch.Patches[index].All}
			}
		}
		c.stageRest(s, ch)
	}
}

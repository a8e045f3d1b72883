package save

import (
	"context"
	"errors"
	"slices"
	"time"

	"google.golang.org/protobuf/proto"

	"github.com/realmfs/realmfs/client/internal/conn"
	"github.com/realmfs/realmfs/client/internal/tree"
	"github.com/realmfs/realmfs/client/internal/writelog"
	"github.com/realmfs/realmfs/internal/wire"
	"github.com/realmfs/realmfs/internal/wire/pb"
)

// Send adds to a commit what the log does not know of: tags, marks, pins and read leases.
func (h logHost) Send(commit *writelog.Commit) {
	c, s := h.session.committer, h.session
	c.counters.Commits++
	sent := c.tree.Stamp()
	request := &pb.CommitRequest{Header: s.Header(commit.Shard), Number: commit.Number, Steps: commit.Steps, Local: commit.Local, Lane: commit.Lane}
	for i, e := range commit.Entries {
		commit.Steps[i].Tags = c.tree.Tags(wire.NamedInodes(commit.Steps[i]), commit.Steps[i].Tags)
		if len(e.Releases) > 0 {
			markUnfinished(commit.Steps[i].GetChanges(), e.Releases, commit.Number)
			commit.Steps[i].GetChanges().Claims = &pb.Claims{Next: s.nextClaim, Pending: slices.Clone(s.claims)}
		}
		if e.Operation != nil && e.Operation.(*operation).pins {
			request.Header.Pin = sent.Tick
			c.interest(commit.Shard).pins[sent.Tick] = true
		}
	}
	resume := c.tree.BeginCommit(request.Header, request.Steps)
	ctx := c.interest(commit.Shard).commits.Follow(s.ctx)
	c.conn.Go(func() { s.runCommit(ctx, commit, request, sent, resume) })
}

// longCommit is the size from which a commit would hold up the heartbeats and polls behind it for seconds on the slowest link.
const longCommit = 32 << 10

// commitMethod sends a long commit by the lane of file data.
func commitMethod(request *pb.CommitRequest) wire.Method[pb.CommitRequest, pb.CommitReply] {
	method := wire.Commit
	if proto.Size(request) >= longCommit {
		method.Lane = wire.Bulk
	}
	return method
}

// runCommit repeats a commit until it has a final answer, and gives that to the log.
// It calls resume, under Committer.mu, when the answer has come. It takes Committer.mu.
func (s *Session) runCommit(ctx context.Context, commit *writelog.Commit, request *pb.CommitRequest, sent tree.Stamp, resume tree.EndChange) {
	c := s.committer
	reply, err := conn.Ask(ctx, c.conn, commitMethod(request), commit.Shard, request)
	c.mu.Lock()
	defer c.mu.Unlock()
	resume(reply.GetOutcomes(), err)
	overlapped := c.noteAnswer(commit, sent)
	if err == nil && !s.ended {
		s.overdraft.limit, s.overdraft.moved = 0, time.Now()
		c.counters.Steps += uint64(len(reply.Outcomes))
		err = s.log.Answered(commit, reply.Outcomes, func(e *writelog.Entry, step *pb.Step, outcome *pb.Outcome) error {
			if e.Operation != nil {
				return e.Operation.(*operation).apply(outcome, stamp{sent, overlapped})
			}
			c.committedLocked(e, step.GetChanges(), outcome, sent)
			return nil
		})
	}
	if refusals := commit.Refusals(); err == nil && refusals > 0 {
		c.mu.Unlock()
		durable := c.judgeHolders(s.ctx, refusals)
		c.mu.Lock()
		c.counters.Restaged += uint64(s.log.Restage(commit, durable))
	}
	if err != nil {
		s.LoseLocked(err)
	} else if !s.ended {
		s.learnLimits(commit, reply, overlapped)
	}
	s.log.Dispatch()
	if request.Header.Pin != 0 {
		c.unpin(commit.Shard, sent.Tick)
	}
}

// noteAnswer reports whether a commit in another lane has been answered since this one was sent.
// The records in this answer may then be older than what the client has heard since.
func (c *Committer) noteAnswer(commit *writelog.Commit, sent tree.Stamp) (overlapped bool) {
	for lane, tick := range c.answered {
		overlapped = overlapped || lane != int(commit.Lane) && tick > sent.Tick
	}
	c.answered[commit.Lane] = c.tree.Stamp().Tick
	return overlapped
}

// judgeHolders follows a shard's refusal of a step whose holders have restarted or left their
// group. It fetches the map, pauses for longer after each refusal, and returns a test for
// the versions that need not be staged again. It runs without Committer.mu.
func (c *Committer) judgeHolders(ctx context.Context, refusals int) (durable func(*pb.Staged) bool) {
	pause := min(time.Duration(refusals-1)*beatGap, time.Second)
	fetching, cancel := context.WithTimeout(ctx, pause+beatGap)
	err := c.FetchMap(fetching)
	cancel()
	if err := errors.Join(err, wire.Sleep(ctx, pause)); err != nil || refusals > 1 {
		// The map cannot tell which holders the shard rejects, so all are replaced.
		return func(*pb.Staged) bool { return false }
	}
	return c.stores.Map().Dispersed
}

// committedLocked moves the inodes on as a Changes step moved their records.
func (c *Committer) committedLocked(e *writelog.Entry, step *pb.Changes, outcome *pb.Outcome, sent tree.Stamp) {
	for i, ch := range e.Changes {
		n := ch.Inode.(*Inode)
		n.Objects.Apply(step.Files[i])
		c.session.noteResized(n, ch)
		c.advanceLocked(n, ch, outcome)
		if slices.Contains(outcome.Overtaken, n.id.Ino) {
			c.overtake(ch)
		}
		n.changed.Raise()
	}
	for _, record := range outcome.Inodes {
		c.tree.Absorb(c.inode(record.Ino), record, sent)
	}
	for _, released := range e.Releases {
		n := released.(*Inode)
		n.lease = lease{waiters: n.lease.waiters}
		c.track(n)
		n.changed.Raise()
	}
	if e.Crosses() {
		c.counters.CrossShardSteps++
	}
}

// advanceLocked gives an inode the record of its next generation: the shard's, or else
// a stand-in, since an outcome lacks the inodes of other shards.
func (c *Committer) advanceLocked(n *Inode, ch *writelog.Change, outcome *pb.Outcome) {
	generation := n.Record().Generation + 1
	for _, record := range outcome.Inodes {
		if record.Ino == n.id.Ino && record.Generation == generation && record.Revision >= n.Record().Revision {
			n.Advance(record)
			return
		}
	}
	next := proto.CloneOf(n.Record())
	next.Generation, next.Size, next.Mtime = generation, ch.Size, ch.Mtime
	next.Ctime = wire.CtimeAfter(next.Ctime, ch.Mtime)
	next.Allocated = min(next.Allocated+ch.Written, ch.Size)
	next.GapEnd = wire.GapEndAfter(next.GapEnd, ch.Kept, ch.GapEnd)
	next.Mode = wire.ModeAfter(ch.Drop, next.Mode, next.Gid)
	next.Stamp, next.Acceptance = ch.Stamp, nil
	n.Advance(next)
	c.tree.Doubt(n)
}

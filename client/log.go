package client

import (
	"context"
	"errors"
	"slices"
	"time"

	"google.golang.org/protobuf/proto"

	"github.com/realmfs/realmfs/client/internal/oplog"
	"github.com/realmfs/realmfs/internal/realm"
	"github.com/realmfs/realmfs/internal/wire"
	"github.com/realmfs/realmfs/internal/wire/pb"
)

const (
	// A stretch that nobody waits for is cut at commitAfter, once writing has
	// paused for a tendEvery. A frame that is still being streamed gets until
	// commitLatest, since a cut costs a commit and splits an object.
	commitAfter  = time.Second
	commitLatest = 3 * time.Second
	tendEvery    = 250 * time.Millisecond

	// maxStretchCost keeps a step within wire.MaxCommitBytes.
	maxStretchCost = 16 << 20
	// maxStepFiles and maxStepInodes keep it well within wire.MaxStepFiles and
	// wire.MaxStepWeight, however deep the files are. The second is a weight.
	maxStepFiles  = 256
	maxStepInodes = 4 << 20
	// recordBytes bounds the encoding of a file or an object in a step.
	recordBytes = 192
)

// stretch is the part of the log since the last cut. Its writes coalesce.
type stretch struct {
	changes       []*change // One for each file, in the order of their first writes.
	releases      []*inode
	blocked       []*entry // They follow it in the log, as soon as it can be cut.
	cutWanted     bool
	writes        uint64
	cost          int64
	weight        int // Of the inodes of its changes.
	began, latest time.Time
}

// long reports whether the stretch has all that should go into one step.
func (s *stretch) long() bool {
	return s.cost >= maxStretchCost || len(s.changes) >= maxStepFiles || s.weight >= maxStepInodes
}

// change is what one stretch did to one file, and how far staging that has got.
type change struct {
	*oplog.Delta
	inode   *inode
	span    oplog.Span
	mtime   int64
	written uint64
	authors []*File
	drop    *pb.DropPrivileges // Nil if all its writers may keep the file's privileges.
	mapped  bool               // It has bytes that the kernel wrote back, which the close of any handle confirms.
	sealed  bool

	jobs        map[uint64]*job // By object index.
	running     int
	deferred    bool // Some patch waits for its base to be committed.
	headerWaits bool // See stageEarly.
}

// entry is an element of the log: changes to contents with lease releases, or an
// operation with a step of its own, or a waypoint, which has neither.
type entry struct {
	shard    realm.Shard
	changes  []*change
	releases []*inode
	released int  // The weight of their inodes.
	settles  bool // It exists only to tell its shard of abandoned versions.
	crosses  bool // Its step is known or expected to need other shards.
	refusals int  // For want of holders.

	op    *pb.Step
	bytes int
	// apply is given the outcome, under Client.mu, whether the caller still waits
	// or not. What it returns is the entry's error.
	apply func(*pb.Outcome, stamp) error
	pins  bool

	orphaned bool // Its caller was interrupted, and may have issued more since.
	offered  bool // It is in a commit in flight.
	done     chan struct{}
	over     bool
	err      error
}

// Traits implements oplog.Entry.
func (e *entry) Traits() oplog.Traits {
	traits := oplog.Traits{
		Shard: e.shard, Ordered: e.ordered(), Ready: true,
		Crosses: e.crosses, Offered: e.offered, Bytes: e.bytes,
	}
	for _, ch := range e.changes {
		traits.Ready = traits.Ready && ch.running == 0 && !ch.deferred
	}
	return traits
}

func (e *entry) ordered() bool {
	return e.orphaned || len(e.changes) > 0
}

func (e *entry) complete(err error) {
	e.over, e.err = true, err
	if e.done != nil {
		close(e.done)
	}
}

// change returns the open stretch's change to a handle's file, for one more write.
func (c *Client) change(s *session, f *File) *change {
	n, open, now := f.inode, &s.open, time.Now()
	open.writes++
	if len(n.changes) == 0 || n.changes[len(n.changes)-1].sealed {
		ch := &change{
			Delta: oplog.NewDelta(n.size()), inode: n, jobs: map[uint64]*job{},
			span: oplog.Span{Shard: n.node.shard(), First: open.writes},
		}
		if len(open.changes) == 0 {
			open.began = now
			c.tendSoon(s)
		}
		n.changes, open.changes = append(n.changes, ch), append(open.changes, ch)
		open.weight += wire.InodeWeight(n.record)
		c.charge(s, ch.Cost)
	}
	ch := n.changes[len(n.changes)-1]
	ch.span.Last, ch.mtime, open.latest = open.writes, now.UnixNano(), now
	if !slices.Contains(ch.authors, f) {
		ch.authors = append(ch.authors, f)
	}
	f.writes++
	f.noteEdit()
	n.lease.used, n.unfinished = true, true
	return ch
}

func (c *Client) charge(s *session, cost int64) {
	s.open.cost += cost
	c.backlog.dirty += cost
}

// cutIfLong also ensures that a full backlog has something on its way out.
func (c *Client) cutIfLong(s *session) {
	if s.open.long() || s.open.cost >= c.config.DirtyBytes/2 {
		c.cut(s)
	}
}

// cut ends the open stretch, as soon as that would split no write().
func (c *Client) cut(s *session) {
	if s.open.cutWanted = true; len(c.ties) > 0 || s.ended {
		return
	}
	open := s.open
	s.open = stretch{}
	spans := make([]oplog.Span, len(open.changes))
	for i, ch := range open.changes {
		ch.sealed, spans[i] = true, ch.span
		c.stageRest(s, ch)
	}
	first := len(s.queue)
	for _, count := range oplog.Split(spans) {
		e := &entry{shard: open.changes[0].span.Shard, changes: open.changes[:count]}
		for _, ch := range e.changes {
			e.bytes += recordBytes * (1 + len(ch.Patches))
			e.crosses = e.crosses || ch.span.Shard != e.shard
		}
		s.queue, open.changes = append(s.queue, e), open.changes[count:]
	}
	for _, n := range open.releases {
		s.addRelease(first, n)
	}
	s.queue = append(s.queue, open.blocked...)
	s.passWaypoints()
	c.dispatch(s)
	c.changed.raise()
}

// addRelease puts a release in the last step, from an index on, that involves its
// shard anyway. That step cannot come before the file's own change. If it is full, the
// release gets a step of its own.
func (s *session) addRelease(first int, n *inode) {
	shard, weight := n.node.shard(), wire.InodeWeight(n.record)
	for _, e := range slices.Backward(s.queue[first:]) {
		if e.shard == shard || slices.ContainsFunc(e.changes, func(ch *change) bool { return ch.span.Shard == shard }) {
			if len(e.changes)+len(e.releases) >= maxStepFiles || e.released >= maxStepInodes {
				break
			}
			e.releases, e.released = append(e.releases, n), e.released+weight
			return
		}
	}
	s.queue = append(s.queue, &entry{shard: shard, releases: []*inode{n}, released: weight, bytes: recordBytes})
}

// passWaypoints completes the waypoints that have nothing ahead of them to wait for.
func (s *session) passWaypoints() {
	blocked := false
	s.queue = slices.DeleteFunc(s.queue, func(e *entry) bool {
		if blocked = blocked || e.ordered(); blocked || e.shard != 0 {
			return false
		}
		e.complete(nil)
		return true
	})
}

// follow puts an entry at the end of the log and waits for it, with Client.mu held.
func (c *Client) follow(ctx context.Context, s *session, e *entry) error {
	e.done = make(chan struct{})
	s.open.blocked = append(s.open.blocked, e)
	c.cut(s)
	if !e.over {
		c.waiters.enter()
		defer c.waiters.leave()
		if err := c.await(ctx, e.done); !e.over {
			e.orphaned = e.op != nil
			return err
		}
	}
	return e.err
}

// barrier waits, with Client.mu held, until all writes so far are committed.
func (c *Client) barrier(ctx context.Context) error {
	if err := c.refuseIfStuck(ctx); err != nil {
		return err
	}
	if c.session.ended {
		return nil
	}
	if err := c.follow(ctx, c.session, &entry{}); !errors.Is(err, errAgain) {
		return err
	}
	return nil
}

// submit logs an operation and waits for its outcome. It takes Client.mu.
func (c *Client) submit(ctx context.Context, e *entry) error {
	e.shard, e.op.Time = wire.Home(e.op), time.Now().UnixNano()
	e.bytes, e.crosses = proto.Size(e.op), e.crosses || wire.Crosses(e.op)
	c.mu.Lock()
	defer c.mu.Unlock()
	for {
		if err := interrupted(ctx); err != nil {
			return err
		}
		s, err := c.admit(ctx)
		if err != nil {
			return err
		}
		if err := c.follow(ctx, s, e); !errors.Is(err, errAgain) {
			return err
		}
		e.over = false
	}
}

// tendSoon sees to it that tend runs.
func (c *Client) tendSoon(s *session) {
	if s.tender == nil && !s.ended {
		s.tender = time.AfterFunc(tendEvery, func() {
			c.mu.Lock()
			defer c.mu.Unlock()
			if s.tender = nil; !s.ended {
				c.tend(s)
			}
		})
	}
}

// tend commits what nobody waits for: aging writes, and word of abandoned versions.
func (c *Client) tend(s *session) {
	if age := time.Since(s.open.began); len(s.open.changes) > 0 &&
		(age >= commitLatest || age >= commitAfter && time.Since(s.open.latest) >= tendEvery) {
		c.cut(s)
	}
	// A busy log tells the shards in passing.
	if len(s.abandoned) > 0 && !slices.ContainsFunc(s.queue, func(e *entry) bool { return e.settles }) {
		floor := s.floor(nil)
		for shard, bound := range s.abandoned {
			if bound < floor {
				s.queue = append(s.queue, &entry{shard: shard, settles: true, bytes: recordBytes})
			}
		}
		c.dispatch(s)
	}
	if len(s.open.changes)+len(s.abandoned) > 0 {
		c.tendSoon(s)
	}
}

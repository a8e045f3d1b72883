package client

import (
	"context"
	"fmt"
	"math"
	"slices"
	"time"

	"github.com/realmfs/realmfs/client/internal/oplog"
	"github.com/realmfs/realmfs/client/internal/stores"
	"github.com/realmfs/realmfs/internal/realm"
	"github.com/realmfs/realmfs/internal/wire/pb"
)

const (
	maxStaging  = 64
	headerGrace = 5 * time.Millisecond

	// Every close waits for all that was written before it, so writers are held
	// to a window of unstaged bytes that drains in about drainTime.
	drainTime     = 8 * time.Millisecond
	minWindow     = 3 << 20
	initialWindow = 8 << 20
	maxWindow     = 32 << 20
)

// backlog measures what has been accepted and is not yet committed.
type backlog struct {
	dirty    int64 // The cost of all changes in the log.
	unstaged int64 // The bytes of the running jobs.
	window   int64
}

// staged notes the end of a job, and steers the window by how long it took.
func (b *backlog) staged(bytes int64, took time.Duration) {
	if b.unstaged >= b.window/2 {
		if took > drainTime {
			b.window = max(b.window-bytes/2, minWindow)
		} else {
			b.window = min(b.window+bytes/4, maxWindow)
		}
	}
	b.unstaged -= bytes
}

// job stages a patch as it was at one moment. The patch keeps its bytes until it
// is committed, in case the job has to be done again.
type job struct {
	// floor is at most the number of any version that it makes or builds on.
	floor   uint64
	earlier *job // Of the same patch, if this one sends only what came since.
	cancel  context.CancelFunc
	done    chan struct{}
	staged  *stores.Staged // Set before done is closed, if it succeeded.
}

func (ch *change) floor() uint64 {
	floor := uint64(math.MaxUint64)
	for _, j := range ch.jobs {
		floor = min(floor, j.floor)
	}
	return floor
}

// stageEarly stages an object that has just been filled. The first of a file waits
// for a moment, or until the stream has filled another: a write back into its
// header is likely, and patching a version still on its way takes a second sync.
func (c *Client) stageEarly(s *session, ch *change, index uint64) {
	header := func() {
		if patch := ch.Patches[0]; patch != nil && patch.Ripe() && !ch.sealed && !s.ended {
			c.startJob(s, ch, 0)
		}
	}
	if index > 0 {
		header()
		c.startJob(s, ch, index)
	} else if !ch.headerWaits {
		ch.headerWaits = true
		time.AfterFunc(headerGrace, func() {
			c.mu.Lock()
			defer c.mu.Unlock()
			ch.headerWaits = false
			header()
		})
	}
}

// stageRest stages what is left of a sealed change. A patch that builds on an
// object which an earlier change alters takes that one's bytes along, or else waits
// until it is committed. So a base is always in the shard's map, whatever is staged
// again or moved.
func (c *Client) stageRest(s *session, ch *change) {
	var earlier []*oplog.Delta
	for _, e := range ch.inode.changes[:slices.Index(ch.inode.changes, ch)] {
		earlier = append(earlier, e.Delta)
	}
	cost := ch.Cost
	ch.deferred = false
	for index, patch := range ch.Patches {
		touches := func(d *oplog.Delta) bool { return d.Touches(index) }
		switch {
		case patch.Sent && len(patch.Since) == 0:
		case ch.NeedsBase(index) && slices.ContainsFunc(earlier, touches) && !ch.Underlay(index, earlier):
			ch.deferred = true
		default:
			c.startJob(s, ch, index)
		}
	}
	c.backlog.dirty += ch.Cost - cost
}

func (c *Client) startJob(s *session, ch *change, index uint64) {
	patch := ch.Patches[index]
	j := &job{floor: s.versions.Last() + 1, done: make(chan struct{})}
	w := stores.Write{Shard: ch.span.Shard, Index: index, Extents: slices.Clone(patch.All), Context: ch.inode.context.Load}
	if ch.NeedsBase(index) {
		w.Keep = oplog.Share(ch.Kept, index)
	}
	bytes := int64(patch.All.Bytes())
	if earlier, since := ch.jobs[index], int64(patch.Since.Bytes()); earlier != nil && since < bytes/2 {
		j.earlier, j.floor, w.Since, bytes = earlier, earlier.floor, patch.Since, since
	} else {
		c.dropJob(s, ch, index)
	}
	patch.Sent, patch.Since = true, nil

	ctx, cancel := context.WithCancel(s.ctx)
	ch.jobs[index], j.cancel = j, cancel
	ch.running++
	c.backlog.unstaged += bytes
	started := time.Now()
	c.spawn(func() {
		defer cancel()
		staged, err := c.runJob(ctx, s, ch.inode, j, w)
		c.mu.Lock()
		defer c.mu.Unlock()
		j.staged = staged
		close(j.done)
		c.backlog.staged(bytes, time.Since(started))
		c.changed.raise()
		switch {
		case ctx.Err() != nil || err == nil && (staged.Abandoned || j.earlier != nil):
			c.noteAbandoned(s, w.Shard)
		case err != nil:
			c.lose(s, fmt.Errorf("staging object %d of inode %d: %w", index, ch.inode.node.Ino, err))
		}
		if ch.running--; ch.running == 0 && ch.sealed {
			c.dispatch(s)
		}
	})
}

// runJob runs without Client.mu.
func (c *Client) runJob(ctx context.Context, s *session, n *inode, j *job, w stores.Write) (*stores.Staged, error) {
	base, err := c.committedObject(ctx, n, w.Index)
	if err != nil {
		return nil, err
	}
	w.Base, w.Keep = base.GetVersion(), min(w.Keep, int(base.GetLength()))
	if w.Extents.Covers(0, w.Keep) {
		w.Keep = 0
	}
	if j.earlier != nil {
		if err := c.receive(ctx, j.earlier.done); err != nil {
			return nil, err
		}
		w.Earlier = j.earlier.staged
	}
	if err := takeToken(ctx, c.staging); err != nil {
		return nil, err
	}
	defer func() { <-c.staging }()
	return c.stores.Stage(ctx, &s.versions, w)
}

func takeToken(ctx context.Context, tokens chan<- struct{}) error {
	select {
	case tokens <- struct{}{}:
		return nil
	case <-ctx.Done():
		return interrupted(ctx)
	}
}

// committedObject returns a line of a file's object map. It takes Client.mu.
func (c *Client) committedObject(ctx context.Context, n *inode, index uint64) (*pb.Object, error) {
	c.mu.Lock()
	defer c.mu.Unlock()
	for {
		if object, known := n.objects.Get(index); known {
			return object, nil
		}
		if err := c.refresh(ctx, n, index, true); err != nil {
			return nil, err
		}
	}
}

// dropJob abandons whatever has been staged for a patch.
func (c *Client) dropJob(s *session, ch *change, index uint64) {
	for j := ch.jobs[index]; j != nil; j = j.earlier {
		j.cancel()
		c.noteAbandoned(s, ch.span.Shard)
	}
	delete(ch.jobs, index)
}

func (c *Client) noteAbandoned(s *session, shard realm.Shard) {
	s.abandoned[shard] = s.versions.Last()
	c.tendSoon(s)
}

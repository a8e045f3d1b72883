package save

import (
	"context"
	"fmt"
	"time"

	"github.com/realmfs/realmfs/client/internal/conn"
	"github.com/realmfs/realmfs/client/internal/stores"
	"github.com/realmfs/realmfs/client/internal/writelog"
	"github.com/realmfs/realmfs/internal/realm"
	"github.com/realmfs/realmfs/internal/wire"
	"github.com/realmfs/realmfs/internal/wire/pb"
)

// maxStaging is how many objects may be on their way to the stores at once.
const maxStaging = 64

// Stage runs a job. One that fails loses accepted writes, and so the session.
func (h logHost) Stage(job *writelog.Job) func() {
	c, s := h.session.committer, h.session
	if node := c.conn.Router.Node; node.IsDistant() {
		job.Distance = node.RoundTrip()
	}
	ctx, cancel := context.WithCancel(s.ctx)
	c.conn.Go(func() {
		defer cancel()
		staged, err := s.runJob(ctx, job)
		c.mu.Lock()
		defer c.mu.Unlock()
		if err != nil && ctx.Err() == nil {
			s.LoseLocked(fmt.Errorf("staging object %d of inode %d: %w", job.Write.Index, job.Inode.Ino(), err))
		}
		if err == nil {
			s.overdraft.moved = time.Now()
		}
		s.log.Staged(job, staged)
	})
	return cancel
}

// runJob runs without Committer.mu.
func (s *Session) runJob(ctx context.Context, job *writelog.Job) (*stores.Staged, error) {
	c := s.committer
	n, w := job.Inode.(*Inode), job.Write
	base, err := c.committedObject(ctx, n, w.Index)
	if err != nil {
		return nil, err
	}
	w.Context, w.Base, w.Keep = n.context.Load, base.GetVersion(), min(w.Keep, int(base.GetLength()))
	if w.Extents.Covers(0, w.Keep) {
		w.Keep = 0
	}
	if job.Earlier != nil {
		if err := c.conn.Receive(ctx, job.Earlier.Done()); err != nil {
			return nil, err
		}
		w.Earlier = job.Earlier.Result()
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
		return conn.Interrupted(ctx)
	}
}

// committedObject returns a line of a file's object map. It takes Committer.mu.
func (c *Committer) committedObject(ctx context.Context, n *Inode, index uint64) (*pb.Object, error) {
	c.mu.Lock()
	defer c.mu.Unlock()
	for {
		if object, known := n.Objects.Get(index); known {
			return object, nil
		}
		if err := c.tree.Refresh(ctx, n.id, index, true); err != nil {
			return nil, err
		}
	}
}

// tellUnreachable takes Committer.mu.
func (c *Committer) tellUnreachable(ctx context.Context, stores []uint32) {
	c.mu.Lock()
	header := c.session.Header(realm.Timeline)
	c.mu.Unlock()
	ctx, cancel := context.WithTimeout(ctx, wire.UnreachableEvery)
	defer cancel()
	// The pool tells again, and what it has said before expires.
	_, _ = wire.Unreachable.Ask(ctx, c.conn.Router, realm.Timeline, &pb.UnreachableRequest{Session: header.Session, Pass: header.Pass, Stores: stores})
}

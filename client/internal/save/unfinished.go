package save

import (
	"cmp"
	"context"
	"maps"
	"slices"
	"time"

	"github.com/realmfs/realmfs/client/internal/tree"
	"github.com/realmfs/realmfs/client/internal/writelog"
	"github.com/realmfs/realmfs/internal/realm"
	"github.com/realmfs/realmfs/internal/wire"
	"github.com/realmfs/realmfs/internal/wire/latency"
	"github.com/realmfs/realmfs/internal/wire/pb"
)

// A snapshot knows that a file is unfinished by its lease. But a handle gives that up
// as soon as it seems to be done, to spare a plain save a commit, and the kernel does
// not say which close is the last. So the release leaves a mark on a file that is still
// open, and the client takes that back at the last close, without waiting.

// finishPatience is how long a snapshot request waits for the shards to hear of closes.
const finishPatience = 250 * time.Millisecond

// markUnfinished adds to a step the marks of the released files that are still open. A mark
// has the number of its commit.
func markUnfinished(step *pb.Changes, releases []writelog.Inode, commit uint64) {
	for _, released := range releases {
		n := released.(*Inode)
		n.mark = 0
		if n.standsByMark() {
			step.Unfinished = append(step.Unfinished, n.id.Ino)
			step.Mark, n.mark = commit, commit
		}
	}
}

// IsUnfinishedLocked disregards a mark that this client has taken back. The shard removes that without a recall, so a cached record keeps it.
func (c *Committer) IsUnfinishedLocked(n *Inode) bool {
	r := n.Record()
	if c.HasOnlyOldMarkLocked(n) {
		return r.Abandoned
	}
	return wire.Unfinished(r)
}

// HasOnlyOldMarkLocked reports whether a file's record has no lease and no mark but one that this client has taken back.
func (c *Committer) HasOnlyOldMarkLocked(n *Inode) bool {
	return n.id.Snapshot == 0 && n.mark == 0 && wire.HasOnlyMarkOf(n.Record(), uint64(c.session.id))
}

// takeMarkBackLocked leaves a file that has a lease alone, since its release will say all.
func (c *Committer) takeMarkBackLocked(n *Inode) {
	if n.mark == 0 || n.standsByMark() || n.lease.state != unleased {
		return
	}
	s, shard, mark := c.session, n.id.Shard(), &pb.Mark{Ino: n.id.Ino, Number: n.mark}
	if n.mark = 0; s.ended {
		return
	}
	waiting, sending := s.finished[shard]
	if s.finished[shard] = append(waiting, mark); !sending {
		c.conn.Go(func() { s.sendFinished(shard) })
	}
}

// sendFinished takes Committer.mu.
func (s *Session) sendFinished(shard realm.Shard) {
	c := s.committer
	c.mu.Lock()
	defer c.mu.Unlock()
	for len(s.finished[shard]) > 0 && !s.ended {
		request := &pb.FinishedRequest{Header: s.Header(shard), Marks: s.finished[shard]}
		s.finished[shard] = nil
		c.mu.Unlock()
		_, _ = wire.Finished.Ask(s.ctx, c.conn.Router, shard, request) // The next poll says the same.
		c.mu.Lock()
	}
	delete(s.finished, shard)
	s.told.Raise()
}

// Abandon is for a handle whose writer has died. If it has changed the file, that stays unfinished until it is written
// again. A file is spared if its newest name does not count. The work goes on if the context ends, and the file keeps
// its mark until then, so no snapshot falls in between.
func (f *File) Abandon(ctx context.Context, counts func(name string) bool) {
	c, n := f.committer, f.inode
	c.mu.Lock()
	defer c.mu.Unlock()
	if f.checkLocked() != nil || !n.unfinished || !f.mayHaveWrittenLocked() || !counts(string(n.Record().Name)) {
		return
	}
	f.beginAbandonLocked()
	for n.abandoning > 0 && c.await(ctx, n.changed.Next()) == nil {
	}
}

func (f *File) beginAbandonLocked() {
	s := f.committer.session
	if f.committer.conn.Go(func() { f.abandon(s) }) {
		f.inode.abandoning++
	}
}

// MayHaveWritten reports whether the handle has changed the file, or a write-back counts against it.
func (f *File) MayHaveWritten() bool {
	f.committer.mu.Lock()
	defer f.committer.mu.Unlock()
	return f.mayHaveWrittenLocked()
}

func (f *File) mayHaveWrittenLocked() bool { return f.created || f.writes > 0 || f.writtenBackAt != 0 }

// DisownWriteBacks lets none so far count against the handle, if a function then finds that its program has stored nothing.
func (f *File) DisownWriteBacks(hasStoredNothing func() bool) {
	c, n := f.committer, f.inode
	c.mu.Lock()
	defer c.mu.Unlock()
	latest := n.writtenBackAt
	if f.writtenBackAt == 0 || f.closed {
		return
	}
	c.mu.Unlock()
	disowns := hasStoredNothing()
	if c.mu.Lock(); disowns && latest == n.writtenBackAt && !n.hasMappedChanges() {
		f.writtenBackAt = 0
	}
}

// abandon spares a file that another has begun anew: a farm may give up on a task, have
// the frame written again, and only then kill the first. It takes Committer.mu.
func (f *File) abandon(s *Session) {
	c, n := f.committer, f.inode
	c.mu.Lock()
	defer c.mu.Unlock()
	if n.lease.state == unleased {
		_ = c.tree.Stat(s.ctx, n.id, tree.Intent[*Inode]{Use: func(*Inode) {}}) // The commit meets the same error.
	}
	if f.restarts == n.restarts && (n.lease.state != unleased || !slices.Contains(n.Record().Superseded, uint64(s.id))) {
		c.mu.Unlock()
		// If the session ends, its shard abandons the file. If a rollback has frozen that, it is about to be replaced.
		_ = c.SetAttr(s.ctx, Caller{}, &pb.SetAttr{Ino: n.id.Ino, Abandoned: new(true)}, 0)
		c.mu.Lock()
	}
	n.abandoning--
	c.track(n)
	n.changed.Raise()
}

// AwaitFinished lets a snapshot that this client is about to take see its closes.
func (c *Committer) AwaitFinished(ctx context.Context) {
	c.mu.Lock()
	defer c.mu.Unlock()
	ctx, cancel := context.WithTimeout(ctx, finishPatience+c.conn.Router.Node.FirstCall())
	defer cancel()
	c.session.awaitFinishedLocked(ctx)
}

func (s *Session) awaitFinishedLocked(ctx context.Context) {
	for len(s.finished) > 0 && s.committer.await(ctx, s.told.Next()) == nil {
	}
}

// leaveUnfinishedLocked is for a client that has begun to refuse changes. The files that are being written keep their marks
// until the session's end abandons them, since a close from now on may follow a refused write, or a refused Abandon.
func (c *Committer) leaveUnfinishedLocked() {
	for _, interest := range c.interests {
		for _, n := range interest.inodes {
			if n.unfinished || n.abandoning > 0 {
				n.abandoning++
			}
		}
	}
}

// awaitClosesLocked precedes the end of a session, which abandons each file that still has its lease or its mark.
// A barrier is not enough, since it passes a release that has no writes, and a reclaim of pages may put that off too.
func (s *Session) awaitClosesLocked(ctx context.Context) {
	c := s.committer
	ctx, cancel := context.WithTimeout(ctx, wire.FenceAfter)
	defer cancel()
	var files []*Inode
	for _, interest := range c.interests {
		files = slices.AppendSeq(files, maps.Values(interest.inodes))
	}
	slices.SortFunc(files, func(a, b *Inode) int { return cmp.Compare(a.id.Ino, b.id.Ino) }) // So that a simulation repeats.
	for _, n := range files {
		for !s.ended && c.isLettingGoLocked(n) && c.await(ctx, n.changed.Next()) == nil {
		}
	}
	if s.awaitFinishedLocked(ctx); ctx.Err() != nil && (len(s.finished) > 0 || slices.ContainsFunc(files, c.isLettingGoLocked)) {
		c.config.Log.Warn("the servers have not heard of every close, so some files may stay unfinished")
	}
}

// isLettingGoLocked reports whether a file has been closed, and its lease has yet to end or its mark to come.
// A request that waits for another client's lease is best withdrawn by the session's end.
func (c *Committer) isLettingGoLocked(n *Inode) bool {
	waitsForOther := n.lease.state == acquiring && c.hasOtherWriterLocked(n)
	return n.writers == 0 && n.abandoning == 0 && (n.lease.state != unleased && !waitsForOther || n.marking != nil)
}

// endSaveLocked notes, for the next heartbeat, how long a handle that wrote has waited.
func (f *File) endSaveLocked() {
	c := f.committer
	if f.flushed > 0 && len(c.saves) < latency.MaxPerReport {
		c.saves = append(c.saves, latency.Encode(f.waited))
	}
}

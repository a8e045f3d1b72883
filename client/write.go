package client

import (
	"bytes"
	"cmp"
	"context"
	"slices"
	"syscall"
	"time"

	"github.com/realmfs/realmfs/internal/realm"
)

const (
	// MaxWholeWrite is the longest write, or run of continued writes, that is sure
	// to be committed, and so to be in a snapshot, whole or not at all.
	MaxWholeWrite = 32 << 20
	// tieFor is the default of Write.Patience.
	tieFor = 100 * time.Millisecond
	// smallWrite is the size below which writes share buffers.
	smallWrite = 32 << 10
)

// Write is one request to write.
type Write struct {
	Data   []byte
	Offset int64
	// Append puts the data at the file's true end, whoever else writes it.
	Append bool
	// More says that the same write() may continue in the handle's next request.
	// Until it has, or clearly won't, nothing is committed and the lease stays. Any
	// other write to the file, a truncation or a Sync of it shows that it won't.
	More bool
	// Patience is the silence after which it clearly won't. Zero means 100 ms.
	Patience time.Duration
	// Caller names the calling thread, for Returned.
	Caller uint64
	// WriteBack says that the kernel is writing out a mapping. No program waits
	// for the answer, so an error does not count as the report of a loss.
	WriteBack bool
}

func (w *Write) sizeAfter(size uint64) uint64 {
	if w.Append || len(w.Data) == 0 {
		return size + uint64(len(w.Data))
	}
	return max(size, uint64(w.Offset)+uint64(len(w.Data)))
}

// tie keeps the log from being cut inside a write().
type tie struct {
	caller   uint64
	next     uint64 // Where the continuation would start.
	bytes    int
	patience time.Duration
	due      time.Time
	busy     bool // The continuation is here, and waits for room.
	timer    *time.Timer
}

// WriteAt writes at an offset. The data is copied, and committed later.
func (f *File) WriteAt(ctx context.Context, p []byte, offset int64) (int, error) {
	if _, err := f.Write(ctx, Write{Data: p, Offset: offset}); err != nil {
		return 0, err
	}
	return len(p), nil
}

// Append writes at the end of the file, and returns where that was.
func (f *File) Append(ctx context.Context, p []byte) (offset int64, err error) {
	return f.Write(ctx, Write{Data: p, Append: true})
}

// Write is the general form of WriteAt and Append. It returns where the data went.
func (f *File) Write(ctx context.Context, w Write) (offset int64, err error) {
	if w.Offset < 0 && !w.Append {
		return 0, syscall.EINVAL
	}
	for done := 0; done == 0 || done < len(w.Data); done += MaxWholeWrite {
		part := w
		part.Data, part.Offset = w.Data[done:min(done+MaxWholeWrite, len(w.Data))], w.Offset+int64(done)
		at, err := f.write(ctx, part)
		if err != nil {
			return 0, err
		}
		if done == 0 {
			offset = int64(at)
		}
	}
	if f.synchronous && !w.WriteBack {
		err = f.Sync(ctx)
	}
	return offset, err
}

func (f *File) write(ctx context.Context, w Write) (offset uint64, err error) {
	var pieces [][]byte
	if len(w.Data) >= smallWrite {
		// Outside the lock, and in pieces, so that a late third copy pins little.
		for piece := range slices.Chunk(w.Data, realm.ObjectSize) {
			pieces = append(pieces, bytes.Clone(piece))
		}
	}
	c, n := f.client, f.inode
	c.mu.Lock()
	defer c.mu.Unlock()
	defer c.review(n)
	tell := f.report
	if w.WriteBack {
		tell = f.refuseWriteBack
	} else { // A writeback may come between two pieces of a write().
		c.resumeTie(f, &w)
		defer func() { c.settleTie(f, &w, err) }()
	}
	defer func() { err = tell(err) }()
	if err := f.yield(ctx, len(w.Data)); err != nil {
		return 0, err
	}
	s, err := f.prepareToGrow(ctx, w.More, w.sizeAfter)
	if offset = uint64(w.Offset); w.Append {
		offset = n.size()
	}
	switch {
	case err != nil || len(w.Data) == 0:
	case w.WriteBack && n.fenced > 0:
		err = errFenced // The page may hold stores that were made through a fenced handle's mapping.
	case offset+uint64(len(w.Data)) > realm.MaxFileSize:
		err = syscall.EFBIG
	case c.stores.Full():
		err = syscall.ENOSPC
	default:
		c.record(s, f, offset, w.Data, pieces)
		ch := n.changes[len(n.changes)-1]
		ch.noteWriter(ctx)
		ch.mapped = ch.mapped || w.WriteBack
		if w.More {
			c.extendTie(f, &w, offset)
		}
		c.cutIfLong(s)
	}
	return offset, err
}

// record puts a write in the log, and stages the objects that it fills.
func (c *Client) record(s *session, f *File, offset uint64, data []byte, pieces [][]byte) {
	defer s.spend(f.inode, f.inode.size())
	ch := c.change(s, f)
	if pieces == nil {
		pieces = [][]byte{ch.Copy(data)}
	}
	cost, end := ch.Cost, offset
	for _, piece := range pieces {
		ch.Write(end, piece)
		end += uint64(len(piece))
	}
	ch.written += uint64(len(data))
	c.charge(s, ch.Cost-cost)
	for index := offset / realm.ObjectSize; index*realm.ObjectSize < end; index++ {
		if ch.Patches[index].Ripe() {
			c.stageEarly(s, ch, index)
		}
	}
}

// prepare waits, with Client.mu held, until the handle may log a change: there is
// a session, room in the backlog, and the lease, in that order.
func (f *File) prepare(ctx context.Context, mayTie bool) (*session, error) {
	c, n := f.client, f.inode
	if !f.writable {
		return nil, syscall.EBADF
	}
	for admitted := false; ; {
		if err := f.check(); err != nil {
			return nil, err
		}
		s, err := c.admit(ctx)
		switch {
		case f.check() != nil:
			continue
		case err != nil:
		case n.record.Voided > f.opened:
			err = errVoided
		case !admitted && !c.hasRoom(s, f, mayTie):
			err = c.await(ctx, c.changed.next())
		case n.lease.state == held:
			return s, nil
		default:
			admitted = true
			err = c.awaitLease(ctx, s, n)
		}
		if err != nil {
			return nil, err
		}
	}
}

func (c *Client) hasRoom(s *session, f *File, mayTie bool) bool {
	// Ties that overlap could put off a cut for ever, so new ones wait for it.
	full := c.backlog.dirty >= c.config.DirtyBytes || s.open.cutWanted && (mayTie || s.open.long())
	// A continuation must not wait for a commit, which waits for it.
	if full && c.ties[f] == nil {
		return false
	}
	// The window holds back the files that fill it, not a frame beside them.
	return c.backlog.unstaged < c.backlog.window || !f.inode.staging()
}

// Truncate sets the file's size. Like a write, it is committed later.
func (f *File) Truncate(ctx context.Context, size uint64) error { return f.resize(ctx, size, true) }

// Extend is Truncate that never shortens the file, whoever else writes it.
func (f *File) Extend(ctx context.Context, size uint64) error { return f.resize(ctx, size, false) }

func (f *File) resize(ctx context.Context, size uint64, mayShorten bool) error {
	if size > realm.MaxFileSize {
		return syscall.EFBIG
	}
	c := f.client
	c.mu.Lock()
	defer c.mu.Unlock()
	c.endTies(f.inode)
	s, err := f.prepareToGrow(ctx, false, func(uint64) uint64 { return size })
	if err == nil && (mayShorten || size > f.inode.size()) {
		was, ch := f.inode.size(), c.change(s, f)
		ch.Truncate(size)
		ch.noteWriter(ctx)
		s.spend(f.inode, was)
		for index := range ch.jobs {
			if patch := ch.Patches[index]; patch == nil || !patch.Sent {
				c.dropJob(s, ch, index)
			}
		}
		c.cutIfLong(s)
	}
	c.review(f.inode)
	if err == nil && f.synchronous {
		err = f.confirm(ctx, false)
	}
	return f.report(err)
}

// resumeTie looks whether a request continues the file's last one.
func (c *Client) resumeTie(f *File, w *Write) {
	if t := c.ties[f]; t != nil && (w.Append || t.next == uint64(w.Offset)) {
		t.busy = true
	} else {
		c.endTies(f.inode)
	}
}

// endTies follows a request that the kernel cannot send while the file has a write() under way.
func (c *Client) endTies(n *inode) {
	for f := range c.ties {
		if f.inode == n {
			c.endTie(f)
		}
	}
}

func (c *Client) extendTie(f *File, w *Write, offset uint64) {
	t, patience := c.ties[f], cmp.Or(w.Patience, tieFor)
	if t == nil {
		t = &tie{}
		t.timer = time.AfterFunc(patience, func() { c.expireTie(f, t) })
		c.ties[f] = t
		c.tied.Add(1)
	} else if patience < t.patience {
		t.timer.Reset(patience)
	}
	t.caller, t.next, t.bytes = w.Caller, offset+uint64(len(w.Data)), t.bytes+len(w.Data)
	t.patience, t.due, t.busy = patience, time.Now().Add(patience), false
}

// settleTie ends the handle's tie after a request, unless another may follow.
func (c *Client) settleTie(f *File, w *Write, failure error) {
	t := c.ties[f]
	if t != nil && (failure != nil || !w.More || len(w.Data) == 0 || t.bytes >= MaxWholeWrite) {
		c.endTie(f)
	}
}

// expireTie takes Client.mu.
func (c *Client) expireTie(f *File, t *tie) {
	c.mu.Lock()
	defer c.mu.Unlock()
	switch late := time.Since(t.due); {
	case c.ties[f] != t:
	case late < 0:
		t.timer.Reset(-late)
	case t.busy || late > tieFor/4:
		// If this process was held up, the continuation may be waiting to be read.
		t.due = time.Now().Add(tieFor)
		t.timer.Reset(tieFor)
	default:
		c.endTie(f)
	}
}

// endTie lets a handle's last write be committed.
func (c *Client) endTie(f *File) {
	t := c.ties[f]
	if t == nil {
		return
	}
	t.timer.Stop()
	delete(c.ties, f)
	c.tied.Add(-1)
	if s := c.session; !s.ended {
		if c.review(f.inode); s.open.cutWanted {
			c.cut(s)
		}
	}
}

// Returned tells the client that a thread's write() is over, since the thread has
// asked for something else. It costs nearly nothing while no write may continue.
func (c *Client) Returned(caller uint64) {
	if c.tied.Load() == 0 {
		return
	}
	c.mu.Lock()
	defer c.mu.Unlock()
	for f, t := range c.ties {
		if t.caller == caller {
			c.endTie(f)
		}
	}
}

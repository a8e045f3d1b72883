package save

import (
	"context"
	"errors"
	"syscall"
	"time"

	"github.com/realmfs/realmfs/client/internal/writelog"
	"github.com/realmfs/realmfs/internal/realm"
)

// smallWrite is the size below which writes share buffers.
const smallWrite = 64 << 10

// Write is one request to write.
type Write struct {
	Data   []byte
	Offset int64
	// Append puts the data at the file's true end, whoever else writes it.
	Append bool
	// MayAppend leaves Append to be decided after ErrNotAtEnd. It is only for BeginWrite.
	MayAppend bool
	// More says that the same write() may continue in the handle's next request.
	// Until it has, or clearly won't, none of it is committed and the lease stays. Any
	// other write to the file, a Sync of it or a truncation through this handle shows that it won't.
	// A truncation through another handle waits.
	More bool
	// Part says that it may continue, but that only the lease has to stay. It needs a Call that is a Run.
	Part bool
	// Call, if set, shows whether it will. Without that, all other commits wait to find out.
	Call writelog.Call
	// Patience is the silence after which it clearly won't, if nothing else tells. Zero means 100 ms.
	Patience time.Duration
	// Caller names the calling thread, for Returned.
	Caller uint64
	// Relayed says that the kernel may throw an error away, and give its caller the count
	// of the earlier pieces. So an error does not count as the report of a loss. See Heard.
	Relayed bool
	// WriteBack says that the kernel is writing out a mapping. No program waits
	// for the answer, so an error does not count as the report of a loss.
	WriteBack bool
	// Within drops whatever lies beyond the file's true end.
	Within bool
	// Basis, unless it is 0, must be the file's. If not, nothing is written or lost, and
	// the error is ErrOtherBasis.
	Basis Basis
}

func (w *Write) sizeAfter(size uint64) uint64 {
	if w.Within {
		return size
	}
	if w.Append || len(w.Data) == 0 {
		return size + uint64(len(w.Data))
	}
	return max(size, uint64(w.Offset)+uint64(len(w.Data)))
}

// Write logs a write of any length, and returns where the data went.
func (f *File) Write(ctx context.Context, by Caller, w Write) (offset int64, err error) {
	if w.Offset < 0 && !w.Append {
		return 0, syscall.EINVAL
	}
	for done := 0; done == 0 || done < len(w.Data); done += writelog.MaxSplitWrite {
		part := w
		part.Data, part.Offset = w.Data[done:min(done+writelog.MaxSplitWrite, len(w.Data))], w.Offset+int64(done)
		at, err := f.write(ctx, by, part)
		if err != nil {
			return 0, err
		}
		if done == 0 {
			offset = at
		}
	}
	if f.synchronous && !w.WriteBack {
		err = f.Sync(ctx)
	}
	return offset, err
}

func (f *File) write(ctx context.Context, by Caller, w Write) (offset int64, err error) {
	p := f.BeginWrite(w)
	for err = p.Try(ctx, by); errors.Is(err, ErrNeedsRoom); err = p.Try(ctx, by) {
		if err = p.SeekRoom(ctx, false); err != nil {
			break
		}
	}
	return p.End(err)
}

// noteChangeLocked follows the handle's logging of a change to a file that had the given size.
func (f *File) noteChangeLocked(s *Session, ch *writelog.Change, was uint64, what edit) {
	n := f.inode
	f.describeLocked(ch, was, what)
	f.stampLocked(ch, was, what)
	f.writes++
	if n.Size() == 0 {
		n.restarts++
	}
	f.restarts = n.restarts
	f.noteEdit()
	n.lease.used, n.unfinished = true, true
	s.spend(n, was)
}

// Truncate sets the file's size. Like a write, it is committed later.
func (f *File) Truncate(ctx context.Context, by Caller, size uint64) error {
	return f.resize(ctx, by, size, true)
}

// Extend is Truncate that never shortens the file, whoever else writes it.
func (f *File) Extend(ctx context.Context, by Caller, size uint64) error {
	return f.resize(ctx, by, size, false)
}

func (f *File) resize(ctx context.Context, by Caller, size uint64, mayShorten bool) error {
	if size > realm.MaxFileSize {
		return f.refuseSize()
	}
	f.committer.mu.Lock()
	defer f.committer.mu.Unlock()
	f.committer.session.log.EndSplitWrite(f)
	f.awaitTurnLocked(ctx, 0, size == 0)
	return f.resizeLocked(ctx, by, size, mayShorten)
}

func (f *File) resizeLocked(ctx context.Context, by Caller, size uint64, mayShorten bool) error {
	change := admission{file: f, by: by, write: &Write{}, sizeAfter: func(uint64) uint64 { return size }}
	err := change.await(ctx, toResize)
	if err == nil && (mayShorten || size > f.inode.Size()) {
		f.logSizeLocked(by, change.session, size, edit{from: size, truncates: true})
	}
	return f.endResizeLocked(ctx, &change, err)
}

func (f *File) logSizeLocked(by Caller, s *Session, size uint64, what edit) {
	was := f.inode.Size()
	ch := s.log.Truncate(f.inode, f, size)
	ch.DropPrivileges(by.Drop)
	f.committer.noteGap(ch, was, size)
	f.noteChangeLocked(s, ch, was, what)
	s.log.CutIfLong()
}

// endResizeLocked follows a truncation or a punch, which has been logged unless there is an error.
func (f *File) endResizeLocked(ctx context.Context, change *admission, err error) error {
	change.leaveGap()
	f.noteRefusalLocked(err)
	f.committer.reviewLocked(f.inode)
	if err == nil && (f.synchronous || change.session.tookMuchRoom(f.inode)) {
		err = f.confirmLocked(ctx, false)
	}
	return f.reportLocked(err)
}

// Returned tells the client that a thread's write() is over, since the thread has
// asked for something else. It costs nearly nothing while no write may continue.
func (c *Committer) Returned(caller uint64) {
	if c.splitWrites.Load() == 0 {
		return
	}
	c.mu.Lock()
	defer c.mu.Unlock()
	c.session.log.EndSplitWritesBy(caller)
}

// ReviewRun tells the client that more is known of a run.
func (c *Committer) ReviewRun(run writelog.Run) {
	c.mu.Lock()
	defer c.mu.Unlock()
	c.session.log.ReviewRun(run)
}

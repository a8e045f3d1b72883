package client

import (
	"bytes"
	"context"
	"errors"
	"slices"
	"syscall"
	"time"

	"github.com/realmfs/realmfs/client/internal/writelog"
	"github.com/realmfs/realmfs/internal/realm"
)

const (
	// MaxWholeWrite is the longest write that is sure to be committed, and so
	// to be in a snapshot, whole or not at all. Linux allows none longer.
	MaxWholeWrite = writelog.MaxSplitWrite
	// smallWrite is the size below which writes share buffers.
	smallWrite = 32 << 10
)

// Call is one write() whose end can be observed, Run is several in a row, and Progress is what a look at either shows.
type (
	Run      = writelog.Run
	Call     = writelog.Call
	Progress = writelog.Progress
)

// The kinds of Progress.
const (
	Hidden   = writelog.Hidden
	Unclear  = writelog.Unclear
	UnderWay = writelog.UnderWay
	Returned = writelog.Returned
)

// Write is one request to write.
type Write struct {
	Data   []byte
	Offset int64
	// Append puts the data at the file's true end, whoever else writes it.
	Append bool
	// Appends, if set, has the last word on Append, or refuses the write. It is asked only if Offset is not that end.
	Appends func() (bool, error)
	// More says that the same write() may continue in the handle's next request.
	// Until it has, or clearly won't, none of it is committed and the lease stays. Any
	// other write to the file, a truncation or a Sync of it shows that it won't.
	More bool
	// Call, if set, shows whether it will. Without that, all other commits wait to find out.
	Call Call
	// Patience is the silence after which it clearly won't, if nothing else tells. Zero means 100 ms.
	Patience time.Duration
	// StepAside, if set, is called before each wait for room at the stores, and must not block. Its result is
	// called after the wait. A write-back may take room that this write cannot, and must not be kept behind it.
	StepAside func() (resume func())
	// HoldsUpWriteBack is for a write that cannot step aside, and must not block. It says whether
	// a write-back waits behind it. The write then gets room as that would.
	HoldsUpWriteBack func() bool
	// Insist, if set, is asked before the write is refused for lack of room or of a lease, by a quota, for its size, or for bytes that
	// have been given up. It is told how many of its own lie within the file. If it agrees, those alone are tried once more.
	Insist func(within int) bool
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

// isPressing reports whether stores through a mapping, which cannot be refused, wait for the write.
func (w *Write) isPressing() bool {
	return w.WriteBack || w.HoldsUpWriteBack != nil && w.HoldsUpWriteBack()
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
	var copies [][]byte
	if len(w.Data) >= smallWrite {
		// Outside the lock, and in chunks, so that a late third copy pins little.
		for chunk := range slices.Chunk(w.Data, realm.ObjectSize) {
			copies = append(copies, bytes.Clone(chunk))
		}
	}
	c, n := f.client, f.inode
	piece := writelog.Piece{
		Inode: n, Handle: f, Caller: w.Caller, Offset: uint64(w.Offset), Bytes: len(w.Data),
		Append: w.Append, More: w.More, Call: w.Call, Patience: w.Patience,
	}
	c.mu.Lock()
	defer c.mu.Unlock()
	defer c.reviewLocked(n)
	tell := f.reportLocked
	if w.Relayed {
		tell = f.tellKernelLocked
	}
	if w.WriteBack {
		tell = f.refuseWriteBackLocked
	} else { // A writeback may come between two pieces of a write().
		c.session.log.PieceArrived(piece)
		defer func() { c.session.log.PieceAnswered(piece, err != nil) }()
	}
	defer func() {
		if !errors.Is(err, ErrOtherBasis) {
			err = tell(err)
		}
	}()
	f.awaitTurnLocked(ctx, w.Caller, n.size() == 0 && !w.WriteBack)
	if err := f.yieldLocked(ctx, len(w.Data)); err != nil {
		return 0, err
	}
	s, footprint, err := f.admitWriteLocked(ctx, &w)
	if err == nil && w.Insist != nil && !w.Append && uint64(w.Offset)+uint64(len(w.Data)) > realm.MaxFileSize {
		err = syscall.EFBIG // Already, since its first bytes may have covered stores.
	}
	if f.insistLocked(&w, err) {
		s, footprint, err = f.admitWriteLocked(ctx, &w)
		copies = nil
	}
	if offset = uint64(w.Offset); w.Append {
		offset = n.size()
	}
	if err == nil && w.Within && offset+uint64(len(w.Data)) > n.size() {
		w.Data, copies = w.Data[:max(offset, n.size())-offset], nil
	}
	switch {
	case err != nil || len(w.Data) == 0:
	case w.WriteBack && n.fenced > 0:
		err = errFenced // The page may hold stores that were made through a fenced handle's mapping.
	case offset+uint64(len(w.Data)) > realm.MaxFileSize:
		err = syscall.EFBIG
	case w.Basis != 0 && w.Basis != f.basisLocked():
		err = ErrOtherBasis
	default:
		if w.WriteBack {
			f.noteWriteBackLocked()
		}
		was := n.size()
		s.credit.spent += footprint
		var ch *writelog.Change
		if w.WriteBack {
			ch = s.log.WriteBack(piece, offset, w.Data, copies)
		} else {
			ch = s.log.WritePiece(piece, offset, w.Data, copies)
		}
		ch.DropPrivileges(privilegesToDrop(ctx))
		ch.Mapped = ch.Mapped || w.WriteBack
		f.noteChangeLocked(s, was)
		f.countWriteLocked(len(w.Data))
		c.splitWrites.Store(int64(s.log.SplitWrites()))
		s.log.CutIfLong()
	}
	return offset, err
}

// isRefusal reports whether a write has failed by itself, so that its handle and the write-backs go on.
func isRefusal(err error) bool {
	return errors.Is(err, syscall.ENOSPC) || errors.Is(err, syscall.EDQUOT) || errors.Is(err, syscall.ENFILE) ||
		errors.Is(err, syscall.EFBIG) || errors.Is(err, errGivenUp)
}

// insistLocked calls Write.Insist after a refusal, without Client.mu, and cuts the write if that agrees.
func (f *File) insistLocked(w *Write, err error) bool {
	if w.Insist == nil || !isRefusal(err) {
		return false
	}
	within := int(min(int64(len(w.Data)), int64(f.inode.size())-w.Offset))
	if w.Append || within <= 0 {
		return false
	}
	f.client.mu.Unlock()
	defer f.client.mu.Lock()
	if !w.Insist(within) {
		return false
	}
	w.Data = w.Data[:within]
	return true
}

// noteChangeLocked follows the handle's logging of a change to a file that had the given size.
func (f *File) noteChangeLocked(s *session, was uint64) {
	n := f.inode
	f.writes++
	f.noteEdit()
	n.lease.used, n.unfinished = true, true
	s.spend(n, was)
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
	c.session.log.EndSplitWritesTo(f.inode)
	f.awaitTurnLocked(ctx, 0, size == 0)
	change := admission{file: f, write: &Write{}, sizeAfter: func(uint64) uint64 { return size }}
	err := change.await(ctx, toResize)
	if err == nil && (mayShorten || size > f.inode.size()) {
		s, was := change.session, f.inode.size()
		s.log.Truncate(f.inode, f, size).DropPrivileges(privilegesToDrop(ctx))
		f.noteChangeLocked(s, was)
		s.log.CutIfLong()
	}
	c.reviewLocked(f.inode)
	if err == nil && (f.synchronous || change.session.tookMuchRoom(f.inode)) {
		err = f.confirmLocked(ctx, false)
	}
	return f.reportLocked(err)
}

// Returned tells the client that a thread's write() is over, since the thread has
// asked for something else. It costs nearly nothing while no write may continue.
func (c *Client) Returned(caller uint64) {
	if c.splitWrites.Load() == 0 {
		return
	}
	c.mu.Lock()
	defer c.mu.Unlock()
	c.session.log.EndSplitWritesBy(caller)
}

// ReviewRun tells the client that more is known of a run.
func (c *Client) ReviewRun(run Run) {
	c.mu.Lock()
	defer c.mu.Unlock()
	c.session.log.ReviewRun(run)
}

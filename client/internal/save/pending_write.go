package save

import (
	"context"
	"errors"
	"syscall"

	"github.com/realmfs/realmfs/client/internal/conn"
	"github.com/realmfs/realmfs/client/internal/writelog"
	"github.com/realmfs/realmfs/internal/realm"
)

// With these errors, PendingWrite.Try leaves the next step to its caller.
var (
	// ErrNotAtEnd says that a write that may append does not begin at the file's true end. See SetAppend.
	ErrNotAtEnd = errors.New("the write does not begin at the file's end")
	// ErrNeedsRoom says that the stores are not yet sure to have room for the write. See SeekRoom.
	ErrNeedsRoom = errors.New("the write has no room yet")
)

// PendingWrite is a write on its way into the log, for a caller that has work to do between the steps, as a
// mount has. File.Write shows the order of the calls. It is not safe for concurrent use.
type PendingWrite struct {
	write     Write
	admission admission
	piece     writelog.Piece
	copies    [][]byte // Of the data, or nil if the log is to copy it.

	arrived, ended bool
	countedIn      *Session // Where a write-back has arrived.
	offset         uint64   // Where the data has gone.
}

// BeginWrite takes a write of up to writelog.MaxSplitWrite bytes. Try must follow, and at last End.
func (f *File) BeginWrite(w Write) *PendingWrite {
	p := &PendingWrite{write: w, piece: writelog.Piece{
		Inode: f.inode, Handle: f, Caller: w.Caller, Offset: uint64(w.Offset), Bytes: len(w.Data),
		Append: w.Append, More: w.More, Part: w.Part, Call: w.Call, Patience: w.Patience,
	}}
	p.admission = admission{file: f, write: &p.write, sizeAfter: p.write.sizeAfter}
	if len(w.Data) >= smallWrite {
		p.copies = f.copyLarge(w.Data)
	}
	return p
}

// Try waits for all that the write needs but room, and logs it. It may be called again
// only after SetAppend, SeekRoom or Shorten.
func (p *PendingWrite) Try(ctx context.Context, by Caller) (err error) {
	c := p.admission.file.committer
	c.mu.Lock()
	defer c.mu.Unlock()
	p.admission.by = by
	if !p.arrived {
		err = p.arriveLocked(ctx)
	}
	if err == nil {
		err = p.admission.await(ctx, toWrite)
	}
	if err == nil {
		err = p.logLocked()
	}
	if !errors.Is(err, ErrNotAtEnd) && !errors.Is(err, ErrNeedsRoom) && !isRefusal(err) {
		err = p.endLocked(err)
	}
	return err
}

func (p *PendingWrite) arriveLocked(ctx context.Context) error {
	f, w := p.admission.file, &p.write
	if p.arrived = true; !w.WriteBack { // A write-back may come between two pieces of a write().
		f.committer.session.log.PieceArrived(p.piece)
	} else {
		p.countedIn = f.committer.session
		p.countedIn.countWriteBacksLocked(1)
	}
	defer p.admission.countWaiting(1)
	f.awaitTurnLocked(ctx, w.Caller, f.beginsSaveLocked() && !w.WriteBack)
	return f.yieldLocked(ctx, w)
}

// logLocked follows the write's admission.
func (p *PendingWrite) logLocked() error {
	f, n, s, w := p.admission.file, p.admission.file.inode, p.admission.session, &p.write
	if p.offset = uint64(w.Offset); w.Append {
		p.offset = n.Size()
	}
	if w.Within && p.offset+uint64(len(w.Data)) > n.Size() {
		w.Data, p.copies = w.Data[:max(p.offset, n.Size())-p.offset], nil
	}
	switch {
	case len(w.Data) == 0:
		return nil
	case w.WriteBack && n.fenced > 0:
		return errFenced // The page may hold stores that were made through a fenced handle's mapping.
	case max(p.offset, p.offset+uint64(len(w.Data))) > realm.MaxFileSize:
		return syscall.EFBIG
	case w.Basis != 0 && w.Basis != f.basisLocked():
		return ErrOtherBasis
	}
	was, log := n.Size(), s.log.WritePiece
	if w.WriteBack {
		f.noteWriteBackLocked()
		log = s.log.WriteBack
	}
	s.credit.spent += p.admission.footprint
	ch := log(p.piece, p.offset, w.Data, p.copies)
	ch.DropPrivileges(p.admission.by.Drop)
	f.committer.noteGap(ch, was, p.offset)
	ch.Mapped = ch.Mapped || w.WriteBack
	f.noteChangeLocked(s, ch, was, edit{from: p.offset, to: p.offset + uint64(len(w.Data))})
	f.countWriteLocked(len(w.Data))
	f.committer.splitWrites.Store(int64(s.log.SplitWrites()))
	s.log.CutIfLong()
	return nil
}

// SetAppend follows ErrNotAtEnd.
func (p *PendingWrite) SetAppend(appends bool) { p.write.Append = appends }

// SeekRoom follows ErrNeedsRoom. It asks the stores, or waits for a while. A write-back may take room that
// this write cannot, so the caller should not hold one up meanwhile. If it does, the write gets room as that would.
func (p *PendingWrite) SeekRoom(ctx context.Context, holdsUpWriteBack bool) error {
	c := p.admission.file.committer
	c.mu.Lock()
	defer c.mu.Unlock()
	p.admission.holdsUpWriteBack = holdsUpWriteBack
	if !p.write.WriteBack {
		return p.admission.seekSpace(ctx)
	}
	seeking, cancel := until(ctx, p.admission.session.overdraft.granted.Next())
	defer cancel()
	if err := p.admission.seekSpace(seeking); seeking.Err() == nil {
		return err
	}
	return conn.Interrupted(ctx)
}

// isRefusal reports whether a write has failed by itself, so that its handle and the write-backs go on.
func isRefusal(err error) bool {
	return errors.Is(err, syscall.ENOSPC) || errors.Is(err, syscall.EDQUOT) || errors.Is(err, syscall.ENFILE) ||
		errors.Is(err, syscall.EFBIG) || errors.Is(err, errGivenUp)
}

// RefusedWithin returns how many of the write's bytes lie within the file, if the error is a refusal: for lack of
// room or of a lease, by a quota, for its size, or for bytes that have been given up. Otherwise it returns 0.
func (p *PendingWrite) RefusedWithin(err error) int {
	f, w := p.admission.file, &p.write
	if p.ended || w.Append || !isRefusal(err) {
		return 0
	}
	f.committer.mu.Lock()
	defer f.committer.mu.Unlock()
	return int(max(min(int64(len(w.Data)), int64(f.inode.Size())-w.Offset), 0))
}

// Shorten prepares another try with the bytes that RefusedWithin has counted.
func (p *PendingWrite) Shorten(bytes int) {
	a := &p.admission
	a.file.committer.mu.Lock()
	defer a.file.committer.mu.Unlock()
	a.file.noteRefusalLocked(syscall.EFBIG)
	a.countWaiting(-1)
	*a = admission{file: a.file, by: a.by, write: a.write, sizeAfter: a.sizeAfter}
	a.countWaiting(1)
	p.write.Data, p.copies = p.write.Data[:bytes], nil
}

// End takes the result of the last step, or the caller's reason for giving up. It returns where the data went.
func (p *PendingWrite) End(err error) (offset int64, _ error) {
	if c := p.admission.file.committer; !p.ended {
		c.mu.Lock()
		defer c.mu.Unlock()
		err = p.endLocked(err)
	}
	if err != nil {
		return 0, err
	}
	return int64(p.offset), nil
}

func (p *PendingWrite) endLocked(err error) error {
	f, w := p.admission.file, &p.write
	p.ended = true
	if p.countedIn != nil {
		p.countedIn.countWriteBacksLocked(-1)
	}
	p.admission.countWaiting(-1)
	f.noteRefusalLocked(err)
	switch {
	case errors.Is(err, ErrOtherBasis):
	case w.WriteBack:
		err = f.refuseWriteBackLocked(err)
	case w.Relayed:
		err = f.tellKernelLocked(err)
	default:
		err = f.reportLocked(err)
	}
	if !w.WriteBack {
		f.committer.session.log.PieceAnswered(p.piece, err != nil)
	}
	f.committer.reviewLocked(f.inode)
	return err
}

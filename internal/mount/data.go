package mount

import (
	"syscall"
	"time"

	"github.com/hanwen/go-fuse/v2/fuse"

	"github.com/realmfs/realmfs/client"
	"github.com/realmfs/realmfs/internal/mount/device"
)

// How long the mount waits for the next piece of a write(). The kernel does not mark the
// last piece, so a wrong guess holds up the mount's commits for this long.
const (
	// afterFullPiece can be long, since few writes are a multiple of device.MaxWrite.
	afterFullPiece = time.Second
	// afterShortPiece is less, since the guess is wrong more often.
	afterShortPiece = 100 * time.Millisecond
)

func (f *fileSystem) Read(interrupt <-chan struct{}, in *fuse.ReadIn, buffer []byte) (fuse.ReadResult, fuse.Status) {
	r := f.begin(interrupt, &in.InHeader)
	defer r.end()
	if in.ReadFlags&fuse.READ_LOCKOWNER == 0 { // Only a direct read is made for an owner.
		r.node.pages.fill(span{in.Offset, in.Offset + uint64(in.Size)})
	}
	n, err := f.files.get(in.Fh).ReadAt(r.ctx, buffer[:in.Size], int64(in.Offset))
	if err != nil {
		return nil, r.status(err)
	}
	return fuse.ReadResultData(buffer[:n]), fuse.OK
}

func (f *fileSystem) Write(interrupt <-chan struct{}, in *fuse.WriteIn, data []byte) (uint32, fuse.Status) {
	r := f.begin(interrupt, &in.InHeader)
	defer r.end()
	if in.WriteFlags&fuse.WRITE_KILL_SUIDGID != 0 {
		r.dropPrivileges()
	}
	var err error
	switch {
	case in.WriteFlags&fuse.WRITE_CACHE != 0:
		err = r.writeBack(in, data)
	case in.WriteFlags&fuse.WRITE_LOCKOWNER != 0: // Only a direct write is made for an owner.
		err = r.writeDirect(in, data)
	default:
		err = r.writeCached(in, data)
	}
	if in.WriteFlags&fuse.WRITE_CACHE == 0 {
		r.noteWrite(in, err)
	} else if client.Errno(err) == syscall.EIO {
		// Told of this, the kernel would fail the next fsync or close without asking, and the
		// mount could not know that a program has heard. The client fails those itself.
		return uint32(len(data)), fuse.OK
	}
	if err != nil {
		return 0, r.status(err)
	}
	f.table.grew(r.node, in.Offset+uint64(len(data)))
	if in.WriteFlags&fuse.WRITE_KILL_SUIDGID != 0 {
		r.doubtPrivileges()
	}
	return uint32(len(data)), fuse.OK
}

// pieceOf describes a piece of a write() to the client.
func (r *request) pieceOf(in *fuse.WriteIn, data []byte) client.Write {
	piece := client.Write{
		Data:   data,
		Offset: int64(in.Offset),
		Append: in.Flags&syscall.O_APPEND != 0, // The kernel's idea of the end may be old.
		Caller: uint64(in.Pid), Relayed: true,
	}
	synchronous, direct := in.Flags&syscall.O_DSYNC != 0, r.node.pages.isDirect(in.Fh)
	switch size := uint64(len(data)); {
	case synchronous && direct: // No fsync follows, so any piece must be confirmed as the last.
	case size == device.MaxWrite:
		piece.More, piece.Patience = true, afterFullPiece
	case synchronous: // The kernel marks the end with an fsync.
		piece.More, piece.Patience = true, afterShortPiece
	case !direct && size < pageSize && (in.Offset+size)%pageSize == 0:
		// The kernel also ends a piece at a page that it has filled only in part.
		piece.More, piece.Patience = true, afterShortPiece
	}
	return piece
}

// writeCached takes bytes that the kernel has put into its pages already.
func (r *request) writeCached(in *fuse.WriteIn, data []byte) error {
	r.node.pages.fill(span{in.Offset, in.Offset + uint64(len(data))})
	_, err := r.files.get(in.Fh).Write(r.ctx, r.pieceOf(in, data))
	return err
}

// writeDirect takes bytes that have gone past the kernel's pages, and drops those pages
// before the write() returns. That makes the kernel write back the stores in them. If the
// file is open as several nodes, each has pages of its own.
func (r *request) writeDirect(in *fuse.WriteIn, data []byte) error {
	file, nodes := r.files.get(in.Fh), r.table.openNodes(r.node.id)
	for _, n := range nodes {
		if !n.pages.order.TryLock() {
			r.kernel.Relieve()
			n.pages.order.Lock()
		}
	}
	offset, err := file.Write(r.ctx, r.pieceOf(in, data))
	var outdated []*node
	for _, n := range nodes {
		if err == nil && n.pages.overwrite(span{uint64(offset), uint64(offset) + uint64(len(data))}) {
			outdated = append(outdated, n)
		}
		n.pages.order.Unlock()
	}
	for _, n := range outdated {
		r.kernel.ForgetPages(n.number, offset, int64(len(data)))
	}
	if err == nil && in.Flags&syscall.O_DSYNC != 0 && r.node.pages.isDirect(in.Fh) { // This is pwritev2's RWF_DSYNC.
		err = file.Sync(r.ctx)
	}
	return err
}

// writeBack takes pages that have been stored to through a mapping.
func (r *request) writeBack(in *fuse.WriteIn, data []byte) error {
	r.kernel.Relieve() // The kernel finishes its writeback inside our answer.
	p, file := r.node.pages, r.files.get(in.Fh)
	p.order.RLock()
	defer p.order.RUnlock()
	for _, part := range p.current(span{in.Offset, in.Offset + uint64(len(data))}) {
		_, err := file.Write(r.ctx, client.Write{
			Data: data[part.start-in.Offset : part.end-in.Offset], Offset: int64(part.start), WriteBack: true,
		})
		if err != nil {
			p.mirror.Outdate() // The kernel keeps the pages, and takes them to be clean.
			return err
		}
	}
	return nil
}

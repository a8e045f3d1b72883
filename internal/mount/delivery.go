package mount

import (
	"errors"
	"syscall"

	"github.com/hanwen/go-fuse/v2/fuse"

	"github.com/realmfs/realmfs/client"
	"github.com/realmfs/realmfs/internal/mount/spans"
)

// delivery takes one piece of a write() into the client's log.
type delivery struct {
	r       *request
	in      *fuse.WriteIn
	piece   client.Write         // A refusal may shorten its data.
	appends func() (bool, error) // See appendCheck.
	// isUncovered says that it may be an append, and that the kernel's size has risen over its offset since the call began.
	isUncovered bool

	nodes []*node      // Those whose write-backs are being held back.
	basis client.Basis // The file's, since then.
}

// run returns where the piece went. Its caller must resume the nodes' write-backs.
func (d *delivery) run() (offset int64, err error) {
	r := d.r
	d.holdWriteBacks()
	if d.isUncovered && d.isCached() {
		r.beginDropping(r.node, spans.At(d.in.Offset, d.piece.Data))
	}
	offset, err = d.write()
	// A killed caller gains nothing if its write is given up here: its close would wait for the write-back.
	if d.isCached() && client.Errno(err) == syscall.EINTR && r.coversStores(d.nodes, spans.At(d.in.Offset, d.piece.Data), false) {
		if r.ctx = r.fileSystem.ctx; d.in.WriteFlags&fuse.WRITE_KILL_SUIDGID != 0 {
			r.dropPrivileges()
		}
		return d.write()
	}
	return offset, err
}

// isCached reports whether the kernel has put the bytes into its pages already.
func (d *delivery) isCached() bool { return d.in.WriteFlags&fuse.WRITE_LOCKOWNER == 0 }

func (d *delivery) holdWriteBacks() {
	d.nodes = d.r.holdWriteBacks()
	d.basis = d.r.files.get(d.in.Fh).Basis()
}

func (d *delivery) write() (offset int64, err error) {
	p := d.r.files.get(d.in.Fh).BeginWrite(d.piece)
	err = d.admit(p)
	if within := p.RefusedWithin(err); within > 0 && d.isCached() {
		var covers bool
		if d.piece.Data, covers = d.r.cutIfItCoversStores(d.nodes, d.in.Offset, d.piece.Data, within); covers {
			p.Shorten(within)
			err = d.admit(p)
		}
	}
	return p.End(err)
}

func (d *delivery) admit(p *client.PendingWrite) (err error) {
	for err == nil {
		switch err = p.Try(d.r.ctx); {
		case errors.Is(err, client.ErrNotAtEnd):
			var appends bool
			appends, err = d.appends()
			p.SetAppend(appends)
		case errors.Is(err, client.ErrNeedsRoom):
			err = d.seekRoom(p)
		default:
			return err
		}
	}
	return err
}

// seekRoom lets write-backs pass a direct write. One that passed a cached write would save some of its bytes.
func (d *delivery) seekRoom(p *client.PendingWrite) error {
	if d.isCached() {
		return p.SeekRoom(d.r.ctx, holdUpWriteBack(d.nodes))
	}
	for _, n := range d.nodes {
		n.mapped.ResumeWriteBacks()
	}
	defer d.holdWriteBacks() // Afterwards it is as if the request had only just come.
	return p.SeekRoom(d.r.ctx, false)
}

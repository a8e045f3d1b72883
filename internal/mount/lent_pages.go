package mount

import (
	"context"
	"errors"
	"syscall"
	"time"

	"github.com/realmfs/realmfs/client"
	"github.com/realmfs/realmfs/internal/mount/spans"
)

// While a file is open for reading and writing, a program can write to any of its pages unseen. So the kernel
// has those pages only while this client has the write lease (client/internal/save/lent_pages.go).

// givingWayTime is ample for a node's work to end, if it needs no fill.
const givingWayTime = 40 * time.Millisecond

// maxWaitingReadAheads leaves most of the kernel's background requests to other files.
const maxWaitingReadAheads = 32

// readPages fills pages of a live file.
func (r *request) readPages(file *client.File, buffer []byte, offset uint64) (int, error) {
	node, pages := r.node, spans.At(offset, buffer)
	var basis client.Basis
	n, err := node.pages.Fill(r.ctx, pages, func() (_ int, err error) {
		// This comes at each try, since a write does not wait to drop the pages of a stalled fill.
		begin := func() {
			basis = file.Basis()
			node.mapped.BeginFill(pages)
		}
		if !node.mapped.IsMappable() {
			begin()
			return file.ReadAt(r.ctx, buffer, int64(offset))
		}
		r.noteMapper()
		node.pages.Stall(pages, func() { err = r.beginFillOf(file, pages) })
		if err != nil {
			return 0, err
		}
		defer file.EndFill()
		err = node.pages.AwaitSize(r.ctx, pages, func() (client.Attr, error) {
			begin()
			return file.Stat(r.ctx, client.Recent)
		})
		if err != nil {
			return 0, err
		}
		return file.ReadAt(r.ctx, buffer, int64(offset))
	})
	if err == nil {
		clear(buffer[n:]) // As the kernel will.
		node.mapped.Filled(offset, buffer, basis)
		node.lastPage.noteFilled(pages)
	}
	return n, err
}

// beginFillOf fails a read-ahead that would be one too many to wait for a lease. The kernel then asks
// for each page that a program needs, alone and in the foreground.
func (r *request) beginFillOf(file *client.File, pages spans.Span) error {
	if pages.End-pages.Start <= spans.PageSize {
		return r.beginFill(file)
	}
	select {
	case r.readAheads <- struct{}{}:
		defer func() { <-r.readAheads }()
		return r.beginFill(file)
	default:
	}
	atOnce := make(chan struct{})
	close(atOnce)
	if err := file.BeginFill(r.ctx, atOnce); !errors.Is(err, client.ErrGaveWay) {
		return err
	}
	return syscall.EAGAIN
}

// beginFill gives way to a remount's hold, or mounts that take turns at a file would never leave a still moment. But a hold
// lets the fill come again while the node is busy, and what keeps it so may need these pages. So now and then one goes on.
func (r *request) beginFill(file *client.File) error {
	giveWay, since := r.kernel.HoldBegun(), &r.node.givesWaySince
	if began := since.Load(); began != nil && time.Since(*began) > givingWayTime {
		giveWay = nil
	}
	err := file.BeginFill(r.ctx, giveWay)
	if errors.Is(err, client.ErrGaveWay) {
		since.CompareAndSwap(nil, new(time.Now()))
	} else {
		since.Store(nil)
	}
	return err
}

// withUnlentPages adds to the pages that a cached write must drop. The kernel has kept those that the write has filled, without asking.
func (r *request) withUnlentPages(doubtful spans.Set, handle uint64, copied spans.Span, basis client.Basis) spans.Set {
	filled := spans.Of(spans.Of(0, copied.Start).WholePages().End, copied.End-copied.End%spans.PageSize)
	if filled.Start < filled.End && r.node.mapped.IsMappable() && !r.files.get(handle).KeepPages(basis) {
		doubtful.Add(filled)
	}
	return doubtful
}

// reclaimPages precedes the end of a file's write lease.
func (f *fileSystem) reclaimPages(ctx context.Context, id client.Node) {
	done := make(chan struct{})
	go func() { // It ends with the kernel's connection at the latest.
		defer close(done)
		for _, n := range f.table.OpenNodes(id) {
			if !n.mapped.IsMappable() {
				continue
			}
			if <-n.pages.BeginDropAll(); f.kernel.CopiesWriteBacks() {
				// Such a kernel drops a page whose earlier write-back is still in its queue.
				_, _ = mappedNode{f, n}.syncAround(spans.Span{}) // If that is missed, it needs the lease again, and is checked.
				f.kernel.AwaitWriteBacks(n.Number)
			}
		}
	}()
	select {
	case <-done:
	case <-ctx.Done():
	}
}

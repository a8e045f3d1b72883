package mount

import (
	"context"
	"syscall"

	"github.com/hanwen/go-fuse/v2/fuse"

	"github.com/realmfs/realmfs/client"
	"github.com/realmfs/realmfs/internal/mount/caller"
	"github.com/realmfs/realmfs/internal/mount/kernelcache"
	"github.com/realmfs/realmfs/internal/realm"
)

// The rules that this file names are those of package kernelcache. Nothing here has an effect without Config.KernelCache.

// KernelCacheVariable names the environment variable that, set to 1, stands for --kernel-cache.
const KernelCacheVariable = "REALMFS_KERNEL_CACHE"

// cachingKernel implements kernelcache.Kernel.
type cachingKernel struct{ fs *fileSystem }

func (k cachingKernel) ForgetAttr(node uint64) { k.fs.kernel.ForgetAttr(node) }

func (cachingKernel) Progress(thread uint32) (uint64, caller.State) { return caller.Progress(thread) }

// noteCaller is for a lookup or a GETATTR. Other requests may come from the background, in the name of a thread that is elsewhere.
func (r *request) noteCaller() {
	if r.kept != nil {
		r.kept.Seen(r.caller.Pid)
	}
}

func (f *fileSystem) noteForgotten(number uint64) {
	if !f.wantsKernelCache {
		return
	}
	if name := f.table.Node(number).keptName; name != nil {
		f.kept.Forgotten(name)
	}
}

// AnsweredLookup implements device.FileSystem.
func (l *lobby) AnsweredLookup(thread uint32, request uint64) {
	if l.isOpen() && l.kept != nil {
		l.kept.Sent(thread, request)
	}
}

// keepName must be the last use of the client in a lookup, since a recall waits for the answer with the client's lock held.
func (r *request) keepName(in *fuse.InHeader, at place, out *fuse.EntryOut) {
	if r.kept == nil || !caller.IsVisible(in.Pid) || at.Dir.view != nil {
		return
	}
	f, n, byID := r.fileSystem, r.table.Node(out.NodeId), at.ByID()
	r.client.LendName(byID, n.ID, func(loan client.Loan) {
		isTrue := func() bool { return f.checkName(f.ctx, byID, n) == nil }
		out.SetEntryTimeout(f.kept.KeepName(n.keptName, kernelcache.Answer{Thread: in.Pid, Request: in.Unique, At: byID, IsTrue: isTrue}, loan))
	})
}

// keepAttr applies rules 2 and 3 to the answer to a GETATTR, given what the kernel was told before.
func (r *request) keepAttr(attr client.Attr, before fuse.Attr, out *fuse.AttrOut) {
	n := r.node
	if r.kept == nil || n.view != nil || before.Mode != out.Mode || before.Owner != out.Owner {
		return
	}
	r.client.LendAttr(attr, func(loan client.Loan) {
		if attr.IsDir() && r.table.IsIn(n, client.Node{Ino: loan.Parent}) && !r.moves.hasStrays() || !attr.IsDir() && n.pages.IsCurrent(attr) {
			out.SetTimeout(r.kept.KeepAttr(n.Number, loan))
		}
	})
}

// mayKeepPages applies rule 7.
func (r *request) mayKeepPages(attr client.Attr) (isLeased bool) {
	if r.kept != nil {
		r.client.LendAttr(attr, func(client.Loan) { isLeased = true })
	}
	return isLeased
}

// checkWay applies rule 6 to a request about some nodes. It passes files, whose own lookups have been checked.
// After ESTALE the kernel walks the caller's path once more, and uses no name that it has kept.
func (r *request) checkWay(nodes ...*node) fuse.Status {
	if r.kept == nil {
		return fuse.OK
	}
	for _, n := range nodes {
		for depth := 0; n != nil && n.keptName != nil && depth <= realm.MaxDepth; n, depth = r.table.Parent(n), depth+1 {
			at, isOverdue := r.kept.Overdue(n.keptName)
			if !isOverdue {
				continue
			}
			if err := r.checkName(r.ctx, at, n); isGone(err) {
				return r.stale()
			} else if err != nil {
				return r.status(err)
			}
		}
	}
	return fuse.OK
}

func (f *fileSystem) checkName(ctx context.Context, at client.Place, dir *node) error {
	attr, err := f.client.Lookup(ctx, at)
	if err == nil && attr.Node != dir.ID {
		return syscall.ESTALE
	}
	return err
}

// replaceIfRefused makes a lookup give a new node, if rule 6 refuses the one that has been moved to its place.
func (r *request) replaceIfRefused(at place, dir client.Node) {
	if r.kept == nil {
		return
	}
	if n := r.table.Known(at, dir); n != nil && n.keptName != nil {
		if former, isOverdue := r.kept.Overdue(n.keptName); isOverdue && former != at.ByID() {
			r.table.Missing(at)
		}
	}
}

package mount

import (
	"maps"
	"sync"
	"syscall"
	"time"

	"github.com/hanwen/go-fuse/v2/fuse"

	"github.com/realmfs/realmfs/client"
	"github.com/realmfs/realmfs/internal/acl"
	"github.com/realmfs/realmfs/internal/mount/caller"
)

// A user's task is in a namespace that has only her own two ids. There the kernel refuses to set an ACL that names others, and asks nobody.
// Programs that copy permissions then set the source's mode alone, which lets in those whom the ACL kept out.
//
// The mount knows such a copy by three steps of one thread: it makes a private file or changes one's owner or times, asks for the ACL of
// another, and gives the first the mode of the second. That chmod fails, and leaves a mode that lets nobody else in.

// aclCopies has the copies that a task's threads may have begun. The zero value is ready.
type aclCopies struct {
	mu       sync.Mutex
	byThread map[uint32]aclCopy
	swept    time.Time
}

type aclCopy struct {
	target client.Node
	source acl.List // With the entries that repeat the mode.
}

func (all *aclCopies) of(thread uint32) aclCopy {
	all.mu.Lock()
	defer all.mu.Unlock()
	return all.byThread[thread]
}

func (all *aclCopies) set(thread uint32, c aclCopy) {
	all.mu.Lock()
	defer all.mu.Unlock()
	if all.byThread == nil {
		all.byThread = map[uint32]aclCopy{}
	} else if time.Since(all.swept) > time.Second {
		maps.DeleteFunc(all.byThread, func(other uint32, _ aclCopy) bool { return !caller.Exists(other) })
		all.swept = time.Now()
	}
	all.byThread[thread] = c
}

// aclCopies returns nil unless the caller is seen to be in a user's task.
func (r *request) aclCopies() *aclCopies {
	if r.caller.Uid == 0 || !caller.IsVisible(r.caller.Pid) {
		return nil
	} else if t, _ := r.callersTask(); t != nil && t.uid != 0 {
		return &t.copies
	}
	return nil
}

// noteACLTarget follows the making of a file.
func (r *request) noteACLTarget(made client.Attr) {
	if made.Mode&(syscall.S_IRWXG|syscall.S_IRWXO) != 0 {
		return
	} else if copies := r.aclCopies(); copies != nil {
		copies.set(r.caller.Pid, aclCopy{target: made.Node})
	}
}

// noteACLSource follows an answer with the node's ACL, or with the names of its attributes. The kernel also asks for the former to check permissions.
func (r *request) noteACLSource(mayBeCheck bool) {
	list := r.node.acl.latest()
	if !list.NamesOthersThan(r.caller.Uid, r.caller.Gid) {
		return
	}
	copies := r.aclCopies()
	if copies == nil {
		return
	}
	target := copies.of(r.caller.Pid).target
	if target != (client.Node{}) && target != r.node.ID && (!mayBeCheck || r.systemCall().ReadsXattr()) {
		copies.set(r.caller.Pid, aclCopy{target, list})
	}
}

// refuseBareMode precedes each change of attributes.
func (r *request) refuseBareMode(in *fuse.SetAttrIn) error {
	copies := r.aclCopies()
	if copies == nil {
		return nil
	}
	mode, isChmod := in.GetMode()
	begun, next := copies.of(r.caller.Pid), aclCopy{}
	if !isChmod && in.Valid&fuse.FATTR_SIZE == 0 {
		next.target = r.node.ID
	}
	copies.set(r.caller.Pid, next)
	if !isChmod || begun.target != r.node.ID || begun.source == "" || begun.source.ModeAfter(mode) != mode {
		return nil
	}
	attr, err := r.client.Stat(r.ctx, r.node.ID, client.Recent)
	if err != nil || attr.ACL.WithMode(mode) == begun.source {
		return err
	}
	safe := acl.File{Mode: mode, List: begun.source}.SafeMode()
	// Beside an ACL that the file has inherited, the group's bits are only a mask.
	// Nearly every ACL that lets somebody write would give the copier's group that right, so that alone must pass.
	if (safe^mode)&^syscall.S_IWGRP == 0 || attr.ACL != "" && (safe^mode)&syscall.S_IRWXO == 0 {
		return nil
	}
	if _, err := r.setAttrIfAllowed(capabilitiesFor(in), client.AttrChange{Mode: &safe}); err != nil {
		return err
	}
	r.forgetAttr(r.node)
	r.log.Warn("a user's task cannot copy an ACL, so the copy has a narrower mode; have root start the task", "inode", r.node.ID.Ino, "pid", r.caller.Pid)
	return syscall.EPERM
}

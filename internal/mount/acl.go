package mount

import (
	"slices"
	"sync"
	"sync/atomic"
	"syscall"
	"time"

	"github.com/hanwen/go-fuse/v2/fuse"
	"golang.org/x/sys/unix"

	"github.com/realmfs/realmfs/client"
	"github.com/realmfs/realmfs/internal/acl"
	"github.com/realmfs/realmfs/internal/mount/caller"
)

// The kernel enforces ACLs. It forgets a node's ACL whenever it asks for the node's attributes or is told to drop them,
// and asks for it when it next checks a caller who is not the owner. So the mode and the ACL come in two requests.
// The mode's group bits are the mask if there is an ACL, and the group's rights if there is none. This file
// therefore keeps the kernel from judging by a mode that goes with an ACL while it believes that there is none.

// oldMaskLimit is how long the calls that were under way when an ACL was removed are taken to last.
const oldMaskLimit = 10 * time.Second

// aclState is what the kernel has been told of a node's access ACL.
type aclState struct {
	lastAsked atomic.Uint64           // The number of the kernel's latest request for it.
	told      atomic.Pointer[toldACL] // Nil for as long as the node has had none.
}

type toldACL struct {
	mu      sync.Mutex
	latest  acl.List  // It goes with the latest attributes in any answer,
	checked acl.List  // and this with those in the latest answer to a GETATTR.
	removed time.Time // When latest last became empty.
	masks   uint32    // All the group bits that its mode has had beside an ACL.
	owners  []uint32  // Two at most of those that it has had since its first ACL.
}

// fullACL returns a node's access ACL with the entries that repeat the mode.
func fullACL(attr client.Attr) acl.List { return attr.ACL.WithMode(attr.Mode) }

// tell precedes every answer that has the node's attributes.
func (s *aclState) tell(attr client.Attr) {
	if attr.ACL != "" && s.told.Load() == nil {
		s.told.CompareAndSwap(nil, &toldACL{})
	}
	s.ifEverSet(func(t *toldACL) {
		if len(t.owners) < 2 && !slices.Contains(t.owners, attr.UID) {
			t.owners = append(t.owners, attr.UID)
		}
		if t.latest != "" && attr.ACL == "" {
			t.removed = time.Now()
		}
		if t.latest = fullACL(attr); attr.ACL != "" {
			t.masks |= attr.Mode & syscall.S_IRWXG
		}
	})
}

func (s *aclState) ifEverSet(do func(*toldACL)) {
	if t := s.told.Load(); t != nil {
		t.mu.Lock()
		defer t.mu.Unlock()
		do(t)
	}
}

func (s *aclState) latest() (list acl.List) {
	s.ifEverSet(func(t *toldACL) { list = t.latest })
	return list
}

// dropOvertakenACL precedes the answer to a GETATTR. If that brings a new ACL, and another caller has asked
// for the ACL since this request was sent, the kernel may have the old one again and must drop it.
func (r *request) dropOvertakenACL(request uint64, attr client.Attr) {
	state := &r.node.acl
	state.ifEverSet(func(t *toldACL) {
		list := fullACL(attr)
		if list != t.checked && state.lastAsked.Load() > request {
			r.forgetAttr(r.node)
		}
		t.checked = list
	})
}

// hasNoACL answers the kernel's request for an access ACL without the client, if the node has never had one.
func (f *fileSystem) hasNoACL(in *fuse.InHeader) bool {
	state := &f.table.Node(in.NodeId).acl
	for last := uint64(0); last < in.Unique && !state.lastAsked.CompareAndSwap(last, in.Unique); {
		last = state.lastAsked.Load()
	}
	return state.told.Load() == nil
}

// accessACL is for a node that has had one. It asks the client, since concurrent answers may be told in any order.
func (r *request) accessACL() (list acl.List, err error) {
	id := r.node.ID
	var attr client.Attr
	switch {
	case id.Snapshot != 0:
		return r.node.acl.latest(), nil
	case id.IsDir():
		attr, _, err = r.client.StatDir(r.ctx, client.Node{Ino: id.Ino}, client.Recent)
	default:
		attr, err = r.client.Stat(r.ctx, id, client.Recent)
	}
	if isGone(err) { // It may still be somebody's working directory.
		return r.node.acl.latest(), nil
	}
	if attr.ACL == "" && r.mayJudgeByOldMask(attr.Mode) {
		return acl.OfMode(attr.Mode), err // It overrides the kernel's mode.
	}
	return fullACL(attr), err
}

// mayJudgeByOldMask reports whether the kernel may be checking the caller with a wider mode, from before the ACL was removed.
func (r *request) mayJudgeByOldMask(mode uint32) (may bool) {
	isOwner := false
	r.node.acl.ifEverSet(func(t *toldACL) {
		may = t.masks&^mode != 0 && (t.latest != "" || time.Since(t.removed) < oldMaskLimit)
		isOwner = slices.Equal(t.owners, []uint32{r.caller.Uid})
	})
	if !may {
		return false
	}
	r.forgetAttr(r.node) // The answer is for this caller alone, so the kernel must not keep it.
	if isOwner {         // Her checks read no ACL.
		return false
	} else if !caller.IsVisible(r.caller.Pid) {
		reads, _ := r.ask(briefly, func(t caller.Thread) bool { return t.Call().ReadsXattr() })
		return !reads
	}
	var watch caller.Watch
	defer watch.Close()
	return !watch.SystemCall(r.caller.Pid).ReadsXattr()
}

func (r *request) getACL(name string) (value []byte, err error) {
	var list acl.List
	if name == acl.AccessName {
		list, err = r.accessACL()
		r.noteACLSource(true)
	} else if r.node.ID != madeUp {
		list, err = withinMaxAge(r, func(fresh client.Freshness) (acl.List, error) {
			_, inherited, err := r.client.ACLs(r.ctx, r.node.ID, fresh)
			return inherited, err
		})
	}
	if err == nil && list == "" {
		err = syscall.ENODATA
	}
	return []byte(list), err
}

// setACL removes the ACL if the value is empty.
func (r *request) setACL(name string, value []byte, clearSetgid bool) error {
	if r.noACLs {
		return syscall.ENOTSUP
	}
	list := acl.List(value)
	change := client.AttrChange{ACL: &list, ClearSetgid: clearSetgid}
	if name == acl.DefaultName {
		change = client.AttrChange{DefaultACL: &list}
	}
	attr, err := r.setAttrIfAllowed(1<<unix.CAP_FOWNER, change)
	if err == nil {
		r.node.acl.tell(attr)
	}
	return err
}

// enforceable narrows the mode of a node with an ACL, if the kernel will judge by the mode alone.
func (f *fileSystem) enforceable(attr client.Attr) client.Attr {
	if f.noACLs {
		attr.Mode = attr.Access().SafeMode()
	}
	return attr
}

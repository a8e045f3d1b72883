package mount

import (
	"slices"
	"sync"
	"sync/atomic"
	"syscall"
	"time"

	"golang.org/x/sys/unix"

	"github.com/realmfs/realmfs/client"
	"github.com/realmfs/realmfs/internal/acl"
	"github.com/realmfs/realmfs/internal/mount/caller"
)

// The kernel enforces ACLs. It may keep none of a live node (preventCachingOfACL),
// so it asks for it whenever it checks a caller who is not the owner. So the mode and the ACL come in two requests.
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

// preventCachingOfACL precedes every answer about an ACL. The kernel keeps no answer that an invalidation has crossed.
// It would otherwise give getxattr the old ACL of a node that is reached with no lookup: a mount point, or a descriptor's file.
// An ACL in a snapshot never changes.
func (f *fileSystem) preventCachingOfACL(n *node) {
	if n.ID.Snapshot == 0 {
		n.permissions.betweenHandOvers(func() { f.forgetAttr(n) })
	}
}

func (s *aclState) noteAsked(request uint64) {
	for last := uint64(0); last < request && !s.lastAsked.CompareAndSwap(last, request); {
		last = s.lastAsked.Load()
	}
}

// freshnessOfACL tells a program's getxattr, which may have asked for nothing else, from
// a check of permissions, which has just asked for the attributes.
func (r *request) freshnessOfACL() client.Freshness {
	if r.node.ID.Snapshot != 0 || r.node.claim != nil {
		return client.Recent
	}
	call := r.ownWalker().watch.SystemCall(r.caller.Pid)
	if call.ReadsXattr() || (call == caller.Unknown || call.MayBeNarrow) && !isOwnThread(r.caller.Pid) {
		return client.Latest
	}
	return client.Recent
}

// accessACL asks the client about a node that has had one, since concurrent answers may be told in any order.
func (r *request) accessACL() (list acl.List, err error) {
	id, fresh := r.node.ID, r.freshnessOfACL()
	var attr client.Attr
	switch {
	case id.Snapshot != 0, fresh == client.Recent && r.node.acl.told.Load() == nil:
		return r.node.acl.latest(), nil
	case id.IsDir():
		attr, _, err = r.client.StatPlace(r.xattrContext(), id.Live(), fresh)
	default:
		attr, err = r.client.Stat(r.xattrContext(), id, fresh)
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
	}
	var watch caller.Watch
	defer watch.Close()
	return !watch.SystemCall(r.caller.Pid).ReadsXattr()
}

func (r *request) getACL(name string) (value []byte, err error) {
	r.preventCachingOfACL(r.node)
	var list acl.List
	if name == acl.AccessName {
		list, err = r.accessACL()
	} else if r.node.ID != madeUp {
		_, list, err = r.client.ACLs(r.xattrContext(), r.node.ID, r.freshnessOfACL())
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

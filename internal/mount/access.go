package mount

import (
	"slices"
	"sync"
	"syscall"

	"github.com/hanwen/go-fuse/v2/fuse"

	"github.com/realmfs/realmfs/client"
	"github.com/realmfs/realmfs/internal/mount/caller"
	"github.com/realmfs/realmfs/internal/mount/control"
)

// The kernel checks permissions for all but the requests of package control, and for a file
// that another client makes while a create is under way.

// requester is who a request comes from.
type requester struct {
	fuse.Caller
	groups []uint32 // Those of its other groups that it has proved, or is seen to have.
	seen   bool     // It has no others.
}

// mayAccess checks permissions (fuse.R_OK and so on) by the mode and the ACL.
func mayAccess(who requester, attr client.Attr, want uint32) bool {
	allows := attr.Access().Allows
	if who.seen {
		allows = attr.Access().AllowsKnown
	}
	return who.Uid == 0 || allows(who.Uid, append(slices.Clip(who.groups), who.Gid), want)
}

// spareProofs bounds the unused tokens of one user, beyond one for each open directory. A command keeps
// its directory open from its first claim until its message, so those are what killed commands have left.
const spareProofs = 64

// proofs keeps the groups that callers have proved, from the proof until the message that
// uses it (see control.Claim). The zero value is ready.
type proofs struct {
	mu     sync.Mutex
	byUser map[uint32][]*proof // Oldest first.
}

type proof struct {
	token  uint64
	groups []uint32
	// writable is the directory that was reached through a writable mount, if any. A container may
	// have one directory that it may change, and another, even below that one, that it may not.
	writable client.Node
}

func (p *proofs) add(uid uint32, dir client.Node, claim control.Claim, openDirs int) {
	p.mu.Lock()
	defer p.mu.Unlock()
	if p.byUser == nil {
		p.byUser = map[uint32][]*proof{}
	}
	all := p.byUser[uid]
	i := slices.IndexFunc(all, func(other *proof) bool { return other.token == claim.Token })
	if i < 0 {
		all = append(all[max(0, len(all)-openDirs-spareProofs+1):], &proof{token: claim.Token})
		p.byUser[uid], i = all, len(all)-1
	}
	if claim.Writable {
		all[i].writable = dir
	} else if !slices.Contains(all[i].groups, claim.Group) {
		all[i].groups = append(all[i].groups, claim.Group)
	}
}

func (p *proofs) take(uid uint32, token uint64) proof {
	p.mu.Lock()
	defer p.mu.Unlock()
	all := p.byUser[uid]
	i := slices.IndexFunc(all, func(other *proof) bool { return other.token == token })
	if i < 0 {
		return proof{}
	}
	taken := *all[i]
	p.byUser[uid] = slices.Delete(all, i, i+1)
	if len(all) == 1 {
		delete(p.byUser, uid)
	}
	return taken
}

// enterClaim answers a lookup with a file that only the claim's group may open, or only its maker.
func (f *fileSystem) enterClaim(at place, claim control.Claim, who fuse.Owner, out *fuse.EntryOut) {
	attr := client.Attr{Node: at.Dir.ID, Mode: syscall.S_IFREG | syscall.S_IWGRP, GID: claim.Group, Links: 1}
	if claim.Group == control.Unproved {
		f.proofs.add(who.Uid, at.Dir.ID, claim, f.dirs.count())
	} else if claim.Writable {
		attr.Mode, attr.UID, attr.GID = syscall.S_IFREG|syscall.S_IWUSR, who.Uid, who.Gid
	}
	n := f.table.EnterOnce(at, attr)
	n.claim = &claim
	f.fillEntry(at, n, attr, out)
	out.SetAttrTimeout(forever)
}

// UseProof implements control.Directory.
func (r controlled) UseProof(token uint64) (writable bool) {
	proved := r.proofs.take(r.caller.Uid, token)
	r.caller.groups = proved.groups
	if r.caller.Uid != 0 { // In a user namespace, a command may not know which groups to claim.
		r.kernel.Relieve()
		groups, seen := caller.Groups(r.caller.Pid)
		r.caller.groups, r.caller.seen = append(groups, proved.groups...), seen
	}
	return proved.writable.Ino == r.node.ID.Ino && proved.writable.Snapshot == r.node.ID.Snapshot
}

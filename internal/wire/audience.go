package wire

import (
	"syscall"

	"github.com/realmfs/realmfs/internal/credential"
)

// Audience says who may call a method. The zero value admits nobody. It is only
// the first gate: what the call names (sessions, subtrees, versions) is for the
// handler to check.
type Audience struct {
	least   credential.Role
	changes bool // Not for a credential that is limited to reading.
	whole   bool // Not for one that is limited to subtrees.
	caches  bool // Also for site caches, which have none of the other roles' rights.
}

// The audiences.
var (
	Everyone = Audience{least: credential.Render}
	// Writers change files.
	Writers = Audience{least: credential.Render, changes: true}
	// Observers see who uses the cluster.
	Observers = Audience{least: credential.Supervisor}
	// Supervisors decide what is kept.
	Supervisors = Audience{least: credential.Supervisor, changes: true}
	// Inspectors see all that the cluster holds.
	Inspectors = Audience{least: credential.Administrator, whole: true}
	// Administrators change the cluster.
	Administrators = Audience{least: credential.Administrator, changes: true, whole: true}
	Servers        = Audience{least: credential.Server, changes: true, whole: true}
)

func (a Audience) andCaches() Audience {
	a.caches = true
	return a
}

// Admit returns nil, or a refusal that says what the holder lacks.
func (a Audience) Admit(holder credential.Holder) error {
	switch {
	case a.least == 0:
		return Denied(syscall.EACCES, "nobody may make this call")
	case a.caches && holder.Role == credential.Cache:
	case holder.Role < a.least || holder.Role > credential.Server:
		return Denied(syscall.EACCES, "this takes the role %s, and the credential %q has the role %s", a.least, holder.Name, holder.Role)
	case a.changes && holder.ReadOnly:
		return Denied(syscall.EROFS, "the credential %q is limited to reading", holder.Name)
	case a.whole && len(holder.Subtrees) > 0:
		return Denied(syscall.EACCES, "the credential %q is limited to subtrees, and this concerns the whole cluster", holder.Name)
	}
	return nil
}

// Trusted reports whether a caller's word is taken without proof. A server has the
// cluster's key, and so could make any proof itself.
func Trusted(holder credential.Holder) bool {
	return holder.Role == credential.Server && !holder.ReadOnly && len(holder.Subtrees) == 0
}

// ErrNotYours answers a call in a session that the caller did not open.
var ErrNotYours = Denied(syscall.EACCES, "the session is another client's")

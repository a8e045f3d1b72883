// Package credential says who a node is. A cluster has one authority, which signs
// a credential for each holder; the credential carries the holder's role and
// limits, so that a server needs no table to enforce them.
//
// An authority and a credential are one file each, written once and synced. Which
// credentials are revoked is the timeline's to keep.
package credential

import (
	"cmp"
	"fmt"
	"slices"
	"strings"
	"time"

	"github.com/realmfs/realmfs/internal/realm"
)

// Role is what a holder is for. The zero Role may do nothing.
type Role uint8

// The roles. Up to Server, each may do what those before it may. Credentials carry the numbers.
const (
	Render Role = iota + 1
	Supervisor
	Administrator
	Server
	// Cache is for a site cache, which may only pass on the reads of clients.
	Cache
)

var roleNames = []string{Render: "render", Supervisor: "supervisor", Administrator: "administrator", Server: "server", Cache: "cache"}

func (r Role) String() string {
	if r < Render || r > Cache {
		return "nobody"
	}
	return roleNames[r]
}

// MarshalText gives the role's name.
func (r Role) MarshalText() ([]byte, error) { return []byte(r.String()), nil }

// UnmarshalText reads a role's name.
func (r *Role) UnmarshalText(name []byte) error {
	i := slices.Index(roleNames, strings.ToLower(strings.TrimSpace(string(name))))
	if i < int(Render) {
		return fmt.Errorf("%q is not a role: choose one of %s", name, strings.Join(roleNames[Render:], ", "))
	}
	*r = Role(i)
	return nil
}

// Holder is who a credential was issued to, and its limits.
type Holder struct {
	Name   string
	Serial uint64 // Tells credentials apart, as names need not. 0 without TLS.
	Role   Role
	// Subtrees are the directories to which the holder is confined; with none, it
	// is not. They are resolved at issue, so renames neither widen nor break them.
	Subtrees []realm.Ino
	ReadOnly bool
	Expires  time.Time // Zero for never.
	// Replaces is the serial with which the holder's process started, if that has been renewed since.
	Replaces uint64
	// ReplacedName is that credential's name. Only the server that has seen the handshake knows it.
	ReplacedName string
}

// ExpiryWarning is how long before a credential's expiry people are told of it.
const ExpiryWarning = 14 * 24 * time.Hour

// FirstSerial stays the same for the life of the holder's process. Warrants are bound to it.
func (h Holder) FirstSerial() uint64 { return cmp.Or(h.Replaces, h.Serial) }

// HasExpired reports whether the credential's time is over.
func (h Holder) HasExpired(now time.Time) bool { return !h.Expires.IsZero() && now.After(h.Expires) }

// ExpiresSoon reports whether it is time to renew the credential.
func (h Holder) ExpiresSoon(now time.Time) bool { return h.HasExpired(now.Add(ExpiryWarning)) }

// Anyone is the caller on a network without TLS, who may do everything.
func Anyone() Holder { return Holder{Name: "anyone", Role: Server} }

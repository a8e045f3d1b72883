package transport

import (
	"context"
	"time"

	"github.com/realmfs/realmfs/internal/wire"
)

// A client's heartbeats share its ordinary connection, so a meta has one connection for each mount, and a
// new leader has no handshakes to make. But a server may pace the client's other calls, and a heartbeat then waits behind
// them. So one that is overdue gets a connection of its own, which later ones use too unless the ordinary one is clear.
// Their probes get another, since those are paced too.

// ownLinksLast is how long those are kept once heartbeats are on time again. A meta may have no room for all mounts to keep them.
const ownLinksLast = 10 * time.Second

// needsOwnLink is asked about a heartbeat, or a probe for one.
func (n *Network) needsOwnLink(ctx context.Context, ordinary peer) bool {
	if callsPool(n.holder()) != clientCalls {
		return false
	}
	n.mu.Lock()
	defer n.mu.Unlock()
	if !wire.IsOnTime(ctx) {
		n.overdueAt = time.Now()
	} else if !n.overdueAt.IsZero() && time.Since(n.overdueAt) > ownLinksLast {
		n.overdueAt = time.Time{}
		for to, l := range n.links {
			if to.heartbeats || to.probes {
				l.end(errClosed)
				delete(n.links, to)
			}
		}
	}
	l, own := n.links[ordinary], n.links[peer{address: ordinary.address, heartbeats: true}]
	// A second handshake would only wait beside the first.
	return l != nil && !l.isClear() && (own != nil || !wire.IsOnTime(ctx) && l.isDialled())
}

func (l *link) isDialled() bool {
	select {
	case <-l.dialled:
		return true
	default:
		return false
	}
}

// isClear reports whether the server is known to have read all frames but those of heartbeats.
// If not, an answer to the call clearedBy, or to a later one, will show that it has.
func (l *link) isClear() bool {
	l.mu.Lock()
	defer l.mu.Unlock()
	return l.clearedBy == 0
}

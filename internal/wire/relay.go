package wire

import (
	"context"
	"errors"
	"math/rand/v2"
	"net/netip"
	"slices"
	"time"

	"github.com/realmfs/realmfs/internal/credential"
	"github.com/realmfs/realmfs/internal/realm"
	"github.com/realmfs/realmfs/internal/wire/pb"
	"github.com/realmfs/realmfs/internal/wire/roster"
)

// One broken link can hide a leader from a machine that reaches the rest of the
// crew. No election will mend that, and its clients would be fenced. So a caller
// that has long had no answer goes through another member, until the link is back.
//
// A meta may be cut off from all of another crew. Commits across the two would be stuck, and their
// clients fenced, since every group has a leader. So a meta also goes through the timeline's crew.

const (
	relayMethod = 3
	// relayAfter outlasts the election that a leader's real failure would bring.
	relayAfter = usualTrouble + 500*time.Millisecond
	// directEvery is how often a caller that goes through another tries without.
	directEvery = time.Second
	// The node that passes a call on does not look inside, so it charges for a dear one.
	relayedByteWork = time.Microsecond
)

// Forwards reports whether a method carries the calls or the data of clients from server to server.
func Forwards(method uint16) bool {
	return method == relayMethod || method == Forward.ID
}

// RelayMeter is a Meter that lets a client pay for its call at both nodes, as if it had called each itself.
type RelayMeter interface {
	// Origin returns the IP address that the call came from.
	Origin() []byte
	// Transfer moves all that the call costs from the server that has passed it on to its
	// client. It fails if the client's budget has no room. If that room is needed, end is called.
	Transfer(to credential.Holder, origin []byte, inner Request, end func()) error
}

// ServeRelay makes the router's node pass calls on to the other meta nodes, and lets its own go through the timeline's crew.
func (r *Router) ServeRelay() {
	r.relays.Store(true)
	r.Node.handlers[relayMethod] = func(ctx context.Context, call Request) Reply {
		inner, err := decodeWeighed[pb.Relayed](ctx, call, timelineWork+time.Duration(len(call.Message))*relayedByteWork)
		if err != nil {
			return Failed(err)
		}
		once := uint16(inner.Method) != relayMethod
		if once && inner.Caller != nil && Trusted(Caller(ctx)) {
			return r.serveRelayed(ctx, call, inner)
		}
		if !once || !slices.Contains(r.Cluster().Metas, inner.Address) {
			return Failed(Unavailable("this node passes calls on only to the meta nodes that it knows, and only once"))
		}
		return r.passOn(ctx, call, inner)
	}
}

// passOn is the first node's part.
func (r *Router) passOn(ctx context.Context, call Request, inner *pb.Relayed) Reply {
	inner.Caller, inner.Origin = EncodeHolder(Caller(ctx)), nil // Or the call would gain this node's rights.
	if meter, ok := call.Meter.(RelayMeter); ok {
		inner.Origin = meter.Origin()
	}
	if err := call.charge(ctx, Cost{Memory: len(call.Message)}); err != nil { // For the copy that goes on.
		return Failed(err)
	}
	message, err := encode(inner)
	if err != nil {
		return Failed(err)
	}
	// The meter goes along in case the address is this node's own, since no socket then lies between.
	reply, err := r.Node.network.Call(ctx, inner.Address, Request{Method: relayMethod, Cluster: call.Cluster, Message: message, Meter: call.Meter})
	if err != nil {
		return Failed(Unavailable("no answer from %s: %v", inner.Address, err))
	}
	return reply
}

// serveRelayed is the second node's part.
func (r *Router) serveRelayed(ctx context.Context, call Request, inner *pb.Relayed) Reply {
	client := DecodeHolder(inner.Caller)
	origin, _ := netip.AddrFromSlice(inner.Origin)
	ctx, end := context.WithCancelCause(WithOrigin(WithCaller(ctx, client), origin))
	defer end(nil)
	request := Request{Method: uint16(inner.Method), Cluster: call.Cluster, Message: inner.Message, Meter: call.Meter}
	if meter, ok := call.Meter.(RelayMeter); ok {
		if err := meter.Transfer(client, inner.Origin, request, func() { end(ErrOverloaded) }); err != nil {
			return Failed(err)
		}
	}
	reply := r.Node.Serve(ctx, request)
	// A handler whose context ends counts on nobody hearing its answer. And the client must learn that the budget is to blame.
	if errors.Is(context.Cause(ctx), ErrOverloaded) {
		return Failed(ErrOverloaded)
	}
	return reply
}

// detour is a network on which calls, which have no bulk, go through one node.
type detour struct {
	Network
	via string
}

func (d detour) Call(ctx context.Context, address string, request Request) (Reply, error) {
	message, err := encode(&pb.Relayed{Address: address, Method: uint32(request.Method), Message: request.Message})
	if err != nil {
		return Reply{}, err
	}
	return d.Network.Call(ctx, d.via, Request{Method: relayMethod, Cluster: request.Cluster, Message: message})
}

// through returns what to call on to go through a node, or through none.
func (r *Router) through(via string) *Node {
	if via == "" {
		return r.Node
	}
	return r.Node.Through(via)
}

// Through returns a node whose calls to a meta go by way of another.
func (n *Node) Through(via string) *Node {
	node := &Node{network: detour{n.network, via}}
	node.SetCluster(n.Cluster())
	return node
}

// needsDetour reports whether a route has been silent for too long. A leader that answers
// for other groups is only slow, and a detour would cost this caller its place in line.
func (r *Router) needsDetour(from *route) bool {
	r.mu.Lock()
	defer r.mu.Unlock()
	since, limit := r.troubles[from.group].since, relayAfter+r.busyGap()
	return !since.IsZero() && time.Since(since) >= limit && time.Since(r.contacts[from.address].heard) >= limit
}

// bridge returns a member of the timeline's crew through which a meta should look for another crew's leader, or "".
// One will do, since the next search draws again.
func (r *Router) bridge(from *route) string {
	known := r.Cluster()
	crew := roster.CrewOf(known, realm.Timeline)
	if !r.relays.Load() || crew == nil || crew == roster.CrewOf(known, from.group) || !r.needsDetour(from) {
		return ""
	}
	if via := crew.Seats[rand.IntN(len(crew.Seats))].Address; via != from.via {
		return via
	}
	return ""
}

// tryDirect ends a detour that is no longer needed. It needs mu held.
func (r *Router) tryDirect(ctx context.Context, from *route) {
	if from.via == "" || time.Since(from.tried) < directEvery+r.busyGap() {
		return
	}
	from.tried = time.Now()
	go func() {
		if r.askLeads(ctx, from.group, from.address, "", 0) == nil {
			r.replace(from, from.address, "")
		}
	}()
}

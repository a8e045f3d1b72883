package wire

import (
	"context"
	"slices"
	"time"

	"github.com/realmfs/realmfs/internal/credential"
	"github.com/realmfs/realmfs/internal/wire/pb"
)

// One broken link can hide a leader from a machine that reaches the rest of the
// crew. No election will mend that, and its clients would be fenced. So a caller
// that has long had no answer goes through another member, until the link is back.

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

// ServeRelay makes the router's node pass calls on to the other meta nodes.
func (r *Router) ServeRelay() {
	r.Node.handlers[relayMethod] = func(ctx context.Context, call Request) Reply {
		inner, err := decodeWeighed[pb.Relayed](ctx, call, timelineWork+time.Duration(len(call.Message))*relayedByteWork)
		if err != nil {
			return Failed(err)
		}
		once := uint16(inner.Method) != relayMethod
		if once && inner.Caller != nil && Caller(ctx).Role == credential.Server {
			return r.Node.Serve(WithCaller(ctx, DecodeHolder(inner.Caller)),
				Request{Method: uint16(inner.Method), Cluster: call.Cluster, Message: inner.Message, Meter: call.Meter})
		}
		if !once || !slices.Contains(r.Cluster().Metas, inner.Address) {
			return Failed(Unavailable("this node passes calls on only to the meta nodes that it knows, and only once"))
		}
		inner.Caller = EncodeHolder(Caller(ctx)) // Or the call would gain this node's rights.
		if call.Message, err = encode(inner); err != nil {
			return Failed(err)
		}
		reply, err := r.Node.network.Call(ctx, inner.Address, Request{Method: relayMethod, Cluster: call.Cluster, Message: call.Message})
		if err != nil {
			return Failed(Unavailable("no answer from %s: %v", inner.Address, err))
		}
		return reply
	}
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
	node := &Node{network: detour{r.Node.network, via}}
	node.SetCluster(r.Node.Cluster())
	return node
}

// needsDetour reports whether a route has been silent for too long. A leader that answers
// for other groups is only slow, and a detour would cost this caller its place in line.
func (r *Router) needsDetour(from *route) bool {
	r.mu.Lock()
	defer r.mu.Unlock()
	since := r.troubles[from.group].since
	return !since.IsZero() && time.Since(since) >= relayAfter && time.Since(r.contacts[from.address].heard) >= relayAfter
}

// tryDirect ends a detour that is no longer needed. It needs mu held.
func (r *Router) tryDirect(ctx context.Context, from *route) {
	if from.via == "" || time.Since(from.tried) < directEvery {
		return
	}
	from.tried = time.Now()
	go func() {
		if r.askLeads(ctx, from.group, from.address, "") == nil {
			r.replace(from, from.address, "")
		}
	}()
}

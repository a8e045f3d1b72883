package wire

import (
	"context"
	"sync"
	"time"
)

// Broadcaster is a Network with a faster way to make one brief call (see IsBrief) to several nodes.
type Broadcaster interface {
	// CallAll returns nil for each node that has not answered by the deadline. It may go on
	// until then even if the context is cancelled. If it does not accept the call, it has sent nothing.
	CallAll(ctx context.Context, addresses []string, request Request, deadline time.Time) (replies []*Reply, accepted bool)
}

// CallAll makes one attempt at a brief call to some nodes, side by side. It returns nil for each one that fails.
func (m Method[Q, R]) CallAll(ctx context.Context, n *Node, addresses []string, request *Q, deadline time.Time) []*R {
	replies := make([]*R, len(addresses))
	message, err := encode(request)
	if err != nil {
		return replies
	}
	call := Request{Method: m.ID, Cluster: n.Cluster(), Message: message, Priority: n.credit.priorityOf(m.ID, m.Lane)}
	for i, answer := range n.callAll(ctx, addresses, call, deadline) {
		switch n.Sent.Add(m.ID); {
		case answer == nil:
		case answer.Failed:
			n.noteFailure(decodeFailure(answer.Message))
		default:
			replies[i], _ = decode[R](answer.Message)
		}
	}
	return replies
}

func (n *Node) callAll(ctx context.Context, addresses []string, request Request, deadline time.Time) []*Reply {
	if network, ok := n.network.(Broadcaster); ok {
		if replies, accepted := network.CallAll(ctx, addresses, request, deadline); accepted {
			return replies
		}
	}
	ctx, cancel := context.WithDeadline(ctx, deadline)
	defer cancel()
	replies := make([]*Reply, len(addresses))
	var calls sync.WaitGroup
	for i, address := range addresses {
		calls.Go(func() {
			if reply, err := n.network.Call(ctx, address, request); err == nil {
				replies[i] = &reply
			}
		})
	}
	calls.Wait()
	return replies
}

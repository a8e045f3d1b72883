package transport

import (
	"context"
	"testing"

	"github.com/realmfs/realmfs/internal/credential"
	"github.com/realmfs/realmfs/internal/wire"
)

func TestOnlyAnOverdueHeartbeatBehindOtherCallsGetsItsOwnConnection(t *testing.T) {
	issue, address := newIssuer(t), freeAddress(t)
	n, polled := issue(as(credential.Render)), make(chan struct{})
	serveOn(t, issue(as(credential.Server)), address, func(ctx context.Context, request wire.Request) wire.Reply {
		if request.Method == wire.Attend.ID {
			polled <- struct{}{}
			<-ctx.Done()
		}
		return wire.Reply{}
	})
	overdue, onTime := t.Context(), wire.OnTime(t.Context())
	poll := func() {
		go func() { _, _ = n.Call(t.Context(), address, wire.Request{Method: wire.Attend.ID}) }()
		<-polled
	}
	call := func(ctx context.Context, what string, method uint16, links int) {
		_, err := n.Call(ctx, address, wire.Request{Method: method})
		n.mu.Lock()
		defer n.mu.Unlock()
		if err != nil || len(n.links) != links {
			t.Fatalf("after %s there are %d connections, want %d: %v", what, len(n.links), links, err)
		}
	}
	call(overdue, "a first heartbeat", wire.Heartbeat.ID, 1)
	poll()
	call(onTime, "one on time, behind a poll", wire.Heartbeat.ID, 1)
	call(overdue, "an overdue one, once the poll has been read", wire.Heartbeat.ID, 1)
	poll()
	call(wire.ForHeartbeat(onTime), "a probe on time", wire.Leader.ID, 1)
	poll()
	call(overdue, "an overdue one, behind a poll", wire.Heartbeat.ID, 2)
	call(wire.ForHeartbeat(onTime), "a later probe", wire.Leader.ID, 3)
}

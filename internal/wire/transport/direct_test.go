package transport

import (
	"context"
	"testing"
	"time"

	"github.com/realmfs/realmfs/internal/wire"
)

// callAll waits until the network accepts the call, and returns each node's answer or "none".
func callAll(t *testing.T, n *Network, addresses []string, message string, limit time.Duration) (answers [2]string) {
	for ; ; time.Sleep(time.Millisecond) {
		replies, accepted := n.CallAll(t.Context(), addresses, wire.Request{Method: wire.RenewAtOnce.ID, Message: []byte(message)}, time.Now().Add(limit))
		if !accepted {
			continue
		}
		for i, reply := range replies {
			if answers[i] = "none"; reply != nil {
				answers[i] = string(reply.Message)
			}
		}
		return answers
	}
}

func TestALateReplyAnswersNoLaterDirectCall(t *testing.T) {
	bothWays(t, func(t *testing.T, n *Network) {
		addresses, arrived, resume := []string{freeAddress(t), freeAddress(t)}, make(chan struct{}, 1000), make(chan struct{})
		stopFirst := serveOn(t, n, addresses[0], echo)
		serveOn(t, n, addresses[1], func(ctx context.Context, request wire.Request) wire.Reply {
			arrived <- struct{}{}
			<-resume
			return echo(ctx, request)
		})
		for len(arrived) == 0 {
			if got := callAll(t, n, addresses, "early", 50*time.Millisecond); got[1] != "none" {
				t.Fatalf("a silent node answered %q", got)
			}
		}
		close(resume)
		if got := callAll(t, n, addresses, "late", time.Minute); got != [2]string{"late", "late"} {
			t.Errorf("got %q", got)
		}
		stopFirst()
		if got := callAll(t, n, addresses, "last", time.Minute); got != [2]string{"none", "last"} {
			t.Errorf("with the first node gone, got %q", got)
		}
		serveOn(t, n, addresses[0], echo)
		if got := callAll(t, n, addresses, "again", time.Minute); got != [2]string{"again", "again"} {
			t.Errorf("with the first node back, got %q", got)
		}
	})
}

package transport

import (
	"bytes"
	"context"
	"testing"

	"github.com/realmfs/realmfs/internal/wire"
)

func TestLentBulkOutlastsItsCall(t *testing.T) { bothWays(t, lentBulkOutlastsItsCall) }

// The pool is not told which buffer to give out. So a buffer that has gone back too soon, or twice, shows by what later calls write into it.
func lentBulkOutlastsItsCall(t *testing.T, n *Network) {
	const lends, borrows, spoils, size, borrowers = 1, 2, 3, 256 << 10, 2
	type offer struct {
		lender wire.Lender
		bulk   []byte
	}
	offers, taken, resume := make(chan offer), make(chan bool), make(chan struct{})
	address := freeAddress(t)
	serveOn(t, n, address, func(_ context.Context, request wire.Request) wire.Reply {
		own := request.Meter.(wire.Lender)
		switch request.Method {
		case lends:
			for range borrowers {
				offers <- offer{own, request.Bulk[0]}
				if !<-taken {
					t.Error("the bulk was not lent")
				}
			}
		case borrows:
			o := <-offers
			taken <- o.lender.LendTo(own)
			<-resume
			return wire.Reply{Bulk: o.bulk, Pooled: true}
		}
		return wire.Reply{}
	})
	call := func(method uint16, bulk ...[]byte) []byte {
		reply, err := n.Call(t.Context(), address, wire.Request{Method: method, Lane: wire.Bulk, Bulk: bulk})
		if err != nil {
			t.Error(err)
		}
		return reply.Bulk
	}
	for round := range 8 {
		lent, replies := bytes.Repeat([]byte{byte(1 + round)}, size), make(chan []byte)
		for range borrowers {
			go func() { replies <- call(borrows) }()
		}
		call(lends, lent)
		for range borrowers {
			for range 8 {
				call(spoils, make([]byte, size))
			}
			resume <- struct{}{}
			if !bytes.Equal(<-replies, lent) {
				t.Error("a reply lacks the bytes that it had borrowed")
			}
		}
	}
}

package transport

import (
	"context"
	"errors"
	"os"
	"sync"
	"syscall"
	"testing"
	"time"

	"github.com/realmfs/realmfs/internal/credential"
	"github.com/realmfs/realmfs/internal/wire"
)

func TestARenewalDuringAHandshakeIsShown(t *testing.T) {
	issue, address, callers := newIssuer(t), freeAddress(t), make(chan credential.Holder, 1)
	serveOn(t, issue(as(credential.Server)), address, func(ctx context.Context, _ wire.Request) wire.Reply {
		callers <- wire.Caller(ctx)
		return wire.Reply{}
	})
	client, next := issue(as(credential.Render)), issue(as(credential.Render))
	first := client.holder()
	renew := sync.OnceFunc(func() {
		os.Rename(next.trust.path, client.trust.path)
		client.trust.reload()
	})
	client.trust.clock = func() time.Time { renew(); return time.Now() } // A caller reads it to judge the server's certificate.
	if err := hello(t.Context(), client, address); err != nil {
		t.Fatal(err)
	}
	if got := <-callers; got.Serial != next.holder().Serial || got.FirstSerial() != first.Serial {
		t.Errorf("the call came from %+v, want %+v in the place of %+v", got, next.holder(), first)
	}
}

// hangUp ends a network's connections, and reports whether they had been resumed.
func hangUp(n *Network) (resumed bool) {
	n.mu.Lock()
	defer n.mu.Unlock()
	for _, l := range n.links {
		<-l.dialled
		resumed = l.conn.sealer.tls.ConnectionState().DidResume
		l.end(errClosed)
	}
	return resumed
}

func TestATicketOutlastsNeitherARenewalNorARevocation(t *testing.T) {
	issue, address, callers := newIssuer(t), freeAddress(t), make(chan credential.Holder, 1)
	server, client, next := issue(as(credential.Server)), issue(as(credential.Render)), issue(as(credential.Render))
	serveOn(t, server, address, func(ctx context.Context, _ wire.Request) wire.Reply {
		callers <- wire.Caller(ctx)
		return wire.Reply{}
	})
	first := client.holder().Serial
	callTwiceAs := func(serial uint64) {
		for _, want := range []bool{false, true} {
			if err := hello(t.Context(), client, address); err != nil {
				t.Fatal(err)
			}
			if got, resumed := <-callers, hangUp(client); got.Serial != serial || got.FirstSerial() != first || resumed != want {
				t.Fatalf("the call came from %+v, want %x; resumed: %t, want %t", got, serial, resumed, want)
			}
		}
	}
	callTwiceAs(first)
	if err := errors.Join(os.Rename(next.trust.path, client.trust.path), client.trust.reload()); err != nil {
		t.Fatal(err)
	}
	callTwiceAs(next.holder().Serial)
	server.Revoke([]uint64{next.holder().Serial})
	if err := hello(t.Context(), client, address); !errors.Is(err, syscall.EKEYREVOKED) {
		t.Errorf("a revoked caller with a ticket got %v", err)
	}
}

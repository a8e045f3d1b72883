package transport

import (
	"context"
	"os"
	"sync"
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

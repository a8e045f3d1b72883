package transport

import (
	"context"
	"errors"
	"net"
	"testing"
	"time"

	"github.com/realmfs/realmfs/internal/wire"
)

// named serves under a host name, and returns a function that calls it over a new connection.
func named(t *testing.T, lookupHost func(context.Context, string) ([]string, error)) (call func(context.Context) error) {
	address := freeAddress(t)
	n, _ := listen(t, address, echo)
	n.lookupHost = lookupHost
	_, port, _ := net.SplitHostPort(address)
	return func(ctx context.Context) error {
		n.mu.Lock()
		for _, l := range n.links {
			l.end(errClosed)
		}
		n.mu.Unlock()
		_, err := n.Call(ctx, "alpha.farm.test:"+port, wire.Request{})
		return err
	}
}

func TestASlowLookupCountsAgainstNeitherTheDialNorTheCall(t *testing.T) {
	t.Parallel()
	call := named(t, func(ctx context.Context, _ string) ([]string, error) {
		return []string{"127.0.0.1"}, wire.Sleep(ctx, dialLimit+time.Second)
	})
	ctx, line := wire.WithLine(t.Context())
	ended := make(chan error, 1)
	go func() { ended <- call(ctx) }()
	for line.Grace(time.Minute) == 0 {
		if time.Sleep(time.Millisecond); len(ended) > 0 {
			t.Fatalf("the call was never in line, and gave %v", <-ended)
		}
	}
	if err := <-ended; err != nil {
		t.Fatal(err)
	}
}

func TestTheLastAnswerServesWhileLookupsFailOrHang(t *testing.T) {
	lookups := 0
	call := named(t, func(ctx context.Context, _ string) ([]string, error) {
		switch lookups++; lookups {
		case 1:
			return []string{"127.0.0.2", "127.0.0.1"}, nil // Nobody listens at the first.
		case 2:
			return nil, errors.New("server misbehaving")
		}
		<-ctx.Done()
		return nil, ctx.Err()
	})
	ctx, cancel := context.WithTimeout(t.Context(), lookupLimit/2)
	defer cancel()
	for i := range 4 {
		if err := call(ctx); err != nil {
			t.Fatalf("call %d: %v", i, err)
		}
	}
}

package simnet

import (
	"context"
	"errors"
	"sync/atomic"
	"testing"
	"testing/synctest"
	"time"

	"github.com/realmfs/realmfs/internal/wire"
)

// pair is a client and an echo server that counts what it serves.
type pair struct {
	*Net
	served atomic.Int32
}

func withPair(t *testing.T, test func(*testing.T, *pair)) {
	synctest.Test(t, func(t *testing.T) {
		p := &pair{Net: New(1)}
		defer p.Close()
		_, err := p.Node("server").Listen("server:1", func(_ context.Context, r wire.Request) wire.Reply {
			p.served.Add(1)
			return wire.Reply{Bulk: r.Bulk[0]}
		})
		if err != nil {
			t.Fatal(err)
		}
		test(t, p)
	})
}

func (p *pair) expect(t *testing.T, want error, served int32) {
	t.Helper()
	ctx, cancel := context.WithTimeout(t.Context(), time.Second)
	defer cancel()
	reply, err := p.Node("client").Call(ctx, "server:1", wire.Request{Bulk: [][]byte{{'a'}, {'b'}}})
	synctest.Wait()
	if !errors.Is(err, want) || err == nil && string(reply.Bulk) != "ab" || p.served.Load() != served {
		t.Fatalf("got %q, %v after %d calls served; want %v after %d", reply.Bulk, err, p.served.Load(), want, served)
	}
}

func TestCutsAreOneWay(t *testing.T) {
	withPair(t, func(t *testing.T, p *pair) {
		p.Cut("server", "client")
		p.expect(t, context.DeadlineExceeded, 1)
		p.Isolate("server")
		p.expect(t, context.DeadlineExceeded, 1)
		p.Heal()
		p.expect(t, nil, 2)
	})
}

func TestDeadNodesRefuseOrStaySilent(t *testing.T) {
	withPair(t, func(t *testing.T, p *pair) {
		p.Kill("server", Refusing)
		p.expect(t, errRefused, 0)
		p.Kill("server", Silent)
		p.expect(t, context.DeadlineExceeded, 0)
	})
}

func TestPauseDeliversLate(t *testing.T) {
	withPair(t, func(t *testing.T, p *pair) {
		p.Pause("server")
		p.expect(t, context.DeadlineExceeded, 0)
		p.Resume("server")
		p.expect(t, nil, 2)
	})
}

func TestConditions(t *testing.T) {
	withPair(t, func(t *testing.T, p *pair) {
		p.SetConditions(Conditions{Duplicate: 1})
		p.expect(t, nil, 2)
		p.SetConditions(Conditions{Loss: 1})
		p.expect(t, context.DeadlineExceeded, 2)
		p.SetConditions(Conditions{Delay: 600 * time.Millisecond})
		p.expect(t, context.DeadlineExceeded, 3)
	})
}

func TestHookDropsAndReplays(t *testing.T) {
	withPair(t, func(t *testing.T, p *pair) {
		var caught Call
		p.SetHook(func(call Call) Fate { caught = call; return Fate{DropRequest: true} })
		p.expect(t, context.DeadlineExceeded, 0)
		if reply, err := p.Replay(t.Context(), caught); err != nil || string(reply.Bulk) != "ab" {
			t.Fatalf("replay gave %q, %v", reply.Bulk, err)
		}
	})
}

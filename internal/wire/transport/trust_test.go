package transport

import (
	"bytes"
	"context"
	"crypto/rand"
	"crypto/tls"
	"errors"
	"io"
	"net"
	"path/filepath"
	"reflect"
	"strings"
	"sync/atomic"
	"syscall"
	"testing"
	"time"

	"github.com/realmfs/realmfs/internal/credential"
	"github.com/realmfs/realmfs/internal/realm"
	"github.com/realmfs/realmfs/internal/wire"
	"github.com/realmfs/realmfs/internal/wire/pb"
)

// issuer makes networks under one authority.
type issuer func(credential.Grant) *Network

func newIssuer(t testing.TB) issuer {
	dir := t.TempDir()
	if err := credential.Init(dir); err != nil {
		t.Fatal(err)
	}
	authority, err := credential.LoadAuthority(filepath.Join(dir, credential.AuthorityFile))
	if err != nil {
		t.Fatal(err)
	}
	return func(grant credential.Grant) *Network {
		path := filepath.Join(dir, rand.Text())
		_, failure := authority.Issue(grant, path)
		n, err := Open(path)
		if err = errors.Join(failure, err); err != nil {
			t.Fatal(err)
		}
		t.Cleanup(func() { n.Close() })
		return n
	}
}

func as(role credential.Role) credential.Grant {
	return credential.Grant{Holder: credential.Holder{Name: role.String(), Role: role}}
}

func until(grant credential.Grant, expires time.Time) credential.Grant {
	grant.Expires = expires
	return grant
}

// bothWays runs a test with a network that has no TLS, and with one that has.
func bothWays(t *testing.T, test func(*testing.T, *Network)) {
	t.Run("plain", func(t *testing.T) { test(t, New()) })
	t.Run("TLS", func(t *testing.T) { test(t, newIssuer(t)(as(credential.Server))) })
}

func hello(ctx context.Context, from *Network, address string) error {
	_, err := wire.Hello.Call(ctx, wire.NewNode(from), address, &pb.Empty{})
	return err
}

func TestAHandlerKnowsItsCaller(t *testing.T) {
	issue, address, callers := newIssuer(t), freeAddress(t), make(chan credential.Holder, 1)
	server := issue(as(credential.Server))
	server.Self = address
	serveOn(t, server, address, func(ctx context.Context, _ wire.Request) wire.Reply {
		callers <- wire.Caller(ctx)
		return wire.Reply{}
	})
	want := credential.Holder{Name: "vendor", Role: credential.Render, Subtrees: []realm.Ino{1025, 7}, ReadOnly: true}
	client := issue(credential.Grant{Holder: want, Paths: []string{"/a", "/b"}})
	want.Serial = client.holder().Serial
	client.Send(address, wire.Request{})
	if got := <-callers; !reflect.DeepEqual(got, want) {
		t.Errorf("a memo came from %+v, want %+v", got, want)
	}
	// A server that calls itself while it serves somebody does so in its own name.
	for from, want := range map[*Network]credential.Holder{client: want, server: server.holder()} {
		if err := hello(wire.WithCaller(t.Context(), credential.Anyone()), from, address); err != nil {
			t.Fatal(err)
		}
		if got := <-callers; !reflect.DeepEqual(got, want) {
			t.Errorf("a call came from %+v, want %+v", got, want)
		}
	}
}

func TestEveryLackOfTrustIsNamedAndServesNothing(t *testing.T) {
	ours, theirs, past := newIssuer(t), newIssuer(t), time.Now().Add(-time.Minute)
	server, render := as(credential.Server), as(credential.Render)
	plain := func() *Network { n := New(); t.Cleanup(func() { n.Close() }); return n }
	// A forger trusts our authority, and shows a certificate that it has no right to.
	forger := func(certificate func(own *tls.Certificate)) *Network {
		n := ours(render)
		certificate(&n.trust.own.Load().Certificate)
		return n
	}
	foreign := forger(func(own *tls.Certificate) { *own = theirs(server).trust.own.Load().Certificate })
	keyless := forger(func(own *tls.Certificate) { own.Certificate = ours(server).trust.own.Load().Certificate.Certificate })
	shunned, banned := ours(server), ours(server)
	for _, c := range []struct {
		from, to *Network
		want     string
		errno    syscall.Errno // 0 if the connection just ends.
	}{
		{plain(), ours(server), "requires TLS", syscall.EKEYREJECTED},
		{ours(render), plain(), "does not use TLS", syscall.EKEYREJECTED},
		{theirs(render), ours(server), "another cluster's authority", syscall.EKEYREJECTED},
		{foreign, ours(server), "from another authority", syscall.EKEYREJECTED},
		{keyless, ours(server), "no answer", 0},
		{ours(render), ours(as(credential.Administrator)), "not a server's", syscall.EKEYREJECTED},
		{ours(render), ours(until(server, past)), "has expired", syscall.EKEYREJECTED},
		{ours(until(render, past)), ours(server), "has expired", syscall.EKEYEXPIRED},
		{ours(render), shunned, "has been revoked", syscall.EKEYREJECTED},
		{banned, ours(server), "has been revoked", syscall.EKEYREJECTED},
	} {
		c.from.Revoke([]uint64{shunned.holder().Serial})
		c.to.Revoke([]uint64{banned.holder().Serial})
		address := freeAddress(t)
		serveOn(t, c.to, address, func(context.Context, wire.Request) wire.Reply {
			t.Errorf("%s: the call was served", c.want)
			return wire.Reply{}
		})
		// Only a client's own lapse is final: a server may be the one bad node.
		err, final := hello(t.Context(), c.from, address), c.errno == syscall.EKEYEXPIRED
		if err == nil || !strings.Contains(err.Error(), c.want) || wire.Passing(err) == final || wire.Barred(err) != final {
			t.Errorf("%s: got %v", c.want, err)
		}
		if c.errno != 0 { // This has no deadline, so it must give up by itself.
			if _, err := wire.Discover(t.Context(), wire.NewNode(c.from), []string{address}); !errors.Is(err, c.errno) {
				t.Errorf("%s: discovery got %v", c.want, err)
			}
		}
	}
}

func TestRevokingEndsOpenConnectionsAtEitherEnd(t *testing.T) {
	issue, address, began := newIssuer(t), freeAddress(t), make(chan context.Context)
	server := issue(as(credential.Server))
	serveOn(t, server, address, func(ctx context.Context, request wire.Request) wire.Reply {
		if request.Method == 0 {
			began <- ctx
			<-ctx.Done()
		}
		return wire.Reply{}
	})
	wait := func(from *Network) (handler context.Context, ended <-chan error) {
		result := make(chan error, 1)
		go func() { _, err := from.Call(t.Context(), address, wire.Request{}); result <- err }()
		return <-began, result
	}
	victim, bystander := issue(as(credential.Render)), issue(as(credential.Render))
	_, victimEnded := wait(victim)
	bystanderHandler, bystanderEnded := wait(bystander)

	server.Revoke([]uint64{victim.holder().Serial})
	if <-victimEnded == nil {
		t.Error("a revoked caller got its answer")
	}
	if err := hello(t.Context(), victim, address); !errors.Is(err, syscall.EKEYREVOKED) || !wire.Is(err, pb.Failure_FENCED) {
		t.Errorf("a revoked caller's next call: %v", err)
	}
	if err := errors.Join(bystanderHandler.Err(), hello(t.Context(), bystander, address)); err != nil {
		t.Errorf("another caller of the same name: %v", err)
	}
	bystander.Revoke([]uint64{server.holder().Serial})
	if <-bystanderEnded == nil {
		t.Error("a revoked server's answer was taken")
	}
}

func TestAConnectionEndsWithItsCredential(t *testing.T) {
	issue, address := newIssuer(t), freeAddress(t)
	serveOn(t, issue(as(credential.Server)), address, func(ctx context.Context, _ wire.Request) wire.Reply {
		<-ctx.Done()
		return wire.Reply{}
	})
	client := issue(until(as(credential.Render), time.Now().Add(1500*time.Millisecond)))
	_ = hello(t.Context(), client, address) // Only the expiry ends it.
	if err := hello(t.Context(), client, address); !errors.Is(err, syscall.EKEYEXPIRED) {
		t.Errorf("got %v", err)
	}
}

// tap passes one connection on. What the caller sends is shown to see first.
func tap(t *testing.T, to string, see func([]byte)) string {
	address, accepted := impostor(t, "")
	go func() {
		caller := <-accepted
		server, err := net.Dial("tcp", to)
		if err != nil {
			t.Error(err)
			return
		}
		defer server.Close()
		go func() { io.Copy(caller, server); caller.Close() }()
		for buffer := make([]byte, 64<<10); ; {
			n, err := caller.Read(buffer)
			if err != nil {
				return
			}
			see(buffer[:n])
			server.Write(buffer[:n])
		}
	}()
	return address
}

func TestTheWireShowsNothingAndTakesNoChange(t *testing.T) {
	n, address, secret := newIssuer(t)(as(credential.Server)), freeAddress(t), bytes.Repeat([]byte("secret"), 1<<16)
	var served atomic.Int32
	var tamper atomic.Bool
	serveOn(t, n, address, func(context.Context, wire.Request) wire.Reply { served.Add(1); return wire.Reply{} })
	through := tap(t, address, func(sent []byte) {
		if bytes.Contains(sent, secret[:12]) {
			t.Error("plain text on the wire")
		}
		if tamper.Load() {
			sent[len(sent)-1]++
		}
	})
	for _, request := range []wire.Request{{Message: secret[:60]}, {Bulk: [][]byte{secret}}} {
		if _, err := n.Call(t.Context(), through, request); err != nil {
			t.Fatal(err)
		}
	}
	tamper.Store(true)
	if _, err := n.Call(t.Context(), through, wire.Request{Message: secret[:60]}); err == nil || served.Load() != 2 {
		t.Errorf("a changed call got %v, and %d were served in all", err, served.Load())
	}
}

// An interrupted write is the end of a tls.Conn, but must not be that of ours.
func TestGivingUpInMidFrameSparesTheConnection(t *testing.T) {
	n, address, data := newIssuer(t)(as(credential.Server)), freeAddress(t), make([]byte, wire.MaxBulk)
	rand.Read(data)
	whole := make(chan bool, 1)
	serveOn(t, n, address, func(_ context.Context, request wire.Request) wire.Reply {
		if len(request.Bulk) > 0 {
			whole <- bytes.Equal(request.Bulk[0], data)
		}
		return wire.Reply{}
	})
	ctx, giveUp := context.WithCancel(t.Context())
	defer giveUp()
	seen, gaveUp := 0, make(chan struct{})
	through := tap(t, address, func(sent []byte) {
		if seen += len(sent); seen > 64<<10 {
			giveUp()
			<-gaveUp
		}
	})
	mine := bytes.Clone(data)
	_, err := n.Call(ctx, through, wire.Request{Bulk: [][]byte{mine}})
	clear(mine)
	close(gaveUp)
	if !errors.Is(err, context.Canceled) {
		t.Errorf("the call got %v", err)
	}
	if err := hello(t.Context(), n, through); err != nil || !<-whole {
		t.Errorf("the frame was torn, or the next call got %v", err)
	}
}

// BenchmarkConnect is what both ends spend on a new connection and its first call.
func BenchmarkConnect(b *testing.B) {
	for name, n := range map[string]*Network{"plain": New(), "TLS": newIssuer(b)(as(credential.Server))} {
		address := freeAddress(b)
		serveOn(b, n, address, echo)
		b.Run(name, func(b *testing.B) {
			for b.Loop() {
				from := New()
				from.trust = n.trust
				if err := errors.Join(hello(b.Context(), from, address), from.Close()); err != nil {
					b.Fatal(err)
				}
			}
		})
	}
}

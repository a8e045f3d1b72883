package transport

import (
	"context"
	"io"
	"net"
	"net/http"
	"net/http/httptest"
	"sync/atomic"
	"testing"
	"time"

	"github.com/realmfs/realmfs/internal/realm"
	"github.com/realmfs/realmfs/internal/wire"
	"github.com/realmfs/realmfs/internal/wire/pb"
	"github.com/realmfs/realmfs/internal/wire/roster"
)

// answerWith runs a program that says the same to everybody, and returns its address.
func answerWith(t *testing.T, words string) string {
	listener, err := net.Listen("tcp", "127.0.0.1:0")
	if err != nil {
		t.Fatal(err)
	}
	t.Cleanup(func() { listener.Close() })
	go func() {
		for socket, err := listener.Accept(); err == nil; socket, err = listener.Accept() {
			go func() {
				defer socket.Close()
				io.WriteString(socket, words)
				io.Copy(io.Discard, socket)
			}()
		}
	}()
	return listener.Addr().String()
}

// crewOf is a network whose addresses are served in this process, apart from those that lead to sockets.
type crewOf struct {
	*Network
	serve func(address string) *wire.Node
}

func (c crewOf) Call(ctx context.Context, address string, request wire.Request) (wire.Reply, error) {
	if node := c.serve(address); node != nil {
		return node.Serve(wire.WithCaller(ctx, c.holder()), request), nil
	}
	return c.Network.Call(ctx, address, request)
}

// routerTo returns a router that first tries the given address. Metas are where isMeta says, and all of them lead.
func routerTo(t *testing.T, first string, isMeta func(address string) bool, refusal error) *wire.Router {
	cluster, err := roster.Found([]string{first, "meta1:1", "meta2:1"}, 1, 0)
	if err != nil {
		t.Fatal(err)
	}
	meta := wire.NewNode(nil)
	wire.Hello.Handle(meta, func(context.Context, *pb.Empty) (*pb.Cluster, error) { return cluster, nil })
	wire.Roster.Handle(meta, func(context.Context, *pb.Empty) (*pb.Cluster, error) { return cluster, refusal })
	wire.Leader.Handle(meta, func(context.Context, *pb.Header) (*pb.Empty, error) { return &pb.Empty{}, nil })
	network := crewOf{New(), func(address string) *wire.Node {
		if isMeta(address) {
			return meta
		}
		return nil
	}}
	t.Cleanup(func() { network.Close() })
	router := wire.NewRouter(wire.NewNode(network), cluster.Metas, cluster)
	router.OutwaitStrangers()
	return router
}

func askForRoster(t *testing.T, router *wire.Router) error {
	ctx, cancel := context.WithTimeout(t.Context(), time.Minute)
	defer cancel()
	_, err := wire.Roster.Ask(ctx, router, realm.Timeline, &pb.Empty{})
	if ctx.Err() != nil {
		t.Fatal("the call never ends:", err)
	}
	return err
}

func TestACallPassesAnotherProgramAtTheLeadersAddress(t *testing.T) {
	web := httptest.NewServer(http.NotFoundHandler())
	defer web.Close()
	for name, taken := range map[string]string{
		"a web server":    web.Listener.Addr().String(),
		"a proxy":         answerWith(t, "HTTP/1.1 503 Service Unavailable\r\n\r\n"),
		"another release": answerWith(t, magic+string(rune(Version+1))),
		"a silent one":    answerWith(t, ""),
	} {
		t.Run(name, func(t *testing.T) {
			if err := askForRoster(t, routerTo(t, taken, func(address string) bool { return address != taken }, nil)); err != nil {
				t.Error(err)
			}
		})
	}
}

func TestAMetaThatHasJustComeBackIsNotBlamedForAStrangersRefusal(t *testing.T) {
	taken := answerWith(t, "HTTP/1.1 503 Service Unavailable\r\n\r\n")
	var back atomic.Bool
	if err := askForRoster(t, routerTo(t, taken, func(string) bool { return back.Swap(true) }, nil)); err != nil {
		t.Error(err)
	}
}

func TestAMetasOwnRefusalStaysFinal(t *testing.T) {
	router := routerTo(t, "meta0:1", func(string) bool { return true }, wire.Malformed("nonsense"))
	if err := askForRoster(t, router); !wire.Is(err, pb.Failure_MALFORMED) {
		t.Error("want the refusal, but got", err)
	}
}

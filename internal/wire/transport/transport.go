// Package transport is the wire.Network of real processes: gRPC over TCP, with
// a codec that only frames bytes.
//
// It keeps one connection for each peer and lane. A connection is dialled by
// the first call that needs it and closed when idle. A call to a peer that
// refuses connections fails at once, and is never queued or repeated here:
// callers know better where else to turn. Nothing is encrypted or authenticated.
package transport

import (
	"context"
	"errors"
	"fmt"
	"net"
	"strings"
	"sync"
	"time"

	"google.golang.org/grpc"
	"google.golang.org/grpc/backoff"
	"google.golang.org/grpc/connectivity"
	"google.golang.org/grpc/credentials/insecure"
	"google.golang.org/grpc/experimental"
	"google.golang.org/grpc/keepalive"
	"google.golang.org/grpc/status"

	"github.com/realmfs/realmfs/internal/wire"
)

const (
	service = "realmfs.Wire"
	method  = "Call"

	// window lets the largest message through without a round trip.
	window = 16 << 20
	// socketBuffer is how much one system call moves. Idle connections hold none.
	socketBuffer = 256 << 10

	// redialAfter is how long a failed dial answers for the calls that follow it.
	redialAfter = 20 * time.Millisecond
	dialLimit   = 2 * time.Second
	// deadAfter ends a connection whose bytes go unacknowledged. TCP alone would
	// back off for minutes, and so outlast the partition that caused it.
	deadAfter = 4 * time.Second
	pingEvery = 10 * time.Second
	idleAfter = time.Minute
)

// Network is a wire.Network on sockets. It is safe for concurrent use.
type Network struct {
	mu    sync.Mutex
	links map[peer]*link // Nil once closed.
}

var _ wire.Network = (*Network)(nil)

type peer struct {
	address string
	lane    wire.Lane
}

type link struct {
	*grpc.ClientConn
	dialled time.Time
}

// New returns a network with no connections yet.
func New() *Network { return &Network{links: map[peer]*link{}} }

// Close ends the outgoing connections and the calls on them. Listeners are
// stopped by their own stop functions.
func (n *Network) Close() error {
	n.mu.Lock()
	links := n.links
	n.links = nil
	n.mu.Unlock()
	var failures []error
	for _, link := range links {
		failures = append(failures, link.Close())
	}
	return errors.Join(failures...)
}

// Call implements wire.Network.
func (n *Network) Call(ctx context.Context, address string, request wire.Request) (wire.Reply, error) {
	if err := checkSizes(len(request.Message), total(request.Bulk)); err != nil {
		return refusal(err), nil
	}
	if err := CheckAddress(address); err != nil {
		return refusal(err), nil
	}
	link, err := n.link(peer{address, request.Lane})
	if err != nil {
		return wire.Reply{}, err
	}
	var reply wire.Reply
	if err := link.Invoke(ctx, "/"+service+"/"+method, &request, &reply); err != nil {
		return wire.Reply{}, explain(err)
	}
	return reply, nil
}

// CheckAddress returns why address cannot name a node, or nil.
func CheckAddress(address string) error {
	if _, port, err := net.SplitHostPort(address); err != nil || port == "" {
		return fmt.Errorf("%q is not an address of the form HOST:PORT", address)
	}
	return nil
}

// link replaces a connection that has failed, so that a peer which is back is
// reached by the next call instead of at the end of gRPC's backoff.
func (n *Network) link(to peer) (*link, error) {
	n.mu.Lock()
	defer n.mu.Unlock()
	if n.links == nil {
		return nil, errors.New("the network is closed")
	}
	old := n.links[to]
	if old != nil && (old.GetState() != connectivity.TransientFailure || time.Since(old.dialled) < redialAfter) {
		return old, nil
	}
	conn, err := grpc.NewClient("passthrough:///"+to.address, dialOptions()...)
	if err != nil {
		return nil, err
	}
	if old != nil {
		_ = old.Close() // It has no socket, so this neither waits nor fails.
	}
	n.links[to] = &link{ClientConn: conn, dialled: time.Now()}
	return n.links[to], nil
}

func dialOptions() []grpc.DialOption {
	return []grpc.DialOption{
		grpc.WithTransportCredentials(insecure.NewCredentials()),
		grpc.WithNoProxy(),
		grpc.WithDisableRetry(),
		grpc.WithDisableServiceConfig(),
		grpc.WithIdleTimeout(idleAfter),
		grpc.WithConnectParams(grpc.ConnectParams{
			Backoff:           backoff.Config{BaseDelay: dialLimit, Multiplier: 1, MaxDelay: dialLimit},
			MinConnectTimeout: dialLimit,
		}),
		grpc.WithKeepaliveParams(keepalive.ClientParameters{Time: pingEvery, Timeout: deadAfter}),
		grpc.WithStaticStreamWindowSize(window),
		grpc.WithStaticConnWindowSize(window),
		grpc.WithReadBufferSize(socketBuffer),
		grpc.WithWriteBufferSize(socketBuffer),
		experimental.WithBufferPool(&buffers),
		grpc.WithDefaultCallOptions(grpc.ForceCodecV2(codec{}), grpc.MaxCallRecvMsgSize(maxFrame)),
	}
}

// explain keeps the part of a gRPC error that means something to a person.
func explain(err error) error {
	message := status.Convert(err).Message()
	if _, cause, ok := strings.Cut(message, "Error while dialing: "); ok {
		message = strings.TrimSuffix(cause[strings.LastIndex(cause, ": ")+1:], `"`)
	} else if strings.Contains(message, "server preface") {
		message = "it accepts connections but does not speak: it is paused, or no realmfs node"
	}
	return errors.New(strings.TrimSpace(message))
}

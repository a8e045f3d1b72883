package transport

import (
	"crypto/tls"
	"errors"
	"net"
	"runtime"
	"slices"
	"sync"
	"time"

	"github.com/realmfs/realmfs/internal/wire/lobby"
)

// Until its handshake is over a caller has no account. Its descriptor is counted by the
// server's lobby, and this file bounds the memory and the time that it can take.

const (
	maxStrangers = 4096
	// handshakeBytes is more than a caller with the largest credential sends.
	handshakeBytes = 48 << 10
)

var errLongHandshake = errors.New("its handshake is too long")

// shareDescriptors leaves a third of them for the disk and for other servers. It precedes the first connection.
func (s *server) shareDescriptors(limit int) {
	s.lobby.Size = min(maxStrangers, limit/8)
	// Servers and administrators, as all callers are without TLS, must still leave the disk an eighth. Strangers only pass through.
	s.maxCallers = int64(limit * 7 / 8)
	clients := limit*2/3 - s.lobby.Size - lobby.HTTPSize(limit)
	// The part of the clients' pool for which there are no descriptors counts as taken.
	s.budget.used[clientConnections] = max(0, poolSizes[clientConnections].total-clients*connectionMemory)
}

// seat is account.seat for the callers that have no share, as is true of all without TLS. So however many
// mounts have come before, a server or an operator's command that dials gets its calls through.
func (s *server) seat(a *account, end func()) (leave func()) {
	spare := s.maxCallers - s.callers.Load()
	if a.calls == clientCalls || spare >= s.maxCallers/16 || s.maxCallers == 0 {
		return func() {}
	}
	return sync.OnceFunc(s.latecomers.join(end, spare < s.maxCallers/32))
}

// awaitDesk precedes each Accept.
func (s *server) awaitDesk() {
	began := time.Now()
	if s.desks.queue(); time.Since(began) > slowAccept {
		s.budget.background.behind.note()
	}
}

// desks has a place for each handshake that is computing. They get half of the processors,
// so that a flood of them does not hold up the callers that are already known.
type desks chan struct{}

func newDesks() desks { return make(desks, max(1, runtime.GOMAXPROCS(0)/2)) }

// queue waits behind the handshakes that are ready to compute. A listener does so before it accepts,
// which leaves a crowd waiting in the kernel. In the lobby they would push each other out half done.
func (d desks) queue() {
	d <- struct{}{}
	<-d
}

// backgroundProtocol is what a caller names in its first TLS message if it has dialled for a call that is not urgent.
const backgroundProtocol = "background"

// anteroom is where such callers wait before they ask for a desk, so that a save's new connection goes ahead of them.
type anteroom struct {
	places chan struct{} // Half of the lobby's. Whoever finds none goes straight on, as if it were urgent.
	exits  chan struct{} // As many as there are desks.
}

func newAnteroom(lobby int, d desks) anteroom {
	return anteroom{places: make(chan struct{}, lobby/2), exits: make(chan struct{}, cap(d))}
}

// pass gives up a caller's desk, and returns when it has one again.
func (a anteroom) pass(s *stranger) {
	select {
	case a.places <- struct{}{}:
	default:
		return
	}
	s.rise()
	a.exits <- struct{}{}
	if len(a.places) >= crowdLine {
		giveWay()
	}
	s.sit()
	<-a.exits
	<-a.places
}

// stranger lies beneath the serving end of TLS. It has a desk from each read until
// it next uses the socket, and so never while it waits for the caller.
type stranger struct {
	net.Conn
	desks    desks
	anteroom anteroom
	seated   bool
	read     int
	done     bool // With the handshake.
}

func (s *stranger) Read(p []byte) (int, error) {
	if s.done {
		return s.Conn.Read(p)
	}
	s.rise()
	if s.read == handshakeBytes {
		return 0, errLongHandshake
	}
	n, err := s.Conn.Read(p[:min(len(p), handshakeBytes-s.read)])
	if s.read += n; n > 0 {
		s.sit()
	}
	return n, err
}

func (s *stranger) Write(p []byte) (int, error) {
	s.rise()
	return s.Conn.Write(p)
}

// hello is called by TLS before it computes anything. It leaves the configuration as it is.
func (s *stranger) hello(said *tls.ClientHelloInfo) (unchanged *tls.Config, _ error) {
	if slices.Contains(said.SupportedProtos, backgroundProtocol) {
		s.anteroom.pass(s)
	}
	return unchanged, nil
}

func (s *stranger) sit() {
	s.desks <- struct{}{}
	s.seated = true
}

func (s *stranger) rise() {
	if s.seated {
		s.seated = false
		<-s.desks
	}
}

func (s *stranger) finish() {
	s.rise()
	s.done = true
}

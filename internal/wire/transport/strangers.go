package transport

import (
	"errors"
	"net"
	"runtime"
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
	// The part of the clients' pool for which there are no descriptors counts as taken.
	s.budget.used[clientConnections] = max(0, poolSizes[clientConnections].total-limit/2*connectionMemory)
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

// stranger lies beneath the serving end of TLS. It has a desk from each read until
// it next uses the socket, and so never while it waits for the caller.
type stranger struct {
	net.Conn
	desks  desks
	seated bool
	read   int
	done   bool // With the handshake.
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
		s.desks <- struct{}{}
		s.seated = true
	}
	return n, err
}

func (s *stranger) Write(p []byte) (int, error) {
	s.rise()
	return s.Conn.Write(p)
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

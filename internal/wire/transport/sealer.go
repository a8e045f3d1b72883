package transport

import (
	"bufio"
	"crypto/tls"
	"errors"
	"net"
	"os"
	"slices"
	"sync"
	"time"

	"github.com/realmfs/realmfs/internal/wire"
)

// recordBytes is the most that one TLS record holds, and sealBytes what it adds.
const (
	recordBytes = 16 << 10
	sealBytes   = 22
)

// sealer lies between TLS and the socket, and has TLS write into our memory. Left to
// itself, it would make a system call for each 16 KiB, could not offer bytes without
// waiting, and would give up the connection when a write is interrupted.
type sealer struct {
	socket
	tls *tls.Conn

	mu     sync.Mutex // TLS may also write from the goroutine that reads.
	direct bool       // During the handshake.
	into   *[]byte    // During seal.
}

// handshake exchanges greetings, and sets up TLS.
func handshake(established net.Conn, wrap func(net.Conn) *tls.Conn) (*conn, error) {
	s := &sealer{socket: newSocket(established), direct: true}
	_ = s.SetDeadline(time.Now().Add(handshakeLimit)) // Fails only on a closed socket.
	if _, err := s.Write(Greeting(true)); err != nil {
		return nil, err
	}
	if err := readGreeting(s, withTLS); err != nil {
		return nil, err
	}
	s.tls = wrap(s)
	if err := s.tls.Handshake(); err != nil {
		if alert, ok := errors.AsType[*net.OpError](err); ok && alert.Op == "remote error" {
			err = distrust{errors.New("it does not accept this node's credential: " + alert.Err.Error())}
		}
		return nil, err
	}
	s.direct = false
	c := &conn{socket: s.socket, sealer: s, reader: bufio.NewReaderSize(s.tls, readBuffer), turn: make(chan struct{}, 1)}
	return c, s.SetDeadline(time.Time{})
}

// Write is called by TLS. What that says unasked is an alert, or an answer to a
// request for new keys, which no node of ours makes. Both end the connection.
func (s *sealer) Write(records []byte) (int, error) {
	if s.direct {
		return s.socket.Write(records)
	}
	s.mu.Lock()
	defer s.mu.Unlock()
	if s.into == nil {
		return 0, errClosed
	}
	*s.into = append(*s.into, records...)
	return len(records), nil
}

func (s *sealer) collect(into *[]byte) {
	s.mu.Lock()
	defer s.mu.Unlock()
	s.into = into
}

// seal appends the pieces, encrypted. The caller must send all that it seals, and in
// that order. A failure closes the socket.
func (s *sealer) seal(to []byte, pieces ...[]byte) []byte {
	s.collect(&to)
	defer s.collect(nil)
	for _, piece := range pieces {
		if _, err := s.tls.Write(piece); err != nil {
			s.Close()
			break
		}
	}
	return to
}

// write is conn.write with TLS. It seals less than one brief system call takes, which then
// is still in the cache, and is opened at the other end while the next is sealed.
func (s *sealer) write(ready []byte, pieces [][]byte) (rest []byte, err error) {
	// A peer that does not read keeps the buffer here, and no budget counts it. So a small frame gets none.
	var buffer []byte
	if len(pieces) > 0 {
		buffer = wire.TakeBuffer(min(briefBytes/2, total(pieces)+2*recordBytes))
		defer wire.ReturnBuffer(buffer)
	}
	for len(ready) > 0 || len(pieces) > 0 {
		if len(ready) > 0 {
			n, err := s.socket.Write(ready)
			if errors.Is(err, os.ErrDeadlineExceeded) {
				return s.seal(slices.Clone(ready[n:]), pieces...), err
			} else if err != nil {
				return nil, err
			}
		}
		ready = buffer[:0]
		for len(pieces) > 0 && len(ready)+recordBytes+sealBytes <= len(buffer) {
			n := min(len(pieces[0]), recordBytes)
			ready = s.seal(ready, pieces[0][:n])
			if pieces[0] = pieces[0][n:]; len(pieces[0]) == 0 {
				pieces = pieces[1:]
			}
		}
		ready = s.offer(ready)
	}
	return nil, nil
}

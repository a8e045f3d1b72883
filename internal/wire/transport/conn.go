package transport

import (
	"bufio"
	"bytes"
	"context"
	"encoding/binary"
	"errors"
	"fmt"
	"io"
	"net"
	"os"
	"syscall"
	"time"

	"golang.org/x/sys/unix"

	"github.com/realmfs/realmfs/internal/wire"
)

// Frames follow the greetings (greeting.go). With TLS, the handshake comes in between, and the server's
// frames follow its verdict on the caller. Numbers are big-endian.
//
//	verdict   | admitted, revoked, expired or unknown (1) |
//	frame     | kind (1) | priority (4 bits) | lane (4 bits) | method (2) | call (8) | cluster (8) | n (4) | m (4) | message (n) | bulk (m) |
const headerSize = 28

type kind uint8

const (
	kindRequest kind = iota
	kindCancel       // The caller has given up.
	kindReply
	kindFailure
	kindMemo // A request that gets no reply.
)

const (
	// deadAfter ends a connection whose bytes go unacknowledged. TCP alone would
	// back off for minutes, and so outlast the partition that caused it.
	deadAfter = 4 * time.Second
	// probeAfter is how long a silent connection waits before it checks the peer.
	probeAfter = 10 * time.Second
	// readBuffer gathers small frames. Bulk is read straight to where it belongs.
	readBuffer = 8 << 10
	// joinBytes is the size up to which a frame is copied into one piece.
	joinBytes = 16 << 10
)

var keepAlive = net.KeepAliveConfig{Enable: true, Idle: probeAfter, Interval: time.Second, Count: int(deadAfter / time.Second)}

func tuneSocket(_, _ string, socket syscall.RawConn) (err error) {
	failure := socket.Control(func(fd uintptr) {
		err = unix.SetsockoptInt(int(fd), unix.IPPROTO_TCP, unix.TCP_USER_TIMEOUT, int(deadAfter.Milliseconds()))
	})
	return errors.Join(failure, err)
}

type header struct {
	kind          kind
	lane          wire.Lane
	priority      wire.Priority
	method        uint16
	call, cluster uint64
	message, bulk int // Lengths.

	spare *spareTurn // In which the server reads the frame. It is not sent.
}

func (h header) encode(to []byte) []byte {
	to = append(to, byte(h.kind), byte(h.priority)<<4|byte(h.lane))
	to = binary.BigEndian.AppendUint16(to, h.method)
	to = binary.BigEndian.AppendUint64(to, h.call)
	to = binary.BigEndian.AppendUint64(to, h.cluster)
	to = binary.BigEndian.AppendUint32(to, uint32(h.message))
	return binary.BigEndian.AppendUint32(to, uint32(h.bulk))
}

// frame returns a whole frame that has no bulk.
func (h header) frame(message []byte) []byte {
	h.message = len(message)
	return append(h.encode(make([]byte, 0, headerSize+len(message))), message...)
}

// errProtocol marks what a peer must not send, and will send again if asked again.
var errProtocol = errors.New("protocol error")

// readHeader checks the sizes, so that the caller may allocate them.
func readHeader(reader *bufio.Reader) (header, error) {
	b, err := reader.Peek(headerSize)
	if err != nil {
		return header{}, err
	}
	h := header{
		kind: kind(b[0]), lane: wire.Lane(b[1] & 0xf), priority: wire.Priority(b[1] >> 4), method: binary.BigEndian.Uint16(b[2:]),
		call: binary.BigEndian.Uint64(b[4:]), cluster: binary.BigEndian.Uint64(b[12:]),
		message: int(binary.BigEndian.Uint32(b[20:])), bulk: int(binary.BigEndian.Uint32(b[24:])),
	}
	if h.kind > kindMemo || h.lane > wire.Bulk || h.priority > wire.Background {
		return h, fmt.Errorf("%w: a frame of kind %d on lane %d", errProtocol, h.kind, b[1])
	}
	if err := checkSizes(h.message, h.bulk); err != nil {
		return h, err
	}
	_, err = reader.Discard(headerSize)
	return h, err
}

func checkSizes(message, bulk int) error {
	if uint(message) > wire.MaxMessage || uint(bulk) > wire.MaxBulk {
		return fmt.Errorf("%w: a message of %d bytes with %d of file data is over the limits of %d and %d",
			errProtocol, message, bulk, wire.MaxMessage, wire.MaxBulk)
	}
	return nil
}

// conn is one end of a connection. Any goroutine may send; one reads, and learns
// of a failure to send because that closes the socket.
type conn struct {
	socket socket
	sealer *sealer // Nil without TLS.
	reader *bufio.Reader
	turn   chan struct{} // Full while a frame is being sent.
}

// newConn makes a connection without TLS, whose peer's greeting is still to be read.
func newConn(established net.Conn) *conn {
	socket := newSocket(established)
	c := &conn{socket: socket, reader: bufio.NewReaderSize(socket, readBuffer), turn: make(chan struct{}, 1)}
	if _, err := socket.Write(Greeting(false)); err != nil {
		socket.Close()
	}
	return c
}

// takeTurn waits behind the other senders, in order. Unless the context ends first, send must follow.
func (c *conn) takeTurn(ctx context.Context) bool {
	if ctx.Err() != nil {
		return false
	}
	select {
	case c.turn <- struct{}{}: // Asking a context for Done can be costly.
		return true
	default:
	}
	select {
	case c.turn <- struct{}{}:
		return true
	case <-ctx.Done():
		return false
	}
}

// send writes a frame from the caller's own memory and on its own goroutine,
// which saves a copy and a wake-up. It ends the turn.
//
// If the context ends half-way, the connection still needs the rest, and the
// caller wants its memory back. Only then is the rest copied.
func (c *conn) send(ctx context.Context, h header, message []byte, bulk ...[]byte) {
	h.message, h.bulk = len(message), total(bulk)
	var ready []byte
	var pieces net.Buffers
	if h.bulk > 0 || h.message > joinBytes {
		pieces = append(make(net.Buffers, 0, 2+len(bulk)), h.encode(make([]byte, 0, headerSize)), message)
		pieces = append(pieces, bulk...)
		if c.sealer == nil {
			pieces = c.socket.offerAll(pieces)
		}
	} else {
		ready = c.socket.offer(c.seal(h.frame(message)))
	}
	if len(ready) == 0 && len(pieces) == 0 {
		c.endTurn(nil)
		return
	}

	interrupted := make(chan struct{})
	stop := context.AfterFunc(ctx, func() {
		_ = c.socket.SetWriteDeadline(time.Unix(1, 0)) // Fails only on a closed socket.
		close(interrupted)
	})
	rest, err := c.write(ready, pieces)
	if !stop() {
		<-interrupted
		_ = c.socket.SetWriteDeadline(time.Time{})
	}
	if errors.Is(err, os.ErrDeadlineExceeded) {
		go func() { _, err := c.socket.Write(rest); c.endTurn(err) }()
	} else {
		c.endTurn(err)
	}
}

// seal makes a frame ready for the socket.
func (c *conn) seal(frame []byte) []byte {
	if c.sealer == nil {
		return frame
	}
	return c.sealer.seal(make([]byte, 0, len(frame)+sealBytes), frame)
}

// write sends either bytes that are ready for the socket, or pieces that are not. If
// the deadline passes, it returns a copy of the rest, ready.
func (c *conn) write(ready []byte, pieces net.Buffers) (rest []byte, err error) {
	if c.sealer != nil {
		return c.sealer.write(ready, pieces)
	}
	if len(ready) > 0 {
		pieces = net.Buffers{ready}
	}
	if _, err = pieces.WriteTo(c.socket.Conn); errors.Is(err, os.ErrDeadlineExceeded) {
		rest = bytes.Join(pieces, nil)
	}
	return rest, err
}

func (c *conn) endTurn(err error) {
	if err != nil {
		c.socket.Close()
	}
	<-c.turn
}

// close returns once nothing is being sent.
func (c *conn) close() {
	c.socket.Close()
	c.turn <- struct{}{}
	<-c.turn
}

// readWelcome reads what a server says before its frames.
func (c *conn) readWelcome() error {
	if c.sealer == nil {
		return readGreeting(c.reader, 0)
	}
	said, err := c.reader.ReadByte()
	if err == nil && verdict(said) != admitted {
		return distrust{fmt.Errorf("this node's credential %w", verdict(said))}
	}
	return err
}

// read fills buffers with what follows a header.
func (c *conn) read(buffers ...[]byte) error {
	for _, buffer := range buffers {
		if _, err := io.ReadFull(c.reader, buffer); err != nil {
			return err
		}
	}
	return nil
}

func total(pieces [][]byte) (size int) {
	for _, piece := range pieces {
		size += len(piece)
	}
	return size
}

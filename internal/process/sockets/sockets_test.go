package sockets

import (
	"errors"
	"net"
	"testing"
)

// A busy server may look only after its caller has sent everything, and waits for the answer.
func TestACallerCountsUntilItHasClosedItsSocket(t *testing.T) {
	listener, err := net.Listen("tcp", "127.0.0.1:0")
	if err != nil {
		t.Fatal(err)
	}
	defer listener.Close()
	conn, err := net.DialTCP("tcp", nil, listener.Addr().(*net.TCPAddr))
	if err != nil {
		t.Fatal(err)
	}
	caller, server := conn.LocalAddr().(*net.TCPAddr).AddrPort(), listener.Addr().(*net.TCPAddr).AddrPort()
	if err := errors.Join(CheckCaller(caller, server), conn.CloseWrite(), CheckCaller(caller, server)); err != nil {
		t.Errorf("while the socket is open: %v", err)
	}
	conn.Close()
	if err := CheckCaller(caller, server); !errors.Is(err, ErrNoSocket) {
		t.Errorf("once it is closed: %v", err)
	}
	// The kernel answers with a listener at the caller's address, which may be root's.
	if err := CheckCaller(server, caller); !errors.Is(err, ErrNoSocket) {
		t.Errorf("for a connection that nobody has made: %v", err)
	}
}

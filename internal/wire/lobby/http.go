package lobby

import (
	"net"
	"net/http"
)

// HTTPSize returns how many of a process's descriptors ForHTTP lets its callers have.
func HTTPSize(descriptors int) int { return min(256, descriptors/32) }

// ForHTTP returns the ConnState of a server whose callers stay strangers for as long as they are connected.
func ForHTTP() func(net.Conn, http.ConnState) {
	l := &Lobby{Size: HTTPSize(Descriptors())}
	return func(conn net.Conn, state http.ConnState) {
		if wrapped, ok := conn.(interface{ NetConn() net.Conn }); ok {
			conn = wrapped.NetConn() // Closing TLS itself would wait for the stranger to take a farewell.
		}
		switch state {
		case http.StateNew:
			l.Enter(conn)
		case http.StateClosed:
			l.Leave(conn)
		}
	}
}

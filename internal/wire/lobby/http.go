package lobby

import (
	"net"
	"net/http"
)

// ForHTTP returns the ConnState of a server whose callers stay strangers for as long as they are connected.
func ForHTTP() func(net.Conn, http.ConnState) {
	l := &Lobby{Size: min(256, Descriptors()/32)}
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

package transport

import (
	"errors"
	"fmt"
	"net"

	"github.com/realmfs/realmfs/internal/process/sockets"
)

// Without TLS a caller may do everything, and a listener is sent file data. On loopback, Network.OwnUserOnly
// keeps the machine's other users out of both.

var errOtherUser = distrust{errors.New("it has no TLS, and so serves only root and the user who runs it: " +
	"for others, run the cluster with TLS, and issue them a credential")}

// admitUser tells another user's caller why it is refused.
func admitUser(socket net.Conn) error {
	err := sockets.CheckCaller(socket.RemoteAddr().(*net.TCPAddr).AddrPort(), socket.LocalAddr().(*net.TCPAddr).AddrPort())
	if errors.Is(err, sockets.ErrOtherUser) {
		_, _ = socket.Write(append([]byte(magic), otherUser)) // The connection ends anyway.
	}
	return asDistrust(err)
}

// checkListener comes before anything is sent. Another user can listen at the port of a server that is down.
// An address beyond loopback is that of a server which has been told to trust its network.
func checkListener(socket net.Conn) error {
	listener := socket.RemoteAddr().(*net.TCPAddr).AddrPort()
	if !listener.Addr().IsLoopback() {
		return nil
	}
	err := sockets.CheckListener(listener)
	if errors.Is(err, sockets.ErrOtherUser) { // The server that was meant is down, so no distrust is reported of it.
		return fmt.Errorf("the program at %s is no node of this cluster: %w", listener, err)
	}
	return asDistrust(err)
}

// asDistrust makes an error one that is logged, unless the other end has only gone away.
func asDistrust(err error) error {
	if err == nil || errors.Is(err, sockets.ErrNoSocket) {
		return err
	}
	return distrust{err}
}

package monitor

import (
	"net"
	"net/http"
	"net/netip"
	"os"

	"github.com/prometheus/procfs"
)

// tcpEstablished is the state of a socket that some process has open. A closed one is listed as root's.
const tcpEstablished = 1

// privately serves only root and this process's own user. A profile shows what a node is
// doing, and a trace slows it down.
func privately(handler http.HandlerFunc) http.HandlerFunc {
	return func(w http.ResponseWriter, r *http.Request) {
		uid, known := localCaller(r)
		if !known || uid != 0 && uid != uint64(os.Geteuid()) {
			http.Error(w, "profiles are served only through the loopback interface, to root and to this node's own user", http.StatusForbidden)
			return
		}
		handler(w, r)
	}
}

// localCaller finds the other end of a request's connection in the kernel's list of
// sockets, and returns its owner.
func localCaller(r *http.Request) (uid uint64, known bool) {
	peer, err := netip.ParseAddrPort(r.RemoteAddr)
	own, connected := r.Context().Value(http.LocalAddrContextKey).(*net.TCPAddr)
	if err != nil || !connected || !peer.Addr().IsLoopback() {
		return 0, false
	}
	proc, err := procfs.NewFS("/proc/self") // A service may be shown no other part of /proc.
	if err != nil {
		return 0, false
	}
	// A machine may lack either list.
	version4, _ := proc.NetTCP()  //nolint:staticcheck // Netlink is faster, but profiles are rare.
	version6, _ := proc.NetTCP6() //nolint:staticcheck // As above.
	for _, socket := range append(version4, version6...) {
		if socket.St == tcpEstablished && socket.LocalPort == uint64(peer.Port()) && socket.LocalAddr.Equal(peer.Addr().AsSlice()) &&
			socket.RemPort == uint64(own.Port) && socket.RemAddr.Equal(own.IP) {
			return socket.UID, true
		}
	}
	return 0, false
}

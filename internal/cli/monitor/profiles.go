package monitor

import (
	"net"
	"net/http"
	"net/netip"

	"github.com/realmfs/realmfs/internal/process/sockets"
)

// privately serves only root and this process's own user. A profile shows what a node is
// doing, and a trace slows it down.
func privately(handler http.HandlerFunc) http.HandlerFunc {
	return func(w http.ResponseWriter, r *http.Request) {
		caller, err := netip.ParseAddrPort(r.RemoteAddr)
		own, connected := r.Context().Value(http.LocalAddrContextKey).(*net.TCPAddr)
		if err != nil || !connected || !caller.Addr().IsLoopback() || sockets.CheckCaller(caller, own.AddrPort()) != nil {
			http.Error(w, "profiles are served only through the loopback interface, to root and to this node's own user", http.StatusForbidden)
			return
		}
		handler(w, r)
	}
}

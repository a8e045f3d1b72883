package transport

import (
	"cmp"
	"context"
	"net"
	"net/netip"
	"time"
)

// Names are looked up apart from the dial. A resolver waits 5 s for a silent name server before it asks
// the next, which is longer than a dead machine may take to be noticed.

const (
	// lookupLimit outlasts a resolver's usual tries at three name servers.
	lookupLimit = time.Minute
	// freshWithin is how long a look-up may take before the last answer is used in its place.
	freshWithin = 100 * time.Millisecond
	// nextAddressAfter is how long one address of a host may be silent before the next is tried too.
	nextAddressAfter = 300 * time.Millisecond
)

// lookup is the latest look-up of one host.
type lookup struct {
	began time.Time
	done  chan struct{}
	first bool     // There was none before it.
	last  []string // The answer before this one, if there was any.

	// These are set before done is closed. After a failure the addresses are the last ones.
	addresses []string
	err       error
	ended     time.Time
}

// moved makes a wait for the first look-up a wait in line: the peer cannot be called silent before
// it has been dialled. Later ones do not count, or a name that has no answer would be waited for without end.
func (l *lookup) moved() time.Time {
	if l == nil {
		return time.Time{}
	}
	select {
	case <-l.done:
		return l.ended
	default:
		return time.Now()
	}
}

// resolve returns at least one address of a host.
func (n *Network) resolve(to *link, host string) ([]string, error) {
	if _, err := netip.ParseAddr(host); err == nil || host == "" {
		return []string{host}, nil
	}
	l := n.lookUp(host)
	if l.first {
		to.firstLookup.Store(l)
	}
	var late <-chan time.Time
	if len(l.last) > 0 {
		late = time.After(freshWithin - time.Since(l.began))
	}
	select {
	case <-l.done:
		if len(l.addresses) == 0 {
			return nil, l.err
		}
		return l.addresses, nil
	case <-late:
		return l.last, nil
	case <-to.ctx.Done():
		return nil, to.ctx.Err()
	}
}

// lookUp starts a look-up, unless one is under way. Only Close cuts it short.
func (n *Network) lookUp(host string) *lookup {
	n.mu.Lock()
	defer n.mu.Unlock()
	previous := n.lookups[host]
	l := &lookup{began: time.Now(), done: make(chan struct{}), first: previous == nil}
	if previous != nil {
		select {
		case <-previous.done:
			l.last = previous.addresses
		default:
			return previous
		}
	}
	n.lookups[host] = l
	n.running.Go(func() {
		defer close(l.done)
		ctx, cancel := context.WithTimeout(n.ctx, lookupLimit)
		defer cancel()
		if l.addresses, l.err = n.lookupHost(ctx, host); l.err != nil {
			l.addresses = l.last
		}
		l.ended = time.Now()
	})
	return l
}

// connect returns a socket to whichever address of a host answers first.
func (n *Network) connect(l *link, address string) (net.Conn, error) {
	host, port, err := net.SplitHostPort(address)
	if err != nil {
		return nil, err
	}
	hosts, err := n.resolve(l, host)
	if err != nil {
		return nil, err
	}
	ctx, cancel := context.WithCancel(l.ctx)
	defer cancel()
	dialer := net.Dialer{Timeout: dialLimit, KeepAliveConfig: keepAlive, Control: tuneSocket}
	if n.From.IsValid() {
		dialer.LocalAddr = &net.TCPAddr{IP: n.From.AsSlice()}
	}
	sockets, failures := make(chan net.Conn), make(chan error, len(hosts))
	for dialling := 0; dialling > 0 || len(hosts) > 0; {
		var next <-chan time.Time
		if len(hosts) > 0 {
			to := net.JoinHostPort(hosts[0], port)
			n.running.Go(func() {
				socket, err := dialer.DialContext(ctx, "tcp", to)
				if err != nil {
					failures <- err
					return
				}
				select {
				case sockets <- socket:
				case <-ctx.Done():
					socket.Close()
					failures <- ctx.Err()
				}
			})
			hosts, dialling, next = hosts[1:], dialling+1, time.After(nextAddressAfter)
		}
		select {
		case socket := <-sockets:
			return socket, nil
		case failure := <-failures:
			dialling, err = dialling-1, cmp.Or(err, failure)
		case <-next:
		}
	}
	return nil, err
}

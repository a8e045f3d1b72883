package transport

import (
	"context"
	"crypto/rand"
	"crypto/tls"
	"errors"
	"fmt"
	"log/slog"
	"net"
	"sync"
	"sync/atomic"
	"syscall"
	"time"

	"github.com/realmfs/realmfs/internal/credential"
	"github.com/realmfs/realmfs/internal/wire"
)

const (
	// handshakeLimit is long, for a server that a whole farm calls at once.
	handshakeLimit = 30 * time.Second
	// complainEvery keeps a peer that is refused again and again from filling the log.
	complainEvery = 10 * time.Second
	// maxTickets is for how many servers a caller keeps one.
	maxTickets = 1024
)

// distrust marks why one end will not talk to the other.
type distrust struct{ error }

func (d distrust) Unwrap() error { return d.error }

var (
	errPlain  = distrust{errors.New("it does not use TLS, and this end does: give both a --credential, or neither")}
	errSecure = distrust{errors.New("it requires TLS, and this end has no credential: give one with --credential")}

	errLoneClock = errors.New("its credential has expired by this node's clock, and no meta node is there to confirm the time")
)

// verdict is the first byte that a server sends inside TLS. An alert could not tell
// a revoked credential from any other bad one.
type verdict uint8

const (
	admitted verdict = iota
	revoked
	expired
	unknown
)

func (v verdict) Error() string {
	switch v {
	case revoked:
		return "has been revoked"
	case expired:
		return "has expired"
	default:
		return "is from another authority, or in a newer format"
	}
}

// lapses are the verdicts that wire.Barred knows, by their errno.
var lapses = map[verdict]syscall.Errno{revoked: syscall.EKEYREVOKED, expired: syscall.EKEYEXPIRED}

// trust is a network's credential, and what it knows of other people's.
type trust struct {
	path      string                 // Of the credential's file.
	first     *credential.Credential // The one with which this network was opened.
	own       atomic.Pointer[credential.Credential]
	tickets   atomic.Pointer[tickets] // Replaced just after own.
	clock     func() time.Time
	witnesses witnesses

	mu      sync.Mutex
	revoked map[uint64]bool
	open    map[*context.CancelCauseFunc]uint64 // Ends a connection to the holder of this serial.
}

// tickets let a later connection between the same two processes do without their signatures. TLS then gives each
// end the certificates that the other showed before, and those are judged anew. They last for one credential.
type tickets struct {
	key  [32]byte // Of those that this end issues.
	held tls.ClientSessionCache
}

func newTickets() *tickets {
	t := &tickets{held: tls.NewLRUClientSessionCache(maxTickets)}
	rand.Read(t.key[:])
	return t
}

// config leaves checking certificates to us, since a role counts and no host's name.
// Each end still proves that it has its certificate's key. On a large farm a save
// often waits for a new connection, so the key exchange is a cheap one (journal/tls.md).
func (t *trust) config() *tls.Config {
	return &tls.Config{
		MinVersion: tls.VersionTLS13, Certificates: []tls.Certificate{t.own.Load().Certificate},
		ClientAuth: tls.RequireAnyClientCert, InsecureSkipVerify: true,
		CurvePreferences: []tls.CurveID{tls.X25519}, DynamicRecordSizingDisabled: true,
	}
}

// dial makes the calling end of a connection, which end will end if the server's
// credential lapses. The server's verdict is still to be read.
func (t *trust) dial(ctx context.Context, end context.CancelCauseFunc, established net.Conn, role credential.Role) (*conn, error) {
	tickets, config := t.tickets.Load(), t.config()
	config.ClientSessionCache = tickets.held
	if wire.PriorityOf(ctx) != wire.Urgent {
		config.NextProtos = []string{backgroundProtocol}
	}
	// This comes before our own certificate is sent.
	config.VerifyConnection = func(state tls.ConnectionState) error {
		peer, err := t.first.Verify(state.PeerCertificates[0])
		if err == nil && peer.Role != role {
			err = fmt.Errorf("its credential, %q, is not a %s's", peer.Name, role)
		} else if err == nil {
			err = t.admit(ctx, end, peer, t.clock()).about(peer)
		}
		if err != nil {
			return distrust{err}
		}
		if state.DidResume && t.tickets.Load() != tickets { // The ticket stands for a credential that has just been replaced.
			return errClosed
		}
		return nil
	}
	// This comes after admit. So a renewal during the handshake either ends the connection, or is shown on it.
	config.GetClientCertificate = func(*tls.CertificateRequestInfo) (*tls.Certificate, error) { return &t.own.Load().Certificate, nil }
	return handshake(established, func(beneath net.Conn) *tls.Conn { return tls.Client(beneath, config) })
}

// accept makes the serving end of a connection, and tells the caller the verdict.
func (t *trust) accept(ctx context.Context, end context.CancelCauseFunc, established net.Conn, caller *stranger) (*conn, credential.Holder, error) {
	tickets, config := t.tickets.Load(), t.config()
	config.SetSessionTicketKeys([][32]byte{tickets.key})
	config.GetConfigForClient = caller.hello
	c, err := handshake(established, func(beneath net.Conn) *tls.Conn {
		caller.Conn = beneath
		return tls.Server(caller, config)
	})
	caller.finish()
	if err != nil {
		return nil, credential.Holder{}, err
	}
	outcome := unknown
	peer, err := t.first.VerifyChain(c.sealer.tls.ConnectionState().PeerCertificates)
	if err == nil {
		now, known := t.timeFor(peer)
		if !known {
			return nil, credential.Holder{}, distrust{errLoneClock} // With no verdict, the caller tries again.
		}
		outcome = t.admit(ctx, end, peer, now)
		err = outcome.about(peer)
	}
	_, failure := c.socket.Write(c.sealer.seal(nil, []byte{byte(outcome)}))
	if err != nil {
		return nil, credential.Holder{}, distrust{err}
	}
	return c, peer.Holder, failure
}

// timeFor returns the time by which to judge a caller (clock.go). A server needs no second opinion,
// since it takes no verdict for final, and the witnesses' own calls must not wait for one.
func (t *trust) timeFor(peer credential.Grant) (now time.Time, known bool) {
	if now = t.clock(); peer.Role == credential.Server || !peer.HasExpired(now) {
		return now, true
	}
	return t.witnesses.now(t.clock)
}

// about is a verdict on the other end. It does not wrap the verdict, which would
// then pass for one on this end.
func (v verdict) about(peer credential.Grant) error {
	if v == admitted {
		return nil
	}
	return fmt.Errorf("its credential, %q (%s), %s", peer.Name, credential.FormatSerial(peer.Serial), v.Error())
}

// admit judges a peer, and goes on doing so until ctx ends.
func (t *trust) admit(ctx context.Context, end context.CancelCauseFunc, peer credential.Grant, now time.Time) verdict {
	t.mu.Lock()
	defer t.mu.Unlock()
	if t.revoked[peer.Serial] {
		return revoked
	}
	if !peer.Expires.IsZero() {
		if now.After(peer.Expires) {
			return expired
		}
		timer := time.AfterFunc(peer.Expires.Sub(now), func() { end(errClosed) })
		context.AfterFunc(ctx, func() { timer.Stop() })
	}
	t.open[&end] = peer.Serial
	context.AfterFunc(ctx, func() {
		t.mu.Lock()
		defer t.mu.Unlock()
		delete(t.open, &end)
	})
	return admitted
}

// Revoke implements wire.Revoker.
func (n *Network) Revoke(serials []uint64) {
	t := n.trust
	if t == nil {
		return
	}
	t.mu.Lock()
	defer t.mu.Unlock()
	for _, serial := range serials {
		t.revoked[serial] = true
	}
	for end, serial := range t.open {
		if t.revoked[serial] {
			(*end)(errClosed)
		}
	}
}

// complain logs a refusal, if this is a server. A client reports it to its user.
func (s *server) complain(peer string, err error) {
	if _, ok := errors.AsType[distrust](err); ok && s != nil {
		s.warn("no trust between this node and another", "peer", peer, "cause", err)
	}
}

// warn logs at most once in complainEvery.
func (s *server) warn(message string, details ...any) {
	last, now := s.complained.Load(), time.Now()
	if (last == nil || now.Sub(*last) > complainEvery) && s.complained.CompareAndSwap(last, &now) {
		slog.Warn(message, details...)
	}
}

package transport

import (
	"bytes"
	"crypto/tls"
	"errors"
	"io"
	"net"
	"os"
	"strings"
	"syscall"
	"testing"
	"time"

	"github.com/realmfs/realmfs/internal/credential"
	"github.com/realmfs/realmfs/internal/realm"
)

// knock returns a connection that the server has accepted, and that has said nothing.
func knock(t *testing.T, address string, from net.IP) net.Conn {
	conn, err := (&net.Dialer{LocalAddr: &net.TCPAddr{IP: from}}).Dial("tcp", address)
	if err != nil {
		t.Fatal(err)
	}
	t.Cleanup(func() { conn.Close() })
	if err := readGreeting(conn, withTLS); err != nil {
		t.Fatal(err)
	}
	return conn
}

// greetAndShake returns once the server has answered a call.
func greetAndShake(conn net.Conn, as *Network) error {
	if _, err := conn.Write(Greeting(true)); err != nil {
		return err
	}
	secure := tls.Client(conn, as.trust.config())
	if _, err := secure.Write(header{kind: kindRequest, call: 1}.frame(nil)); err != nil {
		return err
	}
	_, err := io.ReadFull(secure, make([]byte, 1+headerSize)) // The verdict, and the reply.
	return err
}

func withDescriptors(t *testing.T, limit uint64, do func()) {
	var old syscall.Rlimit
	if err := syscall.Getrlimit(syscall.RLIMIT_NOFILE, &old); err != nil {
		t.Fatal(err)
	}
	if err := syscall.Setrlimit(syscall.RLIMIT_NOFILE, &syscall.Rlimit{Cur: limit, Max: old.Max}); err != nil {
		t.Fatal(err)
	}
	defer func() { _ = syscall.Setrlimit(syscall.RLIMIT_NOFILE, &old) }()
	do()
}

func TestStrangersPushOutOnlyEachOther(t *testing.T) {
	issue, address := newIssuer(t), freeAddress(t)
	server, render := issue(as(credential.Server)), issue(as(credential.Render))
	const descriptors = 256
	withDescriptors(t, descriptors, func() { serveOn(t, server, address, echo) })
	theirs := net.IPv4(127, 0, 0, 1)
	known, slow := knock(t, address, theirs), knock(t, address, net.IPv4(127, 0, 0, 2))
	if err := greetAndShake(known, render); err != nil {
		t.Fatal(err)
	}
	var crowd []net.Conn
	for range descriptors / 2 {
		crowd = append(crowd, knock(t, address, theirs))
	}
	for i, conn := range crowd[:len(crowd)/2] {
		_ = conn.SetReadDeadline(time.Now().Add(handshakeLimit / 2))
		if _, err := conn.Read([]byte{0}); !errors.Is(err, io.EOF) {
			t.Fatalf("stranger %d of %d still has its connection: %v", i, len(crowd), err)
		}
	}
	_ = known.SetReadDeadline(time.Now().Add(50 * time.Millisecond))
	if _, err := known.Read([]byte{0}); !errors.Is(err, os.ErrDeadlineExceeded) {
		t.Errorf("a known caller at the strangers' address lost its connection: %v", err)
	}
	if err := greetAndShake(slow, render); err != nil {
		t.Errorf("a slow caller at another address: %v", err)
	}
	if err := hello(t.Context(), render, address); err != nil {
		t.Errorf("a new caller at the strangers' address: %v", err)
	}
}

func TestConnectionsLeaveDescriptorsForTheDisk(t *testing.T) {
	address := freeAddress(t)
	const descriptors = 256
	var n *Network
	withDescriptors(t, descriptors, func() { n, _ = listen(t, address, echo) })
	s := n.own.Load()
	most := s.lobby.Size
	for k := range descriptors {
		if s.budget.open(render(uint64(k)), machine(k)) != nil {
			most++
		}
	}
	if most > descriptors*2/3 || most < descriptors/2 {
		t.Errorf("strangers and clients may take %d descriptors of %d", most, descriptors)
	}
}

func TestCallersWithoutTLSLeaveDescriptorsForTheDisk(t *testing.T) {
	address := freeAddress(t)
	const descriptors = 256
	withDescriptors(t, descriptors, func() { listen(t, address, echo) })
	var answered []net.Conn
	for range descriptors {
		conn, err := net.Dial("tcp", address)
		if err != nil {
			t.Fatal(err)
		}
		t.Cleanup(func() { conn.Close() })
		_, err = conn.Write(append(Greeting(false), header{kind: kindRequest, call: 1}.frame(nil)...))
		if _, unread := io.ReadFull(conn, make([]byte, len(Greeting(false))+headerSize)); err == nil && unread == nil {
			answered = append(answered, conn)
		}
	}
	if len(answered) <= descriptors*7/8 {
		t.Errorf("only %d callers were ever answered", len(answered))
	}
	served := 0
	for _, conn := range answered { // Some have had to make room for later ones.
		_, err := conn.Write(header{kind: kindRequest, call: 2}.frame(nil))
		if _, unread := io.ReadFull(conn, make([]byte, headerSize)); err == nil && unread == nil {
			served++
		}
	}
	if served > descriptors*7/8 || served < descriptors*5/6 {
		t.Errorf("callers have %d descriptors of %d", served, descriptors)
	}
}

func TestAHandshakeIsNoLongerThanTheLargestCredentialNeeds(t *testing.T) {
	issue, address := newIssuer(t), freeAddress(t)
	serveOn(t, issue(as(credential.Server)), address, echo)
	grant := as(credential.Render)
	grant.Subtrees, grant.Paths = []realm.Ino{7}, []string{strings.Repeat("a", 32<<10-100)}
	largest := issue(grant)
	if err := greetAndShake(knock(t, address, nil), largest); err != nil {
		t.Fatalf("the largest credential: %v", err)
	}
	chain := &largest.trust.own.Load().Certificate.Certificate
	*chain = append(*chain, bytes.Clone((*chain)[0]))
	if greetAndShake(knock(t, address, nil), largest) == nil {
		t.Error("a server took a handshake of twice that size")
	}
}

func TestOnlyAHandshakeThatComputesHasADesk(t *testing.T) {
	issue, address := newIssuer(t), freeAddress(t)
	server, render := issue(as(credential.Server)), issue(as(credential.Render))
	serveOn(t, server, address, echo)
	desks := server.own.Load().desks
	for range 2 * cap(desks) { // Each stalls in its first record.
		if _, err := knock(t, address, nil).Write(append(Greeting(true), 22, 3)); err != nil {
			t.Fatal(err)
		}
	}
	if err := hello(t.Context(), render, address); err != nil {
		t.Fatal(err)
	}

	newcomer, shaken := knock(t, address, nil), make(chan error, 1)
	for range cap(desks) {
		desks <- struct{}{}
	}
	go func() { shaken <- greetAndShake(newcomer, render) }()
	if err := hello(t.Context(), render, address); err != nil {
		t.Errorf("a known caller, while all desks are taken: %v", err)
	}
	time.Sleep(100 * time.Millisecond)
	if len(shaken) > 0 {
		t.Error("a handshake was computed without a desk")
	}
	for range cap(desks) {
		<-desks
	}
	if err := <-shaken; err != nil {
		t.Error(err)
	}
}

// A caller that is turned out dials again. If each were turned out before it could answer, none would ever get in.
func TestACrowdFromManyAddressesHasTimeToAnswer(t *testing.T) {
	issue, address := newIssuer(t), freeAddress(t)
	server := issue(as(credential.Server))
	withDescriptors(t, 256, func() { serveOn(t, server, address, echo) })
	began := time.Now()
	for i := range 2*server.own.Load().lobby.Size + 1 {
		knock(t, address, net.IPv4(127, 0, 1, byte(1+i)))
	}
	if took := time.Since(began); took < time.Second/2 {
		t.Errorf("a whole lobby was turned out within %v", took)
	}
}

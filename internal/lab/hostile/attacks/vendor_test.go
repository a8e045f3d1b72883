//go:build heavy || knownbugs

// Package attacks has only tests. In them a hostile client attacks real processes,
// for what a simulation cannot show: their memory, their sockets and their queues.
package attacks

import (
	"context"
	"crypto/tls"
	"encoding/binary"
	"fmt"
	"io"
	"math/rand/v2"
	"net"
	"net/http"
	"os"
	"path/filepath"
	"strings"
	"syscall"
	"testing"

	"google.golang.org/protobuf/proto"

	"github.com/realmfs/realmfs/internal/credential"
	"github.com/realmfs/realmfs/internal/lab/labtest"
	"github.com/realmfs/realmfs/internal/local"
	"github.com/realmfs/realmfs/internal/realm"
	"github.com/realmfs/realmfs/internal/wire"
	"github.com/realmfs/realmfs/internal/wire/pb"
	"github.com/realmfs/realmfs/internal/wire/transport"
)

func TestMain(m *testing.M) { labtest.Main(m) }

// vendor has a render credential for one subtree of a real cluster, and speaks the raw protocol.
// Whatever goes wrong in setting up skips the test, since that shows no bug.
type vendor struct {
	*testing.T
	*local.Cluster
	ctx    context.Context
	file   string // Its credential.
	own    *credential.Credential
	router *wire.Router
	top    uint64
	shard  realm.Shard
	window int // If not 0, the receive buffer of the connections that it dials.
}

func (v *vendor) setUp(err error) {
	if err != nil {
		v.Helper()
		v.Skip("setting up: ", err)
	}
}

func newVendor(t *testing.T, cluster *local.Cluster, readOnly bool) *vendor {
	v := &vendor{T: t, Cluster: cluster, ctx: t.Context()}
	v.setUp(os.MkdirAll(v.path(""), 0o777))
	v.top = v.ino("")
	v.shard = realm.Ino(v.top).Shard()
	authority, err := credential.LoadAuthority(v.Authority())
	v.setUp(err)
	holder := credential.Holder{Name: fmt.Sprint("vendor", rand.Uint32()), Role: credential.Render, ReadOnly: readOnly, Subtrees: []realm.Ino{realm.Ino(v.top)}}
	v.file = filepath.Join(v.Dir, "tls", holder.Name+".pem")
	v.own, err = authority.Issue(credential.Grant{Holder: holder, Paths: []string{"/vendor"}}, v.file)
	v.setUp(err)
	network, err := transport.Open(v.file)
	v.setUp(err)
	t.Cleanup(func() { network.Close() })
	v.router, err = wire.Discover(v.ctx, wire.NewNode(network), v.MetaAddresses())
	v.setUp(err)
	_, err = wire.ShardStatus.Ask(v.ctx, v.router, v.shard, &pb.ShardStatusRequest{Header: &pb.Header{Shard: uint32(v.shard)}}) // Finds the leader.
	v.setUp(err)
	return v
}

// path is in the subtree, through an honest mount.
func (v *vendor) path(name string) string { return filepath.Join(v.MountPath(0), "vendor", name) }

func (v *vendor) ino(name string) uint64 {
	info, err := os.Lstat(v.path(name))
	v.setUp(err)
	return info.Sys().(*syscall.Stat_t).Ino
}

// dial opens a connection of its own, from the given address.
func (v *vendor) dial(from, address string) (*tls.Conn, error) {
	dialer := &net.Dialer{LocalAddr: &net.TCPAddr{IP: net.ParseIP(from)}}
	if v.window != 0 {
		dialer.Control = func(_, _ string, c syscall.RawConn) error {
			return c.Control(func(fd uintptr) { syscall.SetsockoptInt(int(fd), syscall.SOL_SOCKET, syscall.SO_RCVBUF, v.window) })
		}
	}
	socket, err := dialer.Dial("tcp", address)
	if err != nil {
		return nil, err
	}
	v.Cleanup(func() { socket.Close() })
	greeting := transport.Greeting(true)
	socket.Write(greeting)
	io.ReadFull(socket, greeting)
	c := tls.Client(socket, &tls.Config{Certificates: []tls.Certificate{v.own.Certificate}, InsecureSkipVerify: true, CurvePreferences: []tls.CurveID{tls.X25519}})
	_, err = io.ReadFull(c, make([]byte, 1)) // The verdict.
	return c, err
}

// frameHeader begins a request in the control lane.
func frameHeader(method uint16, message, bulk int) []byte {
	h := make([]byte, 28)
	binary.BigEndian.PutUint16(h[2:], method)
	binary.BigEndian.PutUint64(h[4:], rand.Uint64())
	binary.BigEndian.PutUint32(h[20:], uint32(message))
	binary.BigEndian.PutUint32(h[24:], uint32(bulk))
	return h
}

func encoded(message proto.Message) []byte {
	data, _ := proto.Marshal(message)
	return data
}

func (v *vendor) nodeAt(address string) (found local.Node) {
	for _, node := range v.Nodes(local.Meta, local.Store) {
		if v.Address(node) == address {
			return node
		}
	}
	v.Skip("no node has the address ", address)
	return found
}

// liveMiB is a node's heap just after a collection, so garbage does not count.
func (v *vendor) liveMiB(node local.Node) (mib int) {
	reply, err := (&http.Client{Transport: &http.Transport{}}).Get("http://" + v.HTTPAddress(node) + "/debug/pprof/heap?gc=1&debug=1")
	v.setUp(err)
	defer reply.Body.Close()
	text, _ := io.ReadAll(reply.Body)
	_, rest, _ := strings.Cut(string(text), "# HeapAlloc = ")
	_, err = fmt.Sscan(rest, &mib)
	v.setUp(err)
	return mib >> 20
}

// peakMiB is the most that a node has had resident.
func (v *vendor) peakMiB(node local.Node) (mib int) {
	pid, _ := v.Process(node)
	status, _ := os.ReadFile(fmt.Sprintf("/proc/%d/status", pid))
	_, rest, _ := strings.Cut(string(status), "VmHWM:")
	fmt.Sscan(rest, &mib)
	return mib >> 10
}

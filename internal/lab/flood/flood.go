// Package flood is a hostile client for the benchmark. With one valid credential it asks
// the servers of a test cluster for as much as it can, in one of several ways, and ignores
// every refusal. It stores nothing, and leaves behind whatever it has made.
package flood

import (
	"bytes"
	"context"
	"crypto/tls"
	"encoding/binary"
	"errors"
	"fmt"
	"io"
	"math"
	"math/rand/v2"
	"net"
	"slices"
	"sync"
	"sync/atomic"
	"syscall"

	"github.com/realmfs/realmfs/internal/credential"
	"github.com/realmfs/realmfs/internal/realm"
	"github.com/realmfs/realmfs/internal/wire"
	"github.com/realmfs/realmfs/internal/wire/pb"
	"github.com/realmfs/realmfs/internal/wire/transport"
)

// A way is one kind of misbehaviour. Each of so many goroutines repeats it.
type way struct {
	name       string
	goroutines int
	repeat     func(*flood, context.Context, *session) error
}

var ways = []way{
	{"headers", 900, (*flood).promiseBytes},
	{"lists", 16, (*flood).sendLongLists},
	{"commits", 32, (*flood).commitFiles},
	{"timeline", 32, (*flood).loadTimeline},
	{"writes", 128, (*flood).stageObjects},
	{"reads", 128, (*flood).readObjects},
	{"lookups", 128, (*flood).lookUp},
	{"waits", 4096, (*flood).askAhead},
	{"connections", 4, (*flood).reconnect},
}

// Everything names all the ways at once.
const Everything = "everything"

// ClientName is what a flood's sessions are called.
const ClientName = "flood"

// Ways lists the names that Run takes.
func Ways() (names []string) {
	for _, w := range ways {
		names = append(names, w.name)
	}
	return append(names, Everything)
}

// Config says whom to flood, and how.
type Config struct {
	Metas      []string
	Credential string // Its file.
	Way        string
	// Snapshots are taken of the first directory, and names are made in the second.
	Snapshotted, Filled uint64
}

type flood struct {
	Config
	own     *credential.Credential
	router  *wire.Router
	stores  []string
	servers []string
	numbers atomic.Uint64 // Of commits, tickets, versions and names.

	object    []byte
	checksums []uint32
	lists     [][]byte // Encoded requests for Finished.
	network   *transport.Network
}

type session = pb.OpenSessionReply

// sessions is how many the goroutines share. Each that commits has one to itself.
const sessions = 64

// Run floods until the context ends. It calls started once all is set up.
func Run(ctx context.Context, config Config, started func()) error {
	if !slices.Contains(Ways(), config.Way) {
		return fmt.Errorf("there is no way %q; these exist: %v", config.Way, Ways())
	}
	network, err := transport.Open(config.Credential)
	if err != nil {
		return err
	}
	defer network.Close()
	f := &flood{Config: config, network: network, object: make([]byte, realm.ObjectSize)}
	opened, err := f.prepare(ctx)
	if err != nil {
		return err
	}
	var running sync.WaitGroup
	defer running.Wait()
	next := 0
	for _, w := range ways {
		for i := 0; i < w.goroutines && (w.name == config.Way || config.Way == Everything); i++ {
			s := opened[next%sessions]
			next++
			running.Go(func() {
				for ctx.Err() == nil {
					if wire.Barred(w.repeat(f, ctx, s)) {
						<-ctx.Done()
					}
				}
			})
		}
	}
	for started(); wire.Sleep(ctx, 5*wire.HeartbeatEvery) == nil; {
		for _, s := range opened {
			_, _ = wire.Heartbeat.Ask(ctx, f.router, realm.Timeline, &pb.HeartbeatRequest{Session: s.Session, Pass: s.Pass})
		}
	}
	return nil
}

func (f *flood) prepare(ctx context.Context) (opened []*session, err error) {
	if f.own, err = credential.Load(f.Credential); err != nil {
		return nil, err
	}
	if f.router, err = wire.Discover(ctx, wire.NewNode(f.network), f.Metas); err != nil {
		return nil, err
	}
	status, err := wire.TimelineStatus.Ask(ctx, f.router, realm.Timeline, &pb.Empty{})
	if err != nil {
		return nil, err
	}
	for _, store := range status.Map.Stores {
		f.stores = append(f.stores, store.Address)
	}
	f.servers = slices.Concat(f.Metas, f.stores)
	_, _ = rand.NewChaCha8([32]byte{}).Read(f.object) // It never fails.
	f.checksums = wire.Checksums(f.object)
	emptyMark := []byte{2<<3 | 2, 0}
	f.lists = [][]byte{bytes.Repeat(emptyMark, wire.MaxMessage/2), bytes.Repeat(emptyMark, 1<<16)}
	for len(opened) < sessions && err == nil {
		var s *session
		s, err = f.open(ctx)
		opened = append(opened, s)
	}
	return opened, err
}

func (f *flood) open(ctx context.Context) (*session, error) {
	return wire.OpenSession.Ask(ctx, f.router, realm.Timeline, &pb.OpenSessionRequest{Client: ClientName, Nonce: rand.Uint64() | 1, Program: wire.ThisProgram()})
}

func anyOf[T any](choices []T) T { return choices[rand.IntN(len(choices))] }

// dial makes a connection by hand, and returns once the server has given its verdict.
func (f *flood) dial(ctx context.Context, address string) (_ net.Conn, hangUp func(), err error) {
	socket, err := new(net.Dialer).DialContext(ctx, "tcp", address)
	if err != nil {
		return nil, func() {}, err
	}
	stop := context.AfterFunc(ctx, func() { socket.Close() })
	hangUp = func() { stop(); socket.Close() }
	greeting := transport.Greeting(true)
	_, writeErr := socket.Write(greeting)
	_, readErr := io.ReadFull(socket, greeting)
	secured := tls.Client(socket, &tls.Config{Certificates: []tls.Certificate{f.own.Certificate}, InsecureSkipVerify: true})
	var verdict [1]byte
	if _, err = io.ReadFull(secured, verdict[:]); verdict[0] != 0 {
		err = syscall.EKEYREVOKED
	}
	return secured, hangUp, errors.Join(writeErr, readErr, err)
}

// promiseBytes sends the header of a request, and then nothing.
func (f *flood) promiseBytes(ctx context.Context, _ *session) error {
	conn, hangUp, err := f.dial(ctx, anyOf(f.servers))
	defer hangUp()
	if err != nil {
		return err
	}
	header := make([]byte, 28)
	header[1] = byte(anyOf([]wire.Lane{wire.Control, wire.Control, wire.Control, wire.Bulk}))
	// The small ones fill the gaps that the large ones leave.
	binary.BigEndian.PutUint32(header[20:], wire.MaxMessage>>max(rand.IntN(60)-48, 0))
	if _, err = conn.Write(header); err == nil {
		_, err = io.Copy(io.Discard, conn)
	}
	return err
}

func (f *flood) reconnect(ctx context.Context, _ *session) error {
	_, hangUp, err := f.dial(ctx, anyOf(f.servers))
	hangUp()
	return err
}

// sendLongLists sends lists of empty elements, as long as fits in a request or as is allowed.
func (f *flood) sendLongLists(ctx context.Context, _ *session) error {
	_, err := f.network.Call(ctx, anyOf(f.Metas), wire.Request{Method: wire.Finished.ID, Message: anyOf(f.lists)})
	return err
}

func (f *flood) commit(ctx context.Context, s *session, steps ...*pb.Step) error {
	shard := realm.Ino(f.Filled).Shard()
	header := &pb.Header{Shard: uint32(shard), Session: s.Session, Pass: s.Pass}
	_, err := wire.Commit.Ask(ctx, f.router, shard, &pb.CommitRequest{Header: header, Number: f.numbers.Add(1), Steps: steps})
	return err
}

// makeAndRemove returns two steps that leave no name behind.
func (f *flood) makeAndRemove(kind uint32) []*pb.Step {
	place := &pb.Place{Dir: f.Filled, Name: fmt.Append(nil, f.Way, f.numbers.Add(1))}
	return []*pb.Step{
		{Op: &pb.Step_Make{Make: &pb.Make{Place: place, Mode: kind | 0o755}}},
		{Op: &pb.Step_Remove{Remove: &pb.Remove{Place: place, Dir: kind == syscall.S_IFDIR}}},
	}
}

// commitFiles sends the longest commits that are allowed.
func (f *flood) commitFiles(ctx context.Context, s *session) error {
	var steps []*pb.Step
	for len(steps) < wire.MaxSteps {
		steps = append(steps, f.makeAndRemove(syscall.S_IFREG)...)
	}
	return f.commit(ctx, s, steps...)
}

// loadTimeline does the things that every shard has to apply.
func (f *flood) loadTimeline(ctx context.Context, s *session) error {
	number, steps := f.numbers.Add(1), f.makeAndRemove(syscall.S_IFDIR)
	_, snapshotErr := wire.CreateSnapshot.Ask(ctx, f.router, realm.Timeline, &pb.CreateSnapshotRequest{
		Ticket:   &pb.Ticket{Session: s.Session, Pass: s.Pass, Number: number, Oldest: number},
		Snapshot: &pb.Snapshot{Dir: f.Snapshotted, Name: fmt.Append(nil, f.Way, number)},
	})
	_, openErr := f.open(ctx)
	return errors.Join(snapshotErr, openErr, f.commit(ctx, s, steps[0]), f.commit(ctx, s, steps[1]))
}

// stage writes a whole object that is never committed, and returns its name.
func (f *flood) stage(ctx context.Context, s *session, store string) (*pb.Version, error) {
	version := &pb.Version{Group: 1, Shard: 1, Session: s.Session, Number: f.numbers.Add(1), Permit: s.Pass}
	request := &pb.WriteRequest{
		Version: version, Length: realm.ObjectSize, Extents: []*pb.WriteRequest_Extent{{Length: realm.ObjectSize}}, Checksums: f.checksums,
	}
	reply, _, err := wire.Write.CallBulk(ctx, f.router.Node, store, request, [][]byte{f.object})
	version.DigestHigh, version.DigestLow = reply.GetDigestHigh(), reply.GetDigestLow()
	return version, err
}

func (f *flood) stageObjects(ctx context.Context, s *session) error {
	_, err := f.stage(ctx, s, anyOf(f.stores))
	return err
}

// readObjects reads an object of its own again and again.
func (f *flood) readObjects(ctx context.Context, s *session) error {
	store := anyOf(f.stores)
	version, err := f.stage(ctx, s, store)
	for err == nil {
		_, _, err = wire.Read.CallBulk(ctx, f.router.Node, store, &pb.ReadRequest{Version: version, Length: realm.ObjectSize}, nil)
	}
	return err
}

// askAhead has a shard wait for a position that the timeline will never reach.
func (f *flood) askAhead(ctx context.Context, _ *session) error {
	shard := 1 + rand.Uint32N(f.router.Cluster().Shards)
	request := &pb.StatRequest{Header: &pb.Header{Shard: shard, Position: math.MaxInt64}}
	_, err := wire.Stat.Call(ctx, f.router.Node, f.router.Leader(realm.Shard(shard)), request)
	return err
}

func (f *flood) lookUp(ctx context.Context, _ *session) error {
	shard := realm.Ino(f.Filled).Shard()
	request := &pb.LookupRequest{Header: &pb.Header{Shard: uint32(shard)}, Place: &pb.Place{Dir: f.Filled, Name: []byte("absent")}}
	_, err := wire.Lookup.Ask(ctx, f.router, shard, request)
	return err
}

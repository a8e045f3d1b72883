// Package sim runs a whole cluster of the real code in one process, on the clock
// of a testing/synctest bubble, a simnet network and simdisk disks. Any test can
// use it:
//
//	synctest.Test(t, func(t *testing.T) {
//		cluster := sim.Start(t, sim.Options{})
//		fs := cluster.Connect("render").FS()
//		cluster.Stores[0].CutPower(1)
//		...
//	})
//
// Its own tests are the model test and the seeded simulation. Command seeds runs
// them so that a seed repeats exactly.
package sim

import (
	"cmp"
	"context"
	"errors"
	"fmt"
	"hash/crc32"
	"io"
	"log/slog"
	"math/rand/v2"
	"slices"
	"strings"
	"sync"
	"sync/atomic"
	"syscall"
	"testing"
	"time"

	"github.com/realmfs/realmfs/client"
	"github.com/realmfs/realmfs/internal/admin"
	"github.com/realmfs/realmfs/internal/credential"
	"github.com/realmfs/realmfs/internal/lab/sim/simdisk"
	"github.com/realmfs/realmfs/internal/lab/sim/simnet"
	"github.com/realmfs/realmfs/internal/meta"
	"github.com/realmfs/realmfs/internal/meta/replica"
	"github.com/realmfs/realmfs/internal/placement"
	"github.com/realmfs/realmfs/internal/store"
	"github.com/realmfs/realmfs/internal/wire"
)

// DiskCapacity is the size of a new disk.
const DiskCapacity = 64 << 30

// Options shape a cluster. The zero value gives 3 metas, 3 shards and 4 stores.
type Options struct {
	Seed                  uint64
	Metas, Shards, Stores int
	// Seats and ReplaceAfter are passed to each meta. The last Joiners of them are
	// no founders, and join as spares.
	Seats, Joiners int
	// DefaultSeats leaves the crews' size to the metas. Otherwise over five founders are told to form
	// crews of three, unless Seats is set, so that few nodes make several crews.
	DefaultSeats bool
	ReplaceAfter time.Duration
	// OutAfter is passed to each meta. It is a minute by default, as in a cluster of 'realmfs up'.
	OutAfter time.Duration
	// GradualFrom is passed to each meta.
	GradualFrom int
	// Place gives store k its failure domain and capacity. By default each is a domain,
	// and has its whole disk.
	Place func(k int) (domain string, capacity int64)
	// CodeAfter, if set, enables erasure coding for data of that age.
	CodeAfter time.Duration
	// IndexHome is passed to each store.
	IndexHome string
	// CacheBytes and DirtyBytes are passed to each client.
	CacheBytes, DirtyBytes int64
	// Configure, if set, may change each client's configuration.
	Configure func(*client.Config)
	// HandOverLimit is passed to each meta, for Server.Stop.
	HandOverLimit time.Duration
	// KeepLogBytes is passed to each meta. With little, a short absence needs a state transfer.
	KeepLogBytes uint64
	// Clients, if it has a role, is the credential of each client, under the node's
	// name. Otherwise clients are trusted, as they are without TLS.
	Clients credential.Holder
	// Log receives the logs of all nodes. Nil discards them.
	Log io.Writer
	// Syncing runs in the middle of each sync of a server's disk. It must not
	// sleep except under command seeds: pebble may hold a mutex, and while anyone
	// waits for a mutex an ordinary bubble's clock stands still.
	Syncing func(*Server)
	// Reading, likewise, runs before each read.
	Reading func()
}

// Cluster is a running cluster. Nodes are called meta0, store0 and so on, and a
// server's name is also its address.
type Cluster struct {
	Net           *simnet.Net
	Metas, Stores []*Server
	// Router belongs to the node "operator", for calls that no client makes.
	Router *wire.Router

	t       testing.TB
	options Options
	running sync.WaitGroup

	mu      sync.Mutex
	random  *rand.Rand
	clients []*client.Client
}

// Start starts a cluster, waits until it is healthy, and stops it when the test
// ends. The network is perfect, and a message takes 100 µs.
func Start(t testing.TB, options Options) *Cluster {
	t.Helper()
	c := &Cluster{Net: simnet.New(options.Seed), t: t, options: options, random: rand.New(rand.NewPCG(options.Seed, 1))}
	c.Net.SetConditions(simnet.Conditions{Delay: 100 * time.Microsecond})
	for i := range cmp.Or(options.Metas, 3) {
		c.Metas = append(c.Metas, &Server{Name: fmt.Sprint("meta", i), cluster: c, run: c.runMeta, disk: simdisk.New(DiskCapacity)})
	}
	for i := range cmp.Or(options.Stores, 4) {
		c.Stores = append(c.Stores, &Server{Name: fmt.Sprint("store", i), cluster: c, run: c.runStore, disk: simdisk.New(DiskCapacity)})
	}
	c.requestFounding()
	t.Cleanup(c.stop)
	for _, server := range c.Servers() {
		server.Start()
	}

	ctx, cancel := context.WithTimeout(t.Context(), time.Minute)
	defer cancel()
	var err error
	if c.Router, err = wire.Discover(ctx, wire.NewNode(c.Net.Node("operator")), Names(c.Metas)); err == nil {
		err = Await(ctx, c.Healthy)
	}
	if err == nil && options.CodeAfter > 0 {
		err = c.EnableCoding(ctx, options.CodeAfter)
	}
	if err != nil {
		t.Fatal("the cluster did not start:", err)
	}
	return c
}

// EnableCoding returns once the sets have been formed.
func (c *Cluster) EnableCoding(ctx context.Context, after time.Duration) error {
	if _, err := admin.EnableErasure(ctx, c.Net.Node("operator"), Names(c.Metas), after); err != nil {
		return err
	}
	return Await(ctx, c.Healthy)
}

func (c *Cluster) requestFounding() {
	if err := replica.RequestFounding(c.Metas[0].Disk(), "/data"); err != nil {
		c.t.Fatal(err)
	}
}

func (c *Cluster) seats(founders int) int {
	if founders > 5 && !c.options.DefaultSeats {
		return cmp.Or(c.options.Seats, 3)
	}
	return c.options.Seats
}

func (c *Cluster) runMeta(ctx context.Context, name string, network wire.Network, disk *simdisk.Disk) error {
	founders := Names(c.Metas[:len(c.Metas)-c.options.Joiners])
	for {
		err := meta.Run(ctx, meta.Config{
			Network: network, FS: disk, Dir: "/data", Listen: name, Advertise: name, Log: c.logger(name),
			Metas: founders, Join: !slices.Contains(founders, name), Shards: cmp.Or(c.options.Shards, 3), Seats: c.seats(len(founders)),
			ReplaceAfter: c.options.ReplaceAfter, KeepLogBytes: c.options.KeepLogBytes, HandOverLimit: c.options.HandOverLimit,
			OutAfter: cmp.Or(c.options.OutAfter, placement.MinOutAfter), GradualFrom: c.options.GradualFrom,
		})
		// One that is removed comes back as a spare.
		if !errors.Is(err, meta.ErrRemoved) {
			return err
		}
	}
}

func (c *Cluster) runStore(ctx context.Context, name string, network wire.Network, disk *simdisk.Disk) error {
	config := store.Config{
		Network: network, FS: disk, Dir: "/data", Listen: name + ":7200", Advertise: name + ":7200",
		Domain: name, Metas: Names(c.Metas), Log: c.logger(name), IndexHome: c.options.IndexHome,
	}
	if c.options.Place != nil {
		config.Domain, config.Capacity = c.options.Place(slices.Index(Names(c.Stores), name))
	}
	for {
		// One that is removed does as it is told, and comes back as a new store.
		if err := store.Run(ctx, config); errors.Is(err, syscall.EIDRM) {
			if err := disk.Rename("/data", fmt.Sprint("/removed", time.Now().UnixNano())); err != nil {
				return err
			}
		} else if !errors.Is(err, store.ErrRemoved) {
			return err
		}
	}
}

func (c *Cluster) logger(node string) *slog.Logger {
	if c.options.Log == nil {
		return slog.New(slog.DiscardHandler)
	}
	return slog.New(slog.NewTextHandler(c.options.Log, nil)).With("node", node)
}

// Servers returns the metas and the stores.
func (c *Cluster) Servers() []*Server { return append(append([]*Server{}, c.Metas...), c.Stores...) }

// Names returns the servers' names.
func Names(servers []*Server) (names []string) {
	for _, server := range servers {
		names = append(names, server.Name)
	}
	return names
}

// Connect is Dial that fails the test after a minute.
func (c *Cluster) Connect(node string) *client.Client {
	c.t.Helper()
	ctx, cancel := context.WithTimeout(c.t.Context(), time.Minute)
	defer cancel()
	connected, err := c.Dial(ctx, node)
	if err != nil {
		c.t.Fatal(err)
	}
	return connected
}

// Dial starts a client on the named node. Net can pause it or cut it off.
func (c *Cluster) Dial(ctx context.Context, node string) (*client.Client, error) {
	if holder := c.options.Clients; holder.Role != 0 {
		holder.Name, holder.Serial = node, uint64(crc32.ChecksumIEEE([]byte(node)))
		c.Net.SetHolder(node, holder)
	}
	config := client.Config{
		Metas: Names(c.Metas), Network: c.Net.Node(node), Name: node, Log: c.logger(node),
		CacheBytes: c.options.CacheBytes, DirtyBytes: c.options.DirtyBytes, ReadLeases: true,
	}
	if c.options.Configure != nil {
		c.options.Configure(&config)
	}
	connected, err := client.Connect(ctx, config)
	if err == nil {
		c.mu.Lock()
		defer c.mu.Unlock()
		c.clients = append(c.clients, connected)
	}
	return connected, err
}

// Crash kills a node's client, which gets to say nothing more.
func (c *Cluster) Crash(node string, victim *client.Client) {
	c.Net.Kill(node, simnet.Refusing)
	abandon(victim)
}

func abandon(victim *client.Client) {
	ended, cancel := context.WithCancel(context.Background())
	cancel()
	_ = victim.Close(ended) // It can only say that it did not flush.
}

func (c *Cluster) stop() {
	for _, connected := range c.clients {
		abandon(connected)
	}
	for _, server := range c.Servers() {
		server.Kill()
	}
	c.running.Wait()
	c.Net.Close()
}

// Server is a meta node or a store, with its disk.
type Server struct {
	Name string

	cluster *Cluster
	run     func(context.Context, string, wire.Network, *simdisk.Disk) error

	rotten atomic.Bool

	// Guarded by Cluster.mu.
	disk    *simdisk.Disk
	stop    context.CancelFunc // Nil unless it is running.
	stopped chan struct{}      // Closed when its latest process has ended.
}

// Start starts the server unless it is running. The test fails if it then stops by
// itself, except after Corrupt: then it is started again, as a service manager would.
func (s *Server) Start() {
	c := s.cluster
	c.mu.Lock()
	defer c.mu.Unlock()
	if s.stop != nil {
		return
	}
	ctx, stop := context.WithCancel(context.Background())
	network, disk := c.Net.Node(s.Name), s.disk
	disk.Reading = c.options.Reading
	s.stop, disk.Syncing = stop, func() {
		if c.options.Syncing != nil && ctx.Err() == nil {
			c.options.Syncing(s)
		}
	}
	stopped := make(chan struct{})
	s.stopped = stopped
	c.running.Go(func() {
		defer close(stopped)
		err := s.run(ctx, s.Name, network, disk)
		for ctx.Err() == nil && s.rotten.Load() && wire.Sleep(ctx, time.Second) == nil {
			c.logger(s.Name).Warn("starting again", "error", err)
			err = s.run(ctx, s.Name, network, disk)
		}
		if ctx.Err() == nil {
			c.t.Errorf("%s stopped by itself: %v", s.Name, err)
		}
	})
}

// Stop asks the process to end, and waits for that. A meta hands its groups over first.
func (s *Server) Stop() {
	s.cluster.mu.Lock()
	stop, stopped := s.stop, s.stopped
	s.cluster.mu.Unlock()
	if stop != nil {
		stop()
		<-stopped
		s.Kill()
	}
}

// Kill kills the process. Its unsynced writes survive, and are still unsynced.
func (s *Server) Kill() {
	s.cluster.mu.Lock()
	defer s.cluster.mu.Unlock()
	s.halt(simnet.Refusing)
}

// CutPower stops the machine, which loses each unsynced write with the given chance.
func (s *Server) CutPower(loss float64) {
	s.cluster.mu.Lock()
	defer s.cluster.mu.Unlock()
	s.halt(simnet.Silent)
	s.disk.LosePower(s.cluster.random, loss)
}

// halt leaves the old process to wind down, cut off, on a disk that nobody will
// read again. The network goes first, so that the copy has all that was promised.
func (s *Server) halt(death simnet.Death) {
	s.cluster.Net.Kill(s.Name, death)
	if s.stop != nil {
		s.disk = s.disk.Copy()
		s.stop()
		s.stop = nil
	}
}

// Disk returns the disk that the server runs on, or will start on. Its Copy is a backup.
func (s *Server) Disk() *simdisk.Disk {
	s.cluster.mu.Lock()
	defer s.cluster.mu.Unlock()
	return s.disk
}

// Corrupt flips a bit in some file whose path contains a text, and returns the path.
// It spares the tables of a meta's state: reading rot there is meant to end the
// process with a panic, and here that would be the test's process.
func (s *Server) Corrupt(within string) string {
	s.cluster.mu.Lock()
	defer s.cluster.mu.Unlock()
	s.rotten.Store(true)
	return s.disk.Corrupt(s.cluster.random, func(path string) bool {
		return strings.Contains(path, within) && (!strings.Contains(path, "/raft/state/") || !strings.HasSuffix(path, ".sst"))
	})
}

// SwapDisk kills the server and gives it another disk: a new one, or a backup.
func (s *Server) SwapDisk(disk *simdisk.Disk) {
	s.cluster.mu.Lock()
	defer s.cluster.mu.Unlock()
	s.halt(simnet.Refusing)
	s.disk = disk
}

// Package replica hosts a meta node's Raft groups: their log, their state, and
// the traffic between members. What a command means is a Machine's business.
//
// One goroutine, the loop, owns every group's Raft node and never waits for the
// disk or the network. A writer syncs the log of all groups at once, and each
// group applies its commands in a goroutine of its own.
//
// Invariants:
//   - A vote or an acknowledgement leaves only when what it promises is synced.
//   - The state holds committed commands only, with the id of the last one. It
//     has no write-ahead log, so a crash takes it back to its last flush, and
//     the Raft log is truncated only below that.
//   - No member trusts the disk that it starts on (R15): see recovery.go. Nobody
//     counts what an earlier run of a member promised: see link.go.
//
// A command for which Propose has returned survives any crashes, and the loss
// or rollback of one member's disk at a time.
package replica

import (
	"context"
	"errors"
	"fmt"
	"log/slog"
	"math/rand/v2"
	"slices"
	"sync"
	"sync/atomic"
	"time"

	"github.com/cockroachdb/pebble/v2"
	"github.com/cockroachdb/pebble/v2/vfs"

	"github.com/realmfs/realmfs/internal/realm"
	"github.com/realmfs/realmfs/internal/wire"
	"github.com/realmfs/realmfs/internal/wire/pb"
)

// Served by every meta node.
var (
	// Status tells each group's role, leader and progress, and what it awaits.
	Status = wire.Method[pb.Empty, pb.MetaStatus]{ID: 10}
	// ForceRecovery is the operator's way out of a wait. It may lose data.
	ForceRecovery = wire.Method[pb.ForceRecoveryRequest, pb.ForceRecoveryReply]{ID: 11}

	sendBatch = wire.Method[pb.RaftBatch, pb.Empty]{ID: 12}
	sendPoll  = wire.Method[pb.PollRequest, pb.PollReply]{ID: 13}
	sendChunk = wire.Method[pb.StateChunk, pb.Empty]{ID: 14, Lane: wire.Bulk}
)

// Machine is what a group replicates.
type Machine interface {
	// Load (re)builds memory from the state: at start and after a state transfer.
	Load(state pebble.Reader) error
	// Apply runs one committed command on an indexed batch, which several commands
	// share, and returns what Propose returns. It is deterministic, all its keys
	// start with the group's Prefix, and it panics on a disk error.
	Apply(state *pebble.Batch, index uint64, command []byte) any
}

// Config describes one member. All members give the same Members, in the same
// order, and as many Machines.
type Config struct {
	Node     *wire.Node
	FS       vfs.FS
	Dir      string
	Self     string
	Members  []string
	Machines []Machine // By group.
	Log      *slog.Logger
	// KeepLogBytes is how much applied log a group keeps for members that lag,
	// to spare them a state transfer. The default is 4 MiB.
	KeepLogBytes uint64

	tableBytes uint64 // In place of maxTableBytes, so that a test can fill several.
}

const maxMembers = 7

func (c *Config) check() error {
	n := len(c.Members)
	switch {
	case n%2 == 0 || n > maxMembers:
		return fmt.Errorf("a cluster needs 1, 3, 5 or 7 meta nodes, not %d", n)
	case len(slices.Compact(slices.Sorted(slices.Values(c.Members)))) != n:
		return fmt.Errorf("the list of meta nodes %v names one twice", c.Members)
	case !slices.Contains(c.Members, c.Self):
		return fmt.Errorf("this node's address, %s, is not among the meta nodes %v", c.Self, c.Members)
	case len(c.Machines) == 0 || len(c.Machines) > realm.MaxShards+1:
		return fmt.Errorf("a cluster needs 1 to %d Raft groups, not %d", realm.MaxShards+1, len(c.Machines))
	}
	return nil
}

// member is a place in the member list.
type member uint32

func (m member) raftID() uint64 { return uint64(m) + 1 }
func (m member) bit() uint64    { return 1 << m }
func memberOf(id uint64) member { return member(id - 1) }

// Host is one member's replicas of all groups.
type Host struct {
	config Config
	log    *slog.Logger
	self   member
	run    uint64 // Names this start of the member.
	disk   *disk
	groups []*Group

	life      context.Context // Ends when the host stops, with the reason.
	stop      context.CancelCauseFunc
	announced sync.Once
	workers   sync.WaitGroup
	events    chan func()   // Work for the loop.
	joined    chan struct{} // Closed once the cluster's id is known.
	sending   chan struct{} // A slot for each outgoing state transfer.
	// trusted is the set of members that an operator has told it to make do with.
	trusted atomic.Uint64

	// The rest belongs to the loop.
	links       []*link // To the other members.
	writer      logWriter
	touched     []*Group // May have work that settle has yet to see.
	ticks       uint64
	started     bool     // A poll has succeeded, so the groups have Raft nodes.
	awaits      string   // Why the last poll did not.
	nextWarning uint64   // The tick before which that is not logged again.
	askers      []uint64 // By member, the run that polled last.
	polls       uint64   // How often askers has changed.
	challenge   uint64
	gapTimer    bool // A call of skipGaps is on its way.
	flushing    bool
}

var errStopped = errors.New("the meta node is stopping")

// Open opens and locks the disk, loads the machines and registers the handlers.
// Damaged data is set aside, and the member starts as an empty one.
func Open(config Config) (*Host, error) {
	if err := config.check(); err != nil {
		return nil, err
	}
	if config.Log == nil {
		config.Log = slog.Default()
	}
	if config.KeepLogBytes == 0 {
		config.KeepLogBytes = 4 << 20
	}
	lock, err := lockDir(config.FS, config.Dir)
	if err != nil {
		return nil, err
	}
	h, err := open(config)
	if errors.Is(err, errDamaged) {
		if err = setAside(config, err); err == nil {
			h, err = open(config)
		}
	}
	if err != nil {
		return nil, errors.Join(fmt.Errorf("opening %s: %w", config.Dir, err), lock.Close())
	}
	h.disk.lock = lock
	if id := h.identity().Cluster; id != 0 {
		h.announce(id)
	}
	Status.Handle(config.Node, h.status)
	ForceRecovery.Handle(config.Node, h.forceRecovery)
	sendBatch.Handle(config.Node, h.receiveBatch)
	sendPoll.Handle(config.Node, h.answerPoll)
	sendChunk.Handle(config.Node, h.receiveChunk)
	return h, nil
}

func open(config Config) (*Host, error) {
	h := &Host{
		config:    config,
		log:       config.Log,
		self:      member(slices.Index(config.Members, config.Self)),
		run:       nonce(),
		events:    make(chan func(), maxEvents),
		joined:    make(chan struct{}),
		sending:   make(chan struct{}, maxTransfers),
		awaits:    "a first answer from the other meta nodes",
		askers:    make([]uint64, len(config.Members)),
		challenge: nonce(),
	}
	h.life, h.stop = context.WithCancelCause(context.Background())
	for m, address := range config.Members {
		if member(m) != h.self {
			h.links = append(h.links, &link{peer: member(m), address: address})
		}
	}
	var err error
	if h.disk, err = openDisk(config, h.self, h.stop); err != nil {
		return nil, err
	}
	h.writer = newLogWriter(h.disk.log)
	if err := h.loadGroups(); err != nil {
		_ = h.disk.close() // The first error tells more.
		return nil, err
	}
	return h, nil
}

func (h *Host) loadGroups() (err error) {
	defer func() {
		// A machine may meet damage with a panic, or with an error of its own.
		if cause := context.Cause(h.life); errors.Is(cause, errDamaged) {
			_, err = recover(), cause
		}
	}()
	for id, machine := range h.config.Machines {
		g, err := loadGroup(h, realm.Shard(id), machine)
		if err != nil {
			return fmt.Errorf("group %d: %w", id, err)
		}
		h.groups = append(h.groups, g)
	}
	return nil
}

// Run takes part in the groups until the context ends, when it returns nil, or
// until the member fails. After a failure the process must stop.
func (h *Host) Run(ctx context.Context) error {
	defer context.AfterFunc(ctx, func() { h.stop(errStopped) })()
	h.workers.Go(h.writeLog)
	h.workers.Go(h.recoverGroups)
	for _, g := range h.groups {
		h.workers.Go(g.applyCommitted)
	}
	h.loop()
	for _, g := range h.groups {
		g.stepDown()
		g.leader.Store(0)
	}
	h.workers.Wait()
	if err := context.Cause(h.life); !errors.Is(err, errStopped) {
		return err
	}
	return nil
}

// Close releases the disk. Run must have returned, and no View may follow.
func (h *Host) Close() error {
	h.stop(errStopped)
	for _, g := range h.groups {
		g.receiving <- struct{}{} // Kept, so that no chunk follows.
		g.dropIncoming()
	}
	var err error
	if errors.Is(context.Cause(h.life), errStopped) {
		ctx, cancel := context.WithTimeout(context.Background(), 5*time.Second)
		defer cancel()
		err = h.disk.flush(ctx) // Spares the next start a replay.
	}
	return errors.Join(err, h.disk.close(), h.disk.lock.Close())
}

// Group returns a group, or nil if there is no such.
func (h *Host) Group(id realm.Shard) *Group {
	if int(id) >= len(h.groups) {
		return nil
	}
	return h.groups[id]
}

// Cluster waits until the cluster's id is known, and returns it.
func (h *Host) Cluster(ctx context.Context) (uint64, error) {
	if id := h.config.Node.Cluster(); id != 0 {
		return id, nil
	}
	if _, err := wait(ctx, h, h.joined); err != nil {
		return 0, err
	}
	return h.identity().Cluster, nil
}

func (h *Host) announce(cluster uint64) {
	h.config.Node.SetCluster(cluster)
	h.announced.Do(func() { close(h.joined) })
}

func (h *Host) identity() *pb.MetaIdentity { return h.disk.identity.Load() }

func (h *Host) majority() int { return len(h.config.Members)/2 + 1 }

// nonce returns a random number other than 0, which means "none".
func nonce() uint64 { return rand.Uint64() | 1 }

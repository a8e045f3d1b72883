// Package replica hosts a meta node's Raft groups: their log, their state, and
// the traffic between members. A Machine gives the commands their meaning.
//
// The loop owns every group's Raft node and never waits for the disk or the
// network. It runs on one goroutine at a time, usually the one that brought it
// work. A writer syncs the log of all groups at once, and each group applies its
// commands in a goroutine of its own: a follower in batches, up to two ticks late.
//
// Invariants:
//   - A vote or an acknowledgement leaves only when what it promises is synced.
//   - The state holds committed commands only, with the id of the last one. It
//     has no write-ahead log, so a crash takes it back to its last flush, and
//     the Raft log is truncated only below that. Its latest changes are not even
//     in Pebble yet: see writeback.go.
//   - No member trusts the disk that it starts on (R15): see recovery.go. Nobody
//     counts what an earlier run of a member promised: see link.go.
//   - A node that has lost its seat has no vote, even before it hears of that: see seat.go.
//     Nor has a process whose address another has had meanwhile: see runs.go.
//   - A seat's data outlasts its occupant, and a drain passes it on whole: see drain_target.go.
//   - Corruption is not mistaken for a torn write (stamp.go), and a scrub looks for it (repair.go).
//   - A member whose disk hangs hands over its leadership, and an unreadable block counts as corruption: see disk_watchdog.go.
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
	"sync"
	"sync/atomic"
	"time"

	"github.com/cockroachdb/pebble/v2"
	"github.com/cockroachdb/pebble/v2/vfs"

	"github.com/realmfs/realmfs/internal/meta/kv"
	"github.com/realmfs/realmfs/internal/meta/replica/scrub"
	"github.com/realmfs/realmfs/internal/process/durable"
	"github.com/realmfs/realmfs/internal/realm"
	"github.com/realmfs/realmfs/internal/wire"
	"github.com/realmfs/realmfs/internal/wire/pb"
)

// Served by every meta node.
var (
	// Status tells each group's role, leader and progress, and what it awaits.
	Status = wire.Method[pb.Empty, pb.MetaStatus]{ID: 10, Who: wire.Everyone}
	// ForceRecovery is the operator's way out of a wait. It may lose data.
	ForceRecovery = wire.Method[pb.ForceRecoveryRequest, pb.ForceRecoveryReply]{ID: 11, Who: wire.Administrators}
	// Scrub reads all the node's files now. It is refused if they have rot that is
	// yet to be repaired.
	Scrub = wire.Method[pb.Empty, pb.Empty]{ID: 15, Who: wire.Inspectors}

	sendBatch  = wire.Memo[pb.RaftBatch]{ID: 12, Who: wire.Servers}
	sendPoll   = wire.Method[pb.PollRequest, pb.PollReply]{ID: 13, Who: wire.Servers}
	sendChunk  = wire.Method[pb.StateChunk, pb.Empty]{ID: 14, Who: wire.Servers, Lane: wire.Bulk}
	sendReplay = wire.Method[pb.ReplayRequest, pb.ReplayReply]{ID: 3600, Who: wire.Servers, Lane: wire.Bulk}
	askLegacy  = wire.Method[pb.LegacyRequest, pb.Legacy]{ID: 16, Who: wire.Servers}
	askPiece   = wire.Method[pb.LegacyPieceRequest, pb.LegacyPiece]{ID: 17, Who: wire.Servers, Lane: wire.Bulk}
)

// Machine is what a group replicates.
type Machine interface {
	// Load (re)builds memory from the state: at start and after a state transfer.
	Load(state pebble.Reader) error
	// Apply runs one committed command, and returns what Propose returns. It is
	// deterministic, all its keys start with the group's Prefix, and it panics
	// on a disk error. A *level.UnknownError means that it has changed nothing, and stops the host.
	Apply(state *kv.State, index uint64, command []byte) any
	// Skip takes the place of Apply for a command of this package, which is part of the group's history too.
	Skip(state *kv.State, index uint64, command []byte)
	// Schema says how the records are decoded, for comparing replicas. It needs no View.
	Schema() kv.Schema
}

// Config describes one meta node.
type Config struct {
	Node *wire.Node
	FS   vfs.FS
	Dir  string
	Self string
	// Founding is the first roster, the same at every founder, or nil at a node
	// that joins later. Once the roster has changed, the stored one counts.
	Founding *pb.Cluster
	// Latest asks the timeline for the roster. A crew is founded only on its word.
	Latest func(context.Context) (*pb.Cluster, error)
	// Era returns the timeline's era, and whether a shard is in it too.
	Era func(context.Context, realm.Shard) (era uint64, shared bool, err error)
	// Contacts are meta nodes that may know the roster while the timeline is down.
	Contacts []string
	// Machine makes what a group replicates, and may call the group's OnLead. It
	// is called as the node comes to host the group, and must not wait.
	Machine func(*Group) Machine
	Log     *slog.Logger
	// KeepLogBytes is how much applied log a group keeps for members that lag,
	// to spare them a state transfer. By default it is 4 MiB, and older log is archived (truncation.go).
	KeepLogBytes uint64
	// ReplaceAfter is how long an heir tries to fetch its seat's data, before it asks to do without.
	ReplaceAfter time.Duration
	// Restart, if set, is called when a read has met rot and the disk says so. It should
	// begin the process anew. If it returns, a machine that made the read panics.
	Restart func(reason error)

	nap func(context.Context, time.Duration) error // In place of wire.Sleep, so that a test can hold the pulse up.

	tableBytes   uint64 // In place of maxTableBytes, so that a test can fill several.
	sliceBytes   uint64 // Likewise.
	archiveBytes uint64 // The archive's limit, if KeepLogBytes is set.
}

// member is a place in the crew.
type member uint32

func (m member) raftID() uint64 { return uint64(m) + 1 }
func (m member) bit() uint64    { return 1 << m }
func memberOf(id uint64) member { return member(id - 1) }

// Host is one node's replicas of its crew's groups. A spare's has none.
type Host struct {
	config Config
	log    *slog.Logger
	self   member
	seats  int
	run    uint64 // Names this start of the member.
	born   time.Time
	disk   *disk
	// setAside has the identities of the damaged-N directories, and nil for one that cannot be read.
	setAside []*pb.MetaIdentity

	// These follow the stored roster. Only the loop replaces them.
	crew     atomic.Pointer[pb.Crew]
	byID     atomic.Pointer[map[realm.Shard]*Group]
	reformed atomic.Pointer[pb.Cluster] // The roster that they follow.

	runs   atomic.Pointer[seatRuns] // Only the loop replaces them.
	proven atomic.Bool              // See checkProven.

	life      context.Context // Ends when the host stops, with the reason.
	stop      context.CancelCauseFunc
	announced sync.Once
	workers   sync.WaitGroup
	events    chan func()   // Work for the loop.
	baton     chan struct{} // Full while Run runs and nobody is in the loop.
	relief    chan struct{} // Asks keepTime to take over.
	joined    chan struct{} // Closed once the cluster's id is known.
	sending   chan struct{} // A slot for each outgoing state transfer.
	// trusted is the set of members that an operator has told it to make do with.
	trusted atomic.Uint64
	pause   atomic.Int64 // Until the next tick.
	serving serving
	pulse   pulse

	newEra     chan struct{}           // Says that somebody spoke of an era that leaves this member out.
	succession chan struct{}           // Wakes tendSuccession.
	ahead      atomic.Pointer[pb.Seat] // What this spare is to copy.
	copied     atomic.Uint64           // The tenure that it has copied.
	stranded   atomic.Bool

	otherHistory chan struct{} // Says that somebody has a roster from the other side of a restore.

	scrubTurn chan struct{} // Holds a token while nobody scrubs.
	rot       atomic.Pointer[scrub.Rot]
	rotten    chan struct{} // Closed once rot is set.

	// The rest belongs to the loop.
	groups      []*Group // In the crew's order.
	links       []*link  // To the other members.
	running     bool
	draining    uint64   // The set of members that are being drained.
	outvotedIn  []uint32 // The groups that it must not lead, as of the last tick.
	undecidedIn []uint32 // Those in which it awaits a comparison.
	leaving     bool     // HandOver has been called.
	writer      logWriter
	touched     []*Group // May have work that settle has yet to see.
	ticks       uint64
	lost        time.Duration // To stalls, lately (slow_leader.go).
	standing    standing
	turmoil     turmoil
	lastWrite   uint64   // The writer's number at the last tick.
	started     bool     // A poll has succeeded, so the groups have Raft nodes.
	awaits      string   // Why the last poll did not.
	nextWarning uint64   // The tick before which that is not logged again.
	askers      []uint64 // By member, the run that polled last.
	polls       uint64   // How often askers has changed.
	challenge   uint64
	gapTimer    bool // A call of skipGaps is on its way.
	truncating  bool
}

var errStopped = errors.New("the meta node is stopping")

// Open opens and locks the disk, loads the machines and registers the handlers.
// Damaged data is set aside, and the member starts as an empty one.
func Open(config Config) (*Host, error) {
	if config.Log == nil {
		config.Log = slog.Default()
	}
	if config.nap == nil {
		config.nap = wire.Sleep
	}
	if config.KeepLogBytes == 0 {
		config.KeepLogBytes, config.archiveBytes = 4<<20, maxArchiveBytes
	}
	config.FS = durable.AwaitDescriptors(config.FS) // To the watchdog, a long wait is a hung disk.
	lock, err := lockDir(config.FS, config.Dir)
	if err != nil {
		return nil, err
	}
	h, err := openOrRefill(config)
	if err != nil {
		return nil, errors.Join(fmt.Errorf("opening %s: %w", config.Dir, err), lock.Close())
	}
	h.disk.lock = lock
	if config.Restart != nil {
		h.disk.restart.Store(&config.Restart)
	}
	if id := h.Roster().Id; id != 0 {
		h.announce(id)
	}
	Status.Handle(config.Node, h.Status)
	ForceRecovery.Handle(config.Node, h.forceRecovery)
	Scrub.Handle(config.Node, h.scrubNow)
	sendBatch.Handle(config.Node, h.receiveBatch)
	sendPoll.Handle(config.Node, h.answerPoll)
	sendChunk.Handle(config.Node, h.receiveChunk)
	sendReplay.Handle(config.Node, h.receiveReplay)
	askLegacy.Handle(config.Node, h.answerLegacy)
	askPiece.Handle(config.Node, h.answerPiece)
	h.serveComparisons()
	wire.AwaitLead.Handle(config.Node, h.awaitLead)
	wire.ReadCut.Handle(config.Node, h.readCut)
	config.Node.OnHangup(h.noteHangup)
	return h, nil
}

func open(config Config, w *watchdog) (*Host, error) {
	h := &Host{
		config:    config,
		log:       config.Log,
		run:       nonce(),
		born:      time.Now(),
		events:    make(chan func(), maxEvents),
		baton:     make(chan struct{}, 1),
		relief:    make(chan struct{}, 1),
		joined:    make(chan struct{}),
		sending:   make(chan struct{}, maxTransfers),
		awaits:    "a first answer from the other meta nodes",
		challenge: nonce(),
		scrubTurn: make(chan struct{}, 1),
		rotten:    make(chan struct{}),

		serving:      serving{groups: map[uint32]bool{}, grown: make(chan struct{})},
		newEra:       make(chan struct{}, 1),
		otherHistory: make(chan struct{}, 1),
		succession:   make(chan struct{}, 1),
	}
	h.scrubTurn <- struct{}{}
	h.life, h.stop = context.WithCancelCause(context.Background())
	var err error
	if h.setAside, err = readSetAside(config); err != nil {
		return nil, err
	}
	if h.disk, err = openDisk(h.life, config, w, h.stop); err != nil {
		return nil, err
	}
	crew, place := seatOf(h.identity())
	h.self, h.seats = member(place), len(crew.GetSeats())
	h.askers = make([]uint64, h.seats)
	for m, seat := range crew.GetSeats() {
		if member(m) != h.self {
			h.links = append(h.links, &link{peer: member(m), address: seat.Address, tenure: seat.Tenure})
		}
	}
	h.byID.Store(&map[realm.Shard]*Group{})
	h.writer = newLogWriter(h.disk)
	if err := h.loadGroups(); err != nil {
		_ = h.disk.close() // The first error tells more.
		return nil, err
	}
	return h, nil
}

func (h *Host) loadGroups() (err error) {
	defer func() {
		// A machine may meet damage with a panic, or with an error of its own.
		if cause := context.Cause(h.life); errors.Is(cause, ErrDamaged) {
			_, err = recover(), cause
		}
	}()
	if err := h.takeRoster(h.identity()); err != nil {
		return err
	}
	h.claimSeat(h.identity().Runs)
	return h.checkShape()
}

// Run takes part in the groups until the context ends, when it returns nil, or
// until the member fails. After a failure other than ErrDamaged or
// ErrReseated the process must stop.
func (h *Host) Run(ctx context.Context) error {
	defer context.AfterFunc(ctx, func() { h.stop(errStopped) })()
	h.running = true
	if h.seats > 1 {
		h.disk.voter.Store(h)
		h.workers.Go(h.takePulse)
	}
	h.workers.Go(h.writeLog)
	h.workers.Go(h.keepMark)
	h.workers.Go(h.watchDisk)
	h.workers.Go(h.watchRoom)
	h.workers.Go(h.keepScrubbing)
	h.workers.Go(h.keepMeasuringState)
	h.workers.Go(h.tendSuccession)
	if h.seats > 0 {
		h.workers.Go(h.recoverGroups)
		h.workers.Go(h.watchEras)
		h.workers.Go(h.watchHistories)
		h.workers.Go(h.keepComparing)
		h.workers.Go(h.keepDeciding)
	}
	for _, g := range h.groups {
		h.workers.Go(g.applyCommitted)
	}
	h.keepTime()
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
	<-h.scrubTurn
	for _, g := range h.groups {
		g.receiving <- struct{}{} // Kept, so that no chunk follows.
		g.dropIncoming()
	}
	var err error
	if errors.Is(context.Cause(h.life), errStopped) {
		ctx, cancel := context.WithTimeout(context.Background(), 5*time.Second)
		defer cancel()
		// The flush spares the next start a replay.
		err = errors.Join(h.disk.writeMark(h.disk.synced.Load()), h.flush(ctx, h.groups...))
	}
	return errors.Join(err, h.disk.close(), h.disk.lock.Close())
}

// Cluster waits until the cluster's id is known, and returns it.
func (h *Host) Cluster(ctx context.Context) (uint64, error) {
	if id := h.config.Node.Cluster(); id != 0 {
		return id, nil
	}
	if _, err := wait(ctx, h, h.joined); err != nil {
		return 0, err
	}
	return h.Roster().Id, nil
}

func (h *Host) announce(cluster uint64) {
	h.config.Node.SetCluster(cluster)
	h.announced.Do(func() { close(h.joined) })
}

func (h *Host) identity() *pb.MetaIdentity { return h.disk.identity.Load() }

func (h *Host) majority() int { return h.seats/2 + 1 }

// nonce returns a random number other than 0, which means "none".
func nonce() uint64 { return rand.Uint64() | 1 }

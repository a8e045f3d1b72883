// Package store is the service that holds file data: it stages and serves
// versions, and keeps what it holds in step with what the shards name.
//
// Invariants:
//   - A write is acknowledged only once it is durable, under an incarnation that
//     this run got by joining.
//   - A version is dropped only if its shard says (R8) that it is released, or it is
//     committed, the store has left its group, two members have it, and the group spans
//     enough failure domains without this store. So an acknowledgement stays true for as
//     long as a commit can rely on it.
//   - After a recovery of the metadata, nothing is dropped until an operator agrees.
//     Nothing is dropped for metas whose logs are behind what the store has heard from them.
//   - The store calls itself caught up with a group only while it has listed what the
//     shards name of it, and lacks none of that, nor any that it was told to keep.
//
// Four things survive a crash: the versions, the store's identity (its stamp), the metas' latest log
// points (its witness), and the backups, revocations and format level (its note). What is staged and what is
// missing is learnt again from the shards at each start, since the store cannot
// know that its disk is current (R11).
package store

import (
	"cmp"
	"context"
	"errors"
	"fmt"
	"log/slog"
	"math/rand/v2"
	"slices"
	"sync"
	"sync/atomic"
	"time"

	"github.com/cockroachdb/pebble/v2/vfs"
	"golang.org/x/sync/errgroup"

	"github.com/realmfs/realmfs/internal/process/durable"
	"github.com/realmfs/realmfs/internal/realm"
	"github.com/realmfs/realmfs/internal/store/engine"
	"github.com/realmfs/realmfs/internal/wire"
	"github.com/realmfs/realmfs/internal/wire/pb"
	"github.com/realmfs/realmfs/internal/wire/warrant"
)

// Config is all that a store needs.
type Config struct {
	Network   wire.Network
	FS        vfs.FS
	Dir       string
	IndexHome string // An existing directory for the index, which stores may share; Dir if empty.
	Listen    string
	Advertise string // Where others reach it; Listen if empty.
	Domain    string // Its failure domain.
	Metas     []string
	Capacity  int64 // In bytes; 0 for all of the disk.
	Log       *slog.Logger
}

// errSuperseded means that the map shows another incarnation of this store.
var errSuperseded = errors.New("the cluster knows this store under another incarnation")

// ErrRemoved ends Run when an operator has removed the store.
var ErrRemoved = errors.New("this store has been removed from the cluster")

// Run serves until the context ends (nil) or the store fails.
func Run(ctx context.Context, config Config) error {
	config.Log = cmp.Or(config.Log, slog.Default())
	config.Advertise = cmp.Or(config.Advertise, config.Listen)
	if config.Capacity < 0 {
		return fmt.Errorf("a capacity of %d bytes makes no sense", config.Capacity)
	}
	if config.IndexHome != "" {
		// Making it would hide a disk that is not mounted, at the cost of a rebuild.
		if _, err := config.FS.List(config.IndexHome); err != nil {
			return fmt.Errorf("reading the directory for the index: %w: mount its disk, or make the directory", err)
		}
	}
	dir, err := openDirectory(config.FS, config.Dir)
	if err != nil {
		return err
	}
	defer dir.lock.Close()
	witness := dir.loadWitness()
	for given := config.Metas; ; {
		known, err := runIncarnation(ctx, config, dir, witness)
		if known != nil { // All those that were given may have been replaced, or may come back with an old backup.
			config.Metas = slices.Concat(known.Metas, slices.DeleteFunc(slices.Clone(given), func(address string) bool { return slices.Contains(known.Metas, address) }))
		}
		if errors.Is(err, errSuperseded) || errors.Is(err, errNewEra) || errors.Is(err, engine.ErrIndexDamaged) {
			config.Log.Warn("starting again", "cause", err)
			if wire.Sleep(ctx, time.Second) == nil {
				continue
			}
		}
		if ctx.Err() != nil {
			return nil
		}
		return err
	}
}

// store is one incarnation.
type store struct {
	log    *slog.Logger
	node   *wire.Node
	router *wire.Router
	engine *engine.Engine
	ledger *ledger

	witness *witness
	running context.Context // It ends with the incarnation, for work that outlives its caller.

	joined      chan struct{} // Closed once the three fields below are set.
	id          uint32
	incarnation uint64
	key         *warrant.Key

	earlyKey atomic.Pointer[warrant.Key] // For reads, until it has joined.

	era      uint64      // In which it has joined.
	keeping  atomic.Bool // It deletes nothing: see era.go.
	restores uint64      // What restoresFile holds. Only the loop that joins and reports uses it.

	note *pb.StoreNote // What noteFile holds, or nil if that is damaged. The same loop uses it.

	// What callers wait in line for: see docs/resource-limits.md.
	reads, heavyWrites, baseFetches, rosterLookups, rebuilds *turns

	decoded decodedBases
	// Repair and coding have flows of their own, so that they never wait for room behind what callers have asked for.
	repairDownloads, codingDownloads, callerDownloads wire.Flow

	encodings   slots
	doubtedSets sync.Map // From the id of a set to when a stripe of it last lacked too many pieces.
	spares      *spares
	undecoded   sync.Map // By description that no stripe names: whether it counts in pb.StoreStatus.undecoded_stripes.

	kin      kin
	transit  transit
	heat     heat
	proxy    *proxy
	blobs    *blobs
	inquiry  inquiry
	progress writeProgress

	watchdog    watchdog
	nonce       uint64      // Tells this incarnation from any other process, even before it has joined.
	unreachable atomic.Bool // See reach.go.

	repaired, damaged, clones, listed, served atomic.Uint64
	toldFull                                  atomic.Bool

	mu        sync.Mutex
	arrivals  map[engine.ID]*arrival
	questions map[uint32]*turns // By peer: see bases.go.
}

// runIncarnation also returns the latest roster that it has heard of, if any.
func runIncarnation(ctx context.Context, config Config, dir *directory, witness *witness) (*pb.Cluster, error) {
	s := &store{
		log: config.Log, node: wire.NewNode(config.Network), joined: make(chan struct{}),
		reads: newTurns(maxReads), heavyWrites: newTurns(maxHeavyWrites), baseFetches: newTurns(maxBaseFetches), rosterLookups: newTurns(1),
		rebuilds: newTurns(maxRebuilds), encodings: make(slots, maxEncodings), spares: newSpares(),
		arrivals: map[engine.ID]*arrival{}, questions: map[uint32]*turns{},
		proxy: newProxy(), blobs: newBlobs(), witness: witness, nonce: rand.Uint64() | 1, inquiry: inquiry{turn: make(slots, 1)},
	}
	err := s.run(ctx, config, dir)
	if s.router == nil {
		return nil, err
	}
	return s.router.Cluster(), err
}

func (s *store) run(ctx context.Context, config Config, dir *directory) (err error) {
	s.loadNote(config.Network, dir)
	if s.router, err = discover(ctx, s.node, config, dir); err != nil {
		return err
	}
	if err := s.checkLevel(); err != nil {
		return err
	}
	if err := dir.claim(s.router.Cluster().Id, config.Log); err != nil {
		return err
	}
	s.engine, err = engine.Open(ctx, engine.Config{
		FS: durable.AwaitDescriptors(config.FS), Dir: config.Dir,
		IndexHome: config.IndexHome, Salt: dir.stamp.Salt, Capacity: config.Capacity, Log: config.Log,
	})
	if err != nil {
		return fmt.Errorf("opening %s: %w", config.Dir, err)
	}
	defer func() { err = errors.Join(err, s.engine.Close()) }()
	s.ledger = newLedger()

	wire.Write.HandleBulk(s.node, s.write)
	wire.Forward.HandleBulk(s.node, s.forward)
	wire.Ping.Handle(s.node, func(ctx context.Context, _ *pb.Empty) (*pb.Empty, error) { return &pb.Empty{}, s.awaitJoin(ctx) })
	wire.Reserve.Handle(s.node, s.reserve)
	wire.Prospect.Handle(s.node, s.prospect)
	wire.Read.HandleBulk(s.node, s.serveRead)
	wire.ReadBlob.HandleBulk(s.node, s.readBlob)
	wire.Notify.Handle(s.node, s.notify)
	wire.StoreStatus.Handle(s.node, s.serveStatus)
	wire.Knock.Handle(s.node, s.answerKnock)
	wire.ServeCallBack(s.node)
	wire.Inventory.Handle(s.node, s.inventory)
	wire.Progress.Handle(s.node, s.progress.serve)
	wire.Measure.Handle(s.node, s.measure)
	wire.Encode.Handle(s.node, s.encode)
	wire.PutCopy.HandleBulk(s.node, s.putCopy)
	wire.Witness.Handle(s.node, func(context.Context, *pb.Empty) (*pb.LogPoint, error) {
		return cmp.Or(s.witness.seen(timelineGroup), &pb.LogPoint{}), nil
	})
	dir.serveNote(s.node)
	s.node.Consult(config.Metas)
	loops, ctx := errgroup.WithContext(ctx)
	s.running = ctx
	stop, err := s.node.Listen(config.Listen)
	if err != nil {
		return err
	}
	defer s.blobs.fetchers.Wait()
	defer stop()

	loops.Go(func() error { return s.engine.Run(ctx) })
	loops.Go(func() error { s.fetchEarlyKey(ctx); return nil })
	loops.Go(func() error {
		if err := s.join(ctx, config, dir); err != nil {
			return err
		}
		loops.Go(func() error { s.scrubLoop(ctx, dir); return nil })
		loops.Go(func() error { s.compareLoop(ctx, dir); return nil })
		for _, loop := range []func(context.Context){s.reconcileLoop, s.judgeLoop, s.watchLoop, s.proxyLoop, s.blobLoop, s.waryLoop, s.awayLoop, s.trashLoop, s.sharedLoop} {
			loops.Go(func() error { loop(ctx); return nil })
		}
		for range spareWorkers {
			loops.Go(func() error { s.spareLoop(ctx); return nil })
		}
		for in := range lanes {
			loops.Go(func() error { s.repairLoop(ctx, in); return nil })
		}
		loops.Go(func() error { s.reachLoop(ctx, config.Advertise); return nil })
		loops.Go(func() error { s.gatherLoop(ctx); return nil })
		loops.Go(func() error { s.probeLoop(ctx, dir); return nil })
		loops.Go(func() error { s.witnessLoop(ctx, dir); return nil })
		return s.reportLoop(ctx, config, dir)
	})
	return loops.Wait()
}

// discover waits for the metas, and makes sure that they are the directory's own.
func discover(ctx context.Context, node *wire.Node, config Config, dir *directory) (*wire.Router, error) {
	own := dir.stamp
	if own.Cluster != 0 {
		defer dir.serveOnlyNote(ctx, config)()
	}
	slow := time.AfterFunc(5*time.Second, func() { config.Log.Warn("waiting for a meta node to answer", "metas", config.Metas) })
	defer slow.Stop()
	node.SetCluster(own.Cluster)
	router, err := wire.DiscoverWorking(ctx, node, config.Metas)
	if own.Cluster != 0 && wire.Is(err, pb.Failure_WRONG_CLUSTER) && ctx.Err() == nil {
		return nil, fmt.Errorf("%s belongs to another cluster (%016x) than its metas: give that cluster's metas, "+
			"or if these are they, put their directories back; only to join a new cluster, give the store another, empty directory (%w)",
			config.Dir, own.Cluster, err)
	}
	return router, err
}

func (s *store) join(ctx context.Context, config Config, dir *directory) error {
	if err := s.stayOut(ctx, dir.stamp.Store, config.Advertise); err != nil {
		return err
	}
	s.restores = dir.readNumber(restoresFile)
	seen := s.witness.seen(timelineGroup)
	reply, err := s.askToJoin(ctx, &pb.JoinRequest{
		Id: dir.stamp.Store, Address: config.Advertise, Domain: config.Domain, Nonce: s.nonce, Note: s.note,
		Capacity: uint64(s.engine.Stats().CapacityBytes), Era: dir.era(), Held: s.heldGroups(), Restores: s.restores, Seen: seen,
	})
	if err != nil {
		return fmt.Errorf("joining the cluster: %w", err)
	}
	if dir.stamp.Store != 0 && dir.stamp.Store != reply.Id {
		if err := s.engine.ForgetMap(); err != nil {
			return err
		}
	}
	if err := dir.setStore(reply.Id); err != nil {
		return err
	}
	if err := dir.keepFarStamp(); err != nil {
		s.log.Warn("could not write the third stamp", "error", err) // A full disk must not keep the store down.
	}
	if err := dir.setEra(reply.Recovery.GetEra()); err != nil {
		return err
	}
	s.noteRestores(dir, reply.Restores)
	s.witness.note(timelineGroup, seen, reply.Point)
	s.router.Learn(reply.Roster)
	if err := cmp.Or(s.checkLevel(), s.router.CheckServerLevels(ctx)); err != nil {
		return err
	}
	s.updateNote(dir, reply.Backups, reply.Recovery)
	s.era = reply.Recovery.GetEra()
	s.heedRecovery(reply.Recovery)
	s.id, s.incarnation, s.key = reply.Id, reply.Incarnation, warrant.NewKey(reply.Secret)
	s.ledger.join(reply)
	s.ledger.inherit(s.heldGroups())
	close(s.joined)
	s.log.Info("joined", "store", s.id, "incarnation", s.incarnation, "versions", s.engine.Stats().Versions)
	return nil
}

func (s *store) hasJoined() bool {
	select {
	case <-s.joined:
		return true
	default:
		return false
	}
}

func (s *store) awaitJoin(ctx context.Context) error {
	if !s.hasJoined() && !await(ctx, s.joined, wire.LongPoll) {
		return wire.Unavailable("this store has yet to join the cluster")
	}
	return nil
}

// minReportGap keeps a store whose state flaps from flooding the timeline.
const minReportGap = 20 * time.Millisecond

func (s *store) reportLoop(ctx context.Context, config Config, dir *directory) error {
	var fencedAfter uint64
	for {
		for s.watchdog.hung() > 0 || s.unreachable.Load() {
			if wire.Sleep(ctx, watchEvery) != nil {
				return nil
			}
		}
		// A report that takes long to get through would tell of the past.
		attempt, cancel := context.WithTimeout(ctx, wire.LongPoll+s.router.SuspicionDelay())
		status := s.status()
		s.ledger.reporting(status)
		s.toldFull.Store(status.Full)
		seen := s.witness.seen(timelineGroup)
		reply, err := wire.Report.Ask(attempt, s.router, realm.Timeline,
			&pb.ReportRequest{
				Status: status, MapPosition: uint64(s.ledger.currentMap().Position), FencedAfter: fencedAfter,
				RosterVersion: s.router.Cluster().Version, Seen: seen,
			})
		cancel()
		if err == nil {
			if reply.Recovery.GetEra() != s.era {
				return errNewEra
			}
			s.router.Learn(reply.Roster) // First, so that a review asks every shard that the map's position has.
			if err := s.checkLevel(); err != nil {
				return err
			}
			s.updateNote(dir, reply.Backups, reply.Recovery)
			s.heedRecovery(reply.Recovery)
			s.noteRestores(dir, reply.Restores)
			fencedAfter = reply.Position
			s.witness.note(timelineGroup, seen, reply.Point)
			s.ledger.hear(reply)
			s.noteCrowd()
			s.engine.EndReservations(reply.Fenced)
			if self := s.ledger.currentMap().Store(s.id); self.GetRemoved() {
				return ErrRemoved
			} else if self.GetIncarnation() != s.incarnation {
				return errSuperseded
			}
		} else if ctx.Err() == nil && !wire.Passing(err) {
			s.log.Warn("could not report", "error", err)
		}
		if wire.Sleep(ctx, minReportGap) != nil {
			return nil
		}
		if !errors.Is(err, context.DeadlineExceeded) {
			await(ctx, s.ledger.report, wire.HeartbeatEvery-minReportGap)
		}
	}
}

// noteCrowd has many stores spare the metas as many clients do. Each calls every group, so it counts that many times.
func (s *store) noteCrowd() {
	callers := uint32(len(s.ledger.currentMap().Stores)) * (s.router.Cluster().Shards + 1)
	if callers < wire.LargeCrowd {
		callers = 0
	}
	s.router.SetCrowd(callers)
}

// fullLingers is how long clients may take to learn that a store has room again.
const fullLingers = 3 * wire.HeartbeatEvery

func (s *store) status() *pb.StoreStatus {
	staged := s.ledger.undecided() // Before the bytes too, or a drop in between would leave them unexplained.
	stats := s.engine.Stats()
	status := &pb.StoreStatus{
		Id: s.id, Incarnation: s.incarnation, Staged: max(staged, s.ledger.undecided()),
		StoredBytes: uint64(stats.StoredBytes), TrashBytes: uint64(stats.TrashBytes), Versions: stats.Versions,
		Repaired: s.repaired.Load(), Damaged: s.damaged.Load(), Clones: s.clones.Load(),
		DiskBytes: uint64(stats.DiskBytes), FreeBytes: uint64(stats.FreeBytes), CapacityBytes: uint64(stats.CapacityBytes),
		Full: stats.Full, WrittenBytes: uint64(stats.WrittenBytes), GarbageBytes: uint64(stats.GarbageBytes), RoomBytes: uint64(stats.RoomBytes),
		HungSeconds: uint32(s.watchdog.hung() / time.Second), Listed: s.listed.Load(), SpareBytes: uint64(stats.SpareBytes),
		LatelyFull: time.Since(stats.LastFull) < fullLingers, Reads: s.served.Load(), ProxyReads: s.proxy.reads.Load(),
		Program: wire.ThisProgram(), Clock: time.Now().Unix(),
	}
	s.ledger.describe(status, s.engine.GroupSizes())
	status.UndecodedStripes += s.undecodedStripes() // A review offers its descriptions before it ends, so these come second.
	for _, group := range status.Groups {
		group.OnlyTrash = s.engine.HasOnlyTrash(group.Id)
		group.Unshared = group.Unshared && !group.OnlyTrash // No store copies trash.
	}
	return status
}

func (s *store) serveStatus(ctx context.Context, _ *pb.Empty) (*pb.StoreStatus, error) {
	if err := s.awaitJoin(ctx); err != nil {
		return nil, err
	}
	return s.status(), nil
}

// refresh waits until the store's map is no older than a position.
func (s *store) refresh(ctx context.Context, position uint64) error {
	for deadline := time.Now().Add(wire.LongPoll); ; {
		heard, news := s.ledger.position()
		if heard >= position {
			return nil
		}
		s.ledger.report.ring()
		if !await(ctx, news, time.Until(deadline)) {
			return wire.Unavailable("store %d has no map as new as position %d", s.id, position)
		}
	}
}

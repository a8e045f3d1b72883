// Package meta is the process that hosts replicas of the timeline and of the
// shards: those of its crew, or none while it is a spare. It puts the parts
// together, and reports its health to the timeline.
//
// It stores nothing itself. Package replica keeps all that survives a crash.
package meta

import (
	"cmp"
	"context"
	"errors"
	"fmt"
	"log/slog"
	"slices"
	"sync"
	"sync/atomic"
	"time"

	"github.com/cockroachdb/pebble/v2/vfs"

	"github.com/realmfs/realmfs/internal/meta/replica"
	"github.com/realmfs/realmfs/internal/meta/shard"
	"github.com/realmfs/realmfs/internal/meta/timeline"
	"github.com/realmfs/realmfs/internal/placement"
	"github.com/realmfs/realmfs/internal/realm"
	"github.com/realmfs/realmfs/internal/wire"
	"github.com/realmfs/realmfs/internal/wire/pb"
	"github.com/realmfs/realmfs/internal/wire/roster"
)

// Format is the version of all that a meta node stores.
const Format = replica.Format

// DefaultReplaceAfter leaves a machine the time to reboot.
const DefaultReplaceAfter = 5 * time.Minute

// DefaultHandOverLimit leaves time for a second try at each group.
const DefaultHandOverLimit = 2 * time.Second

// RefillAtMostEvery limits how often a node sets damaged data aside without stopping.
const RefillAtMostEvery = time.Minute

// Config describes one meta node. All the founders of a cluster have the same
// Metas, Shards and Seats.
type Config struct {
	Network   wire.Network
	FS        vfs.FS
	Dir       string
	Listen    string
	Advertise string   // Listen, if empty.
	Metas     []string // The advertised names of all founders, this one's included.
	Shards    int
	Seats     int // In each crew; 0 lets package roster choose.
	// Join is for a node that is no founder. Metas are then any that are running.
	Join bool
	// ReplaceAfter is how long a node may be silent before a spare takes its seat.
	ReplaceAfter time.Duration
	// OutAfter is how long a store may be silent before its data is copied elsewhere.
	OutAfter time.Duration
	// GradualFrom is for simulations, whose rollbacks are small. It is from how many edits those switch gradually, or 0 for the default.
	GradualFrom int
	// HandOverLimit is how long the node may go on, once the context has ended, to
	// pass the groups that it leads to others.
	HandOverLimit time.Duration
	// KeepLogBytes and Restart are those of replica.Config.
	KeepLogBytes uint64
	Restart      func(reason error)
	Log          *slog.Logger
}

// ErrRemoved ends Run when an operator has taken the node off the roster.
var ErrRemoved = errors.New("this node has been removed from the cluster")

// Run serves until the context ends, or the node cannot go on.
func Run(ctx context.Context, config Config) error {
	config.Advertise, config.Log = cmp.Or(config.Advertise, config.Listen), cmp.Or(config.Log, slog.Default())
	config.ReplaceAfter = cmp.Or(config.ReplaceAfter, DefaultReplaceAfter)
	config.OutAfter = cmp.Or(config.OutAfter, placement.DefaultOutAfter)
	founding, err := config.founding()
	if err != nil {
		return err
	}
	var refilled time.Time
	for listed := false; ; {
		n := &node{Config: config, listed: listed}
		err := n.serve(ctx, founding)
		// A disk that fails again at once is an operator's business.
		if errors.Is(err, replica.ErrDamaged) && n.host != nil && time.Since(refilled) > RefillAtMostEvery {
			refilled = time.Now()
		} else if !errors.Is(err, replica.ErrReseated) {
			return err
		}
		listed = n.listed
	}
}

func (c *Config) founding() (*pb.Cluster, error) {
	switch {
	case len(c.Metas) == 0:
		return nil, errors.New("no meta address was given")
	case c.Join:
		return nil, nil
	case c.Shards < 1:
		return nil, fmt.Errorf("a cluster has 1 to %d shards, not %d", realm.MaxShards, c.Shards)
	case !slices.Contains(c.Metas, c.Advertise):
		return nil, fmt.Errorf("this node's advertised name, %s, is not among the meta nodes %v", c.Advertise, c.Metas)
	}
	return roster.Found(c.Metas, c.Shards, c.Seats)
}

// node is the process during one stay in a seat, or as a spare.
type node struct {
	Config
	host   *replica.Host
	router *wire.Router
	listed bool        // It has seen itself on the roster since the process began.
	afar   atomic.Bool // Another crew's group may have no leader.
	slow   atomic.Bool // Another node may lead a group that is slow.
}

func (n *node) serve(ctx context.Context, founding *pb.Cluster) (err error) {
	endpoint := wire.NewNode(n.Network)
	n.router = wire.NewRouter(endpoint, n.Metas, &pb.Cluster{})
	line := timeline.Serve(n.router, n.Log, timeline.Config{
		Stored: func() *pb.Cluster { return n.host.Roster() }, ReplaceAfter: n.ReplaceAfter, OutAfter: n.OutAfter, GradualFrom: n.GradualFrom,
	})
	shards := shard.Serve(n.router, n.trouble, n.Log)
	n.host, err = replica.Open(replica.Config{
		Node: endpoint, FS: n.FS, Dir: n.Dir, Self: n.Advertise, Founding: founding, Latest: n.router.Refresh, Contacts: n.Metas,
		KeepLogBytes: n.KeepLogBytes, ReplaceAfter: n.ReplaceAfter, Restart: n.Restart, Era: n.era, Log: n.Log,
		Machine: func(group *replica.Group) replica.Machine {
			if group.ID() == realm.Timeline {
				return line.Attach(group)
			}
			return shards.Attach(group)
		},
	})
	if err != nil {
		return err
	}
	defer func() { err = errors.Join(err, n.host.Close()) }()
	n.router.Learn(n.host.Roster())
	n.serveDiscovery(endpoint)
	wire.Secret.Handle(endpoint, func(context.Context, *pb.Empty) (*pb.SecretReply, error) {
		secret := line.Secret()
		if secret == nil {
			secret = shards.Secret()
		}
		return &pb.SecretReply{Secret: secret}, nil
	})
	stop, err := endpoint.Listen(n.Listen)
	if err != nil {
		return err
	}
	defer stop()

	ctx, cancel := context.WithCancel(ctx)
	hosting, halt := context.WithCancel(context.WithoutCancel(ctx))
	var reports sync.WaitGroup
	var failure error
	reports.Go(func() {
		defer halt()
		if failure = n.keepReporting(ctx); n.HandOverLimit > 0 {
			limited, done := context.WithTimeout(hosting, n.HandOverLimit)
			defer done()
			n.host.HandOver(limited)
		}
	})
	err = n.host.Run(hosting)
	cancel()
	halt()
	reports.Wait()
	return cmp.Or(err, failure)
}

func (n *node) serveDiscovery(endpoint *wire.Node) {
	n.router.ServeRelay()
	wire.Hello.Handle(endpoint, func(ctx context.Context, _ *pb.Empty) (*pb.Cluster, error) {
		_, err := n.host.Cluster(ctx)
		return n.host.Roster(), err
	})
	wire.Leader.Handle(endpoint, func(ctx context.Context, header *pb.Header) (*pb.Empty, error) {
		group := n.host.Group(realm.Shard(header.Shard))
		if group == nil {
			return nil, wire.NotLeader("")
		}
		return &pb.Empty{}, group.LeadingSoon(ctx)
	})
}

// keepReporting also passes rosters between the router and the disk.
func (n *node) keepReporting(ctx context.Context) error {
	for ctx.Err() == nil {
		began, before := time.Now(), n.host.Roster()
		n.router.Learn(before)
		listed := slices.Contains(before.Metas, n.Advertise)
		// A restore, or the loss of its directory, also leaves it off its roster. It then joins again.
		if n.listed && !listed && slices.Contains(before.Removed, n.Advertise) {
			return ErrRemoved
		}
		if n.listed = listed; listed {
			n.router.OutwaitStrangers() // Its groups call others on behalf of clients, who would take a refusal for final.
		}
		recovering, err := n.report(ctx)
		if errors.Is(err, wire.ErrUnfinishedUpgrade) {
			return err
		} else if err != nil && !wire.Passing(err) && !listed && ctx.Err() == nil {
			return fmt.Errorf("joining the cluster: %w", err)
		}
		// A failure stops the host.
		_ = n.host.Learn(ctx, n.router.Cluster())
		pause := wire.HeartbeatEvery - time.Since(began)
		copying, _ := n.host.Copying()
		if now := n.host.Roster(); now.Version != before.Version || (recovering || copying != 0) && err == nil {
			pause /= 10 // Somebody may be waiting for the next report.
		}
		_ = wire.Sleep(ctx, pause)
	}
	return nil
}

func (n *node) report(ctx context.Context) (recovering bool, err error) {
	if n.host.Hung() { // It passes for dead, so that a spare takes its seat.
		n.afar.Store(len(n.router.Cluster().Crews) > 1)
		return false, wire.Unavailable("the disk does not answer")
	}
	ctx, cancel := context.WithTimeout(ctx, wire.HeartbeatEvery)
	defer cancel()
	reply, err := wire.ReportMeta.AskAfresh(ctx, n.router, realm.Timeline, func() *pb.MetaReport {
		// The timeline takes the status to be no older than the roster. After a failure there is no status either.
		known := n.router.Cluster()
		_ = n.host.Learn(ctx, known)
		status, err := n.host.Status(ctx, nil)
		recovering = err != nil || status.Recovering
		report := &pb.MetaReport{Address: n.Advertise, Tenure: status.GetTenure(), Recovering: recovering, Join: !n.listed}
		report.Slow = n.leadsSlowGroup()
		report.Copying, report.Copied = n.host.Copying()
		report.Stranded, report.Program = n.host.Stranded(), wire.ThisProgram()
		if known.Id != 0 {
			report.RosterVersion = known.Version
		}
		for _, group := range status.GetGroups() {
			// The other crews must take a leader that commits nothing for none.
			if own := n.host.Group(realm.Shard(group.Group)); group.Role == "leader" && own != nil && !own.Stuck() {
				report.Leads = append(report.Leads, group.Group)
				report.Behind |= ^group.Abreast
			}
		}
		return report
	})
	n.router.Learn(reply.GetRoster())
	if err == nil {
		// The roster comes first, or an heir that has just got its seat would drop its copy. A failure stops the host.
		_ = n.host.Learn(context.WithoutCancel(ctx), n.router.Cluster())
		n.host.CopyAhead(reply.Copy)
		n.host.SetCrowd(reply.Sessions)
		err = n.router.CheckServerLevels(ctx)
	}
	n.afar.Store(len(n.router.Cluster().Crews) > 1 && (err != nil || reply.Outage))
	n.slow.Store(err != nil || reply.Slow)
	return recovering, err
}

func (n *node) trouble() shard.MetaTrouble {
	return shard.MetaTrouble{Outage: n.outage(), Slow: n.slow.Load() || n.leadsSlowGroup()}
}

func (n *node) leadsSlowGroup() bool {
	crew, _ := roster.Seat(n.host.Roster(), n.Advertise)
	return slices.ContainsFunc(crew.GetGroups(), func(id uint32) bool {
		group := n.host.Group(realm.Shard(id))
		return group != nil && group.Slow()
	})
}

// outage reports whether some group may have no leader, or one that commits nothing.
func (n *node) outage() bool {
	crew, _ := roster.Seat(n.host.Roster(), n.Advertise)
	return n.afar.Load() || slices.ContainsFunc(crew.GetGroups(), func(id uint32) bool {
		group := n.host.Group(realm.Shard(id))
		if group == nil {
			return false
		}
		e, ok := errors.AsType[*wire.Error](group.Leading())
		return ok && e.Leader == "" || group.Stuck()
	})
}

// era is that of replica.Config.
func (n *node) era(ctx context.Context, id realm.Shard) (era uint64, shared bool, err error) {
	status, err := wire.TimelineStatus.Ask(ctx, n.router, realm.Timeline, &pb.Empty{})
	if err != nil {
		return 0, false, err
	}
	standing, err := wire.Standing.Ask(ctx, n.router, id, &pb.StandingRequest{Header: &pb.Header{Shard: uint32(id)}})
	return status.Recovery.GetEra(), standing.GetPosition() >= status.Recovery.GetEra(), err
}

// Package meta is the process that hosts a replica of the timeline and of every
// shard. It only puts the parts together.
package meta

import (
	"cmp"
	"context"
	"errors"
	"fmt"
	"log/slog"
	"slices"

	"github.com/cockroachdb/pebble/v2/vfs"

	"github.com/realmfs/realmfs/internal/realm"
	"github.com/realmfs/realmfs/internal/replica"
	"github.com/realmfs/realmfs/internal/shard"
	"github.com/realmfs/realmfs/internal/timeline"
	"github.com/realmfs/realmfs/internal/wire"
	"github.com/realmfs/realmfs/internal/wire/pb"
)

// Config describes one meta node. All of a cluster's have the same Metas and Shards.
type Config struct {
	Network   wire.Network
	FS        vfs.FS
	Dir       string
	Listen    string
	Advertise string   // Listen, if empty.
	Metas     []string // The advertised names of all meta nodes, this one's included.
	Shards    int
	// KeepLogBytes is that of replica.Config.
	KeepLogBytes uint64
	Log          *slog.Logger
}

// Run serves until the context ends, or the node cannot go on.
func Run(ctx context.Context, config Config) (err error) {
	self, log := cmp.Or(config.Advertise, config.Listen), cmp.Or(config.Log, slog.Default())
	if config.Shards < 1 || config.Shards > realm.MaxShards {
		return fmt.Errorf("a cluster has 1 to %d shards, not %d", realm.MaxShards, config.Shards)
	}
	if !slices.Contains(config.Metas, self) {
		return fmt.Errorf("this node's advertised name, %s, is not among the meta nodes %v", self, config.Metas)
	}
	node := wire.NewNode(config.Network)
	line := timeline.NewMachine(config.Shards)
	machines := []replica.Machine{line}
	for id := range config.Shards {
		machines = append(machines, shard.NewMachine(realm.Shard(id+1)))
	}
	host, err := replica.Open(replica.Config{
		Node: node, FS: config.FS, Dir: config.Dir, Self: self, Members: config.Metas, Machines: machines, Log: log,
		KeepLogBytes: config.KeepLogBytes,
	})
	if err != nil {
		return err
	}
	defer func() { err = errors.Join(err, host.Close()) }()

	router := wire.NewRouter(node, &pb.Cluster{Metas: config.Metas, Shards: uint32(config.Shards)})
	timeline.Serve(line, host.Group(realm.Timeline), router, log)
	var shards []*shard.Service
	outage := func() bool { return leaderless(host, config.Shards) }
	for id, machine := range machines[1:] {
		shards = append(shards, shard.NewService(machine.(*shard.Machine), host.Group(realm.Shard(id+1)), router, outage, log))
	}
	shard.Serve(node, shards)
	serveDiscovery(node, host, router.Cluster)

	stop, err := node.Listen(config.Listen)
	if err != nil {
		return err
	}
	defer stop()
	return host.Run(ctx)
}

func serveDiscovery(node *wire.Node, host *replica.Host, cluster *pb.Cluster) {
	wire.Hello.Handle(node, func(ctx context.Context, _ *pb.Empty) (*pb.Cluster, error) {
		id, err := host.Cluster(ctx)
		return &pb.Cluster{Id: id, Metas: cluster.Metas, Shards: cluster.Shards}, err
	})
	wire.Leader.Handle(node, func(_ context.Context, header *pb.Header) (*pb.Empty, error) {
		if header.Shard > cluster.Shards {
			return nil, wire.Malformed("there is no shard %d", header.Shard)
		}
		return &pb.Empty{}, host.Group(realm.Shard(header.Shard)).Leading()
	})
}

// leaderless reports whether this node knows of no leader for some group.
func leaderless(host *replica.Host, shards int) bool {
	for group := range realm.Shard(shards + 1) {
		if e, ok := errors.AsType[*wire.Error](host.Group(group).Leading()); ok && e.Leader == "" {
			return true
		}
	}
	return false
}

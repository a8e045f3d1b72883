package sim

import (
	"context"
	"errors"
	"fmt"
	"slices"
	"time"

	"github.com/realmfs/realmfs/internal/meta/replica"
	"github.com/realmfs/realmfs/internal/placement"
	"github.com/realmfs/realmfs/internal/realm"
	"github.com/realmfs/realmfs/internal/wire"
	"github.com/realmfs/realmfs/internal/wire/pb"
	"github.com/realmfs/realmfs/internal/wire/roster"
)

// Await repeats a check until it passes. If the context ends first, it returns
// the last complaint that the ending did not cause.
func Await(ctx context.Context, check func(context.Context) error) error {
	var complaint error
	for pause := 10 * time.Millisecond; ; pause = min(2*pause, time.Second) {
		err := check(ctx)
		if err == nil {
			return nil
		}
		if complaint == nil || ctx.Err() == nil {
			complaint = err
		}
		if wire.Sleep(ctx, pause) != nil {
			return complaint
		}
	}
}

func (c *Cluster) shards() (headers []*pb.Header) {
	for shard := range c.Router.Cluster().Shards {
		headers = append(headers, &pb.Header{Shard: shard + 1})
	}
	return headers
}

// Healthy says what is wrong, unless MetasHealthy and StoresHealthy both pass.
func (c *Cluster) Healthy(ctx context.Context) error {
	if err := c.MetasHealthy(ctx); err != nil {
		return err
	}
	return c.StoresHealthy(ctx)
}

// MetasHealthy passes if every meta node is a spare, or a full member of all its
// crew's groups, and the roster is at rest.
func (c *Cluster) MetasHealthy(ctx context.Context) error {
	latest, err := c.Router.Refresh(ctx)
	if err != nil {
		return err
	}
	seated := func(address string) bool { return roster.Tenure(latest, address) != 0 }
	if len(latest.Metas) != len(c.Metas) || slices.ContainsFunc(latest.Draining, seated) || latest.Open != latest.Shards {
		return fmt.Errorf("the roster is changing: %v", latest)
	}
	for _, server := range c.Metas {
		status, err := replica.Status.Call(ctx, c.Router.Node, server.Name, &pb.Empty{})
		if err != nil {
			return err
		}
		if crew, _ := roster.Seat(latest, server.Name); status.Tenure != roster.Tenure(latest, server.Name) || len(status.Groups) != len(crew.GetGroups()) {
			return fmt.Errorf("%s has an old roster: %v", server.Name, status.Roster)
		}
		for _, group := range status.Groups {
			if status.Recovering || group.Awaits != "" {
				return fmt.Errorf("%s is not ready: %v", server.Name, group)
			}
		}
	}
	return nil
}

// StoresHealthy passes if every store is up, and says that it holds all that it should.
func (c *Cluster) StoresHealthy(ctx context.Context) error {
	timeline, err := wire.TimelineStatus.Ask(ctx, c.Router, realm.Timeline, &pb.Empty{})
	if err != nil {
		return err
	}
	if !timeline.Settled || len(present(timeline)) != len(c.Stores) || len(timeline.Map.Groups) == 0 {
		return fmt.Errorf("the placement has not settled: %v", timeline.Map)
	}
	for _, header := range c.shards() {
		header.Position = timeline.Position
		status, err := wire.ShardStatus.Ask(ctx, c.Router, realm.Shard(header.Shard), &pb.ShardStatusRequest{Header: header})
		if err != nil {
			return err
		}
		if len(status.Uninformed) > 0 {
			return fmt.Errorf("shard %d has notices for stores %v", header.Shard, status.Uninformed)
		}
	}
	for _, store := range present(timeline) {
		status, err := wire.StoreStatus.Call(ctx, c.Router.Node, store.Address, &pb.Empty{})
		if err != nil {
			return err
		}
		if store.Down || status.Incarnation != store.Incarnation || status.CaughtUp < store.Incarnation || status.Missing > 0 {
			return fmt.Errorf("%v has not caught up: %v", store, status)
		}
	}
	return nil
}

// present returns the stores that have not been removed.
func present(timeline *pb.TimelineStatus) []*pb.Store {
	return new(placement.Map).With(timeline.GetMap()).Present()
}

// NoRestores passes if no rollback or clone is under way. They outlive their clients.
func (c *Cluster) NoRestores(ctx context.Context) error {
	timeline, err := wire.TimelineStatus.Ask(ctx, c.Router, realm.Timeline, &pb.Empty{})
	if len(timeline.GetRestores()) > 0 {
		return fmt.Errorf("%d rollbacks or clones are under way", len(timeline.Restores))
	}
	return err
}

// version is a pb.Version that can be a map's key.
type version struct {
	Group, Shard    uint32
	Session, Number uint64
	Digest          realm.Digest
}

type versions map[version]bool

func (s versions) add(list ...*pb.Version) {
	for _, v := range list {
		s[version{v.Group, v.Shard, v.Session, v.Number, wire.DigestOf(v)}] = true
	}
}

// census is what can be reached from the live tree and from the snapshots.
type census struct {
	position  uint64
	live      map[uint64]bool
	snapshots uint64
	held      uint64 // Records, counted once for each snapshot.
	versions  versions
}

// Tidy passes if the cluster is healthy and keeps exactly what can be reached:
// each version that the live tree or a snapshot shows is named by its shard and
// sound on the three stores of its group, or has a whole stripe in place of those. There is no
// other, nor any lease, lock, orphan or backlog. No file may be open or changing.
func (c *Cluster) Tidy(ctx context.Context) error {
	if err := errors.Join(c.Healthy(ctx), c.NoRestores(ctx)); err != nil {
		return err
	}
	timeline, err := wire.TimelineStatus.Ask(ctx, c.Router, realm.Timeline, &pb.Empty{})
	if err != nil {
		return err
	}
	inodes, old, err := c.idleShards(ctx, timeline.Position)
	if err != nil {
		return err
	}
	found := &census{position: timeline.Position, live: map[uint64]bool{}, versions: versions{}}
	if err := c.count(ctx, found, 0, uint64(realm.Root)); err != nil {
		return err
	}
	if inodes != uint64(len(found.live)) || timeline.Snapshots != found.snapshots || old > found.held {
		return fmt.Errorf("%d inodes, %d snapshots and %d old records are kept, but %d, %d and at most %d can be reached",
			inodes, timeline.Snapshots, old, len(found.live), found.snapshots, found.held)
	}
	for _, store := range present(timeline) {
		if err := c.checkStore(ctx, store, new(placement.Map).With(timeline.Map), found.versions); err != nil {
			return err
		}
	}
	return c.checkNames(ctx, timeline.Map.Groups, found.versions)
}

func (c *Cluster) idleShards(ctx context.Context, position uint64) (inodes, old uint64, err error) {
	for _, header := range c.shards() {
		header.Position = position
		status, err := wire.ShardStatus.Ask(ctx, c.Router, realm.Shard(header.Shard), &pb.ShardStatusRequest{Header: header})
		if err != nil {
			return 0, 0, err
		}
		if status.TrimBacklog+status.Leases+status.Undecided+status.Coding.GetBacklog() > 0 {
			return 0, 0, fmt.Errorf("shard %d has not drained: %v", header.Shard, status)
		}
		audit, err := wire.Audit.Ask(ctx, c.Router, realm.Shard(header.Shard), &pb.AuditRequest{Header: header})
		if err != nil || len(audit.Problems) > 0 {
			return 0, 0, errors.Join(err, fmt.Errorf("the audit of shard %d failed: %q", header.Shard, audit.GetProblems()))
		}
		inodes, old = inodes+status.Inodes, old+status.OldRecords
	}
	return inodes, old, nil
}

// count adds an inode, all below it, and a live directory's snapshots. It reads
// from the shards, so that no client's cache or mistake plays a part.
func (c *Cluster) count(ctx context.Context, found *census, snapshot, ino uint64) error {
	shard := realm.Ino(ino).Shard()
	header := &pb.Header{Shard: uint32(shard), Position: found.position}
	if snapshot == 0 {
		found.live[ino] = true
	} else {
		found.held += 2 // The inode and its entry.
	}
	if !realm.Ino(ino).IsDir() {
		// A sparse file may go on for a petabyte after its last object.
		for first, end, seen := uint64(0), uint64(1), uint64(0); first*realm.ObjectSize < end; first += wire.MaxObjectsPerPage {
			request := &pb.StatRequest{Header: header, Snapshot: snapshot, Ino: ino, FirstObject: first, Objects: wire.MaxObjectsPerPage}
			stat, err := wire.Stat.Ask(ctx, c.Router, shard, request)
			if err != nil {
				return fmt.Errorf("inode %d in snapshot %d: %w", ino, snapshot, err)
			}
			end = stat.Inode.Size
			for _, object := range stat.Objects {
				if err := c.countVersion(ctx, found, header, object.Version); err != nil {
					return err
				}
				found.held += min(snapshot, 1)
				seen += uint64(object.Length)
			}
			if seen == stat.Inode.Allocated && end > 1<<40 {
				break
			}
		}
		return nil
	}

	if snapshot != 0 {
		found.held += uint64(c.Router.Cluster().Shards) // Each has its own record of the directory's parent.
	}
	for request := (&pb.ListRequest{Header: header, Snapshot: snapshot, Dir: ino, Limit: 1000}); ; {
		page, err := wire.List.Ask(ctx, c.Router, shard, request)
		if err != nil {
			return fmt.Errorf("directory %d in snapshot %d: %w", ino, snapshot, err)
		}
		for _, entry := range page.Entries {
			if err := c.count(ctx, found, snapshot, entry.Ino); err != nil {
				return err
			}
			request.After = entry.Name
		}
		if !page.More {
			break
		}
	}
	if snapshot != 0 {
		return nil
	}
	holders, err := wire.Snapshots.Ask(ctx, c.Router, shard, &pb.SnapshotsRequest{Header: header, Dir: ino})
	for _, holder := range holders.GetSnapshots() {
		if holder.Dir == ino && err == nil {
			found.snapshots++
			err = c.count(ctx, found, holder.Sequence, ino)
		}
	}
	return err
}

// countVersion adds a version, or all the pieces of its stripe. Its label must be true.
func (c *Cluster) countVersion(ctx context.Context, found *census, header *pb.Header, v *pb.Version) error {
	if v.Column == 0 {
		found.versions.add(v)
		return nil
	}
	in, err := wire.FindStripe.Ask(ctx, c.Router, realm.Shard(header.Shard), &pb.FindStripeRequest{Header: header, Version: v})
	if err != nil || in.Stripe.GetId() != v.Stripe || placement.Piece(in.Stripe, int(in.Slot)).Group != v.Column {
		return errors.Join(err, fmt.Errorf("the label of version %v is not true", v))
	}
	for _, piece := range placement.Contents(in.Stripe) {
		found.versions.add(piece)
	}
	return nil
}

func (c *Cluster) checkStore(ctx context.Context, store *pb.Store, cluster *placement.Map, reachable versions) error {
	want := versions{}
	for v := range reachable {
		for _, member := range cluster.Group(v.Group).Members {
			if member == store.Id {
				want[v] = true
			}
		}
	}
	status, err := wire.StoreStatus.Call(ctx, c.Router.Node, store.Address, &pb.Empty{})
	if err != nil {
		return err
	}
	have, err := c.inventory(ctx, store, cluster.GroupsAndColumns())
	if err != nil {
		return err
	}
	if err := sameVersions(store.Address, have, want); err != nil {
		return err
	}
	if status.Versions != uint64(len(want)) || status.Staged > 0 || len(want) == 0 && status.StoredBytes > 0 {
		return fmt.Errorf("%s holds %d versions, all committed, but says %v", store.Address, len(want), status)
	}
	return nil
}

// inventory fails if a version is damaged.
func (c *Cluster) inventory(ctx context.Context, store *pb.Store, groups []*pb.Group) (versions, error) {
	have := versions{}
	for _, group := range groups {
		for request := (&pb.InventoryRequest{Group: group.Id, Verify: true}); ; {
			page, err := wire.Inventory.Call(ctx, c.Router.Node, store.Address, request)
			if err != nil || len(page.Damaged) > 0 {
				return nil, errors.Join(err, fmt.Errorf("the inventory of %s failed: damaged: %v", store.Address, page.GetDamaged()))
			}
			have.add(page.Versions...)
			if request.After = page.Resume; page.Resume == nil {
				break
			}
		}
	}
	return have, nil
}

func (c *Cluster) checkNames(ctx context.Context, groups []*pb.Group, reachable versions) error {
	named, err := c.named(ctx, groups)
	if err != nil {
		return err
	}
	return sameVersions("the shards' list of names", named, reachable)
}

func (c *Cluster) named(ctx context.Context, groups []*pb.Group) (versions, error) {
	named := versions{}
	for _, header := range c.shards() {
		for _, group := range groups {
			for request := (&pb.NamedRequest{Header: header, Group: group.Id}); ; {
				page, err := wire.Named.Ask(ctx, c.Router, realm.Shard(header.Shard), request)
				if err != nil {
					return nil, err
				}
				if named.add(page.Versions...); !page.More {
					break
				}
				request.After = page.Versions[len(page.Versions)-1]
			}
		}
	}
	return named, nil
}

func sameVersions(who string, have, want versions) error {
	for v := range want {
		if !have[v] {
			return fmt.Errorf("%s lacks version %+v", who, v)
		}
	}
	for v := range have {
		if !want[v] {
			return fmt.Errorf("%s has version %+v, which it should not keep", who, v)
		}
	}
	return nil
}

package timeline

import (
	"cmp"
	"context"
	"maps"
	"net"
	"slices"
	"strings"
	"syscall"
	"time"

	"github.com/cockroachdb/pebble/v2"

	"github.com/realmfs/realmfs/internal/level"
	"github.com/realmfs/realmfs/internal/meta/kv"
	"github.com/realmfs/realmfs/internal/meta/saved"
	"github.com/realmfs/realmfs/internal/placement"
	"github.com/realmfs/realmfs/internal/realm"
	"github.com/realmfs/realmfs/internal/wire"
	"github.com/realmfs/realmfs/internal/wire/pb"
)

func (u update) join(request *pb.JoinRequest) any {
	id, returning := request.Id, request.Era != u.era()
	if returning && u.cluster.Store(id).GetAddress() != request.Address {
		id = 0 // It may have got its id in the history that was lost, and another store may have that now.
	}
	if id == 0 || u.level() >= level.One && u.hasJoinedAsAnother(request) {
		id = uint32(len(u.cluster.Stores) + 1)
		for _, store := range u.cluster.Stores {
			// The nonce tells a late repeat of a removed store's request from a new store.
			if store.Address == request.Address && (!store.Removed || kv.GetUint(u.state, joinKeys.Uint(uint64(store.Id))) == request.Nonce) {
				id = store.Id
			}
		}
	} else if u.cluster.Store(id) == nil {
		return wire.Refused(syscall.ENOENT)
	}
	old := u.cluster.Store(id)
	if old.GetRemoved() {
		return errRemoved(id, u.totals.Recovery)
	}
	if key := joinKeys.Uint(uint64(id)); old == nil || kv.GetUint(u.state, key) != request.Nonce {
		kv.PutUint(u.state, key, request.Nonce)
		store := &pb.Store{
			Id: id, Address: request.Address, Domain: request.Domain, Capacity: request.Capacity,
			Full: old.GetFull(), Draining: old.GetDraining(),
			MaintenanceUntil: old.GetMaintenanceUntil(), MaintenanceEnded: old.GetMaintenanceEnded(),
		}
		change := &pb.MapChange{Stores: []*pb.Store{store}}
		if returning || id != request.Id && u.level() >= level.One {
			change.Groups = u.cluster.WithFormer(id, request.Held)
		}
		if returning && request.Restores > 0 && request.Restores <= realm.MaxRestores {
			u.totals.Restores = max(u.totals.Restores, request.Restores+realm.RestoreGap)
		}
		u.changeMap(change)
	}
	return &pb.JoinReply{
		Id: id, Incarnation: u.cluster.Store(id).Incarnation, Map: u.cluster.Since(0), Roster: u.roster,
		Recovery: u.totals.Recovery, Restores: u.totals.Restores, Point: u.point(), Backups: u.totals.Backups,
	}
}

// hasJoinedAsAnother recognises the repeat of a request that has been given a new id.
func (u update) hasJoinedAsAnother(request *pb.JoinRequest) bool {
	return slices.ContainsFunc(u.cluster.Stores, func(store *pb.Store) bool {
		return store.Id != request.Id && store.Address == request.Address && kv.GetUint(u.state, joinKeys.Uint(uint64(store.Id))) == request.Nonce
	})
}

func (u update) changeMap(change *pb.MapChange) {
	if placement.Stamp(change, u.next()) {
		u.totals.Reshuffled = u.next()
	}
	if len(u.cluster.Groups) == 0 && len(change.Groups) > 0 {
		u.totals.Unused = true
	}
	u.cluster = u.cluster.With(change)
	saved.Change(u.state, mapKeys, change)
	u.emit(&pb.Event{What: &pb.Event_Map{Map: change}})
}

func (l *leader) join(ctx context.Context, request *pb.JoinRequest) (*pb.JoinReply, error) {
	if _, _, err := net.SplitHostPort(request.Address); err != nil || request.Nonce == 0 || len(request.Address)+len(request.Domain) > maxLabel {
		return nil, wire.Malformed("a store needs a nonce, and a HOST:PORT and domain of at most %d bytes", maxLabel)
	}
	if err := l.checkWitness(ctx, request.Address, cmp.Or(request.Seen, &pb.LogPoint{Era: request.Era})); err != nil {
		return nil, err
	}
	if err := l.adoptNote(ctx, request); err != nil {
		return nil, err
	}
	if l.runsElsewhere(ctx, request) {
		l.log.Warn("a disk has the id of a store that runs at another address, and joins under another", "store", request.Id, "address", request.Address)
		request.Id = 0
	}
	if l.inheritedRemovedID(request) {
		l.log.Warn("a disk has got a removed store's id in a history that was undone, and joins under another", "store", request.Id, "address", request.Address)
		request.Id = 0
	}
	request.Domain = l.spell(request.Domain)
	reply, err := propose[pb.JoinReply](ctx, l, &pb.TimelineCommand{What: &pb.TimelineCommand_Join{Join: request}})
	if err != nil {
		return nil, err
	}
	reply.Secret, reply.Point = l.secret, l.tell(reply.Id, reply.Point)
	l.log.Info("store joined", "store", reply.Id, "address", request.Address, "incarnation", reply.Incarnation)
	l.mu.Lock()
	defer l.mu.Unlock()
	l.health[reply.Id], l.joined = l.health[reply.Id].Joined(), true
	return reply, nil
}

// spell returns the cluster's spelling of a failure domain. The first stores of a new one may join all at once.
func (l *leader) spell(domain string) string {
	if spelling, known := l.clusterMap().Spelling(domain); known {
		return spelling
	}
	spelling, _ := l.newDomains.LoadOrStore(placement.DomainKey(domain), strings.TrimSpace(domain))
	return spelling.(string)
}

// runsElsewhere tells a disk that has moved from one that has been replaced or copied. If the other
// is only away for now, it is the one that will be given a new id, when it joins again.
func (l *leader) runsElsewhere(ctx context.Context, request *pb.JoinRequest) bool {
	known := l.clusterMap().Store(request.Id)
	if known == nil || known.Removed || known.Address == request.Address {
		return false
	}
	call, cancel := context.WithTimeout(ctx, wire.LongPoll)
	defer cancel()
	status, _ := wire.StoreStatus.Call(call, l.router.Node, known.Address, &pb.Empty{})
	return status.GetId() == request.Id
}

// inheritedRemovedID tells the disk that was removed from one that only has its id. An id means nothing outside the
// history that gave it: while an older backup is served, a disk gets the id of its predecessor at the same address.
// The removed disk has last heard from a leader whose reign this log knows.
func (l *leader) inheritedRemovedID(request *pb.JoinRequest) (inherited bool) {
	l.group.View(func(state pebble.Reader) {
		m, seen := l.machine, request.Seen
		knownReign := seen.GetEra() == request.Era && seen.GetReign() != 0 && kv.GetUint(state, reignKeys.Uint(seen.Reign)) != 0
		inherited = m.cluster.Store(request.Id).GetRemoved() && request.Era != m.era() && !knownReign
	})
	return inherited
}

func (l *leader) report(ctx context.Context, request *pb.ReportRequest) (reply *pb.ReportReply, _ error) {
	l.credentials.note(ctx)
	var address string
	l.group.View(func(pebble.Reader) { address = l.machine.cluster.Store(request.Status.GetId()).GetAddress() })
	if err := l.checkWitness(ctx, address, request.Seen); err != nil {
		return nil, err
	}
	l.group.View(func(pebble.Reader) {
		m := l.machine
		reply = &pb.ReportReply{Position: m.totals.Position, Map: l.mapNews.since(m.cluster, realm.Position(request.MapPosition))}
		reply.Roster, reply.Recovery, reply.Restores = m.rosterAfter(request.RosterVersion), m.totals.Recovery, m.totals.Restores
		reply.Backups = m.totals.Backups
		for _, event := range slices.Backward(m.fenced) {
			if event.Position <= request.FencedAfter {
				break
			}
			reply.Fenced = append(reply.Fenced, event.GetEnded())
		}
		store := m.cluster.Store(request.Status.GetId())
		if store == nil {
			return
		}
		if reply.Point = l.tell(store.Id, m.point()); store.Incarnation == request.Status.Incarnation {
			l.mu.Lock()
			defer l.mu.Unlock()
			l.health[store.Id] = l.health[store.Id].Reported(request.Status)
		}
	})
	return reply, nil
}

func (l *leader) countSpare() {
	spare := placement.Spare(l.clusterMap(), l.storeHealth())
	l.mu.Lock()
	defer l.mu.Unlock()
	l.spare = spare
}

func (l *leader) tendMap() {
	defer l.countSpare() // With the groups that are made now.
	cluster := l.clusterMap()
	l.mu.Lock()
	for _, store := range cluster.Stores {
		health, known := l.health[store.Id]
		if !known && store.Down {
			// Leaders that come and go must not put off repair for good.
			health.Silent = min(max(time.Since(time.Unix(0, store.DownSince)), 0), l.config.OutAfter-inheritedGrace)
		}
		l.health[store.Id] = health.After(tick)
	}
	l.sumSpaceLocked(cluster)
	// Stores that start together are placed together, so that nothing has to move.
	wait := l.joined
	l.joined = false
	l.mu.Unlock()
	if wait {
		return
	}
	if change := l.pacer.Plan(cluster, l.storeHealth(), l.policy()); change != nil {
		_ = l.replan(l.ctx, cluster, change) // A failure is tried again at the next tick.
	}
}

func (l *leader) plan(cluster *placement.Map) *pb.MapChange {
	return placement.Plan(cluster, l.storeHealth(), l.policy())
}

func (l *leader) policy() placement.Policy {
	policy := placement.Policy{OutAfter: l.config.OutAfter, Now: time.Now()}
	l.group.View(func(pebble.Reader) { policy.Keeping = l.machine.totals.Recovery.GetPending() })
	return policy
}

func (l *leader) storeHealth() map[uint32]placement.Health {
	l.mu.Lock()
	defer l.mu.Unlock()
	return maps.Clone(l.health)
}

func (l *leader) clusterMap() (cluster *placement.Map) {
	l.group.View(func(pebble.Reader) { cluster = l.machine.cluster })
	return cluster
}

func (l *leader) arrangeStores(ctx context.Context, request *pb.ArrangeStoresRequest) (*pb.MapChange, error) {
	if err := l.group.Barrier(ctx); err != nil {
		return nil, err
	}
	cluster, health := l.clusterMap(), l.storeHealth()
	if slices.ContainsFunc(cluster.Stores, func(store *pb.Store) bool { return !store.Down && health[store.Id].Status == nil }) {
		return nil, wire.Unavailable("the timeline's leader has yet to hear which stores are up")
	}
	policy := l.policy()
	l.group.View(func(pebble.Reader) {
		policy.Backups, policy.Unaccepted = len(l.machine.totals.Backups.GetKept()) > 0, l.machine.unaccepted()
	})
	change, refusal := placement.Arrange(cluster, health, request, policy)
	return l.grant(ctx, cluster, change, refusal)
}

func (l *leader) setCoding(ctx context.Context, request *pb.SetCodingRequest) (*pb.MapChange, error) {
	if err := l.group.Barrier(ctx); err != nil {
		return nil, err
	}
	cluster := l.clusterMap()
	change, refusal := placement.SetCoding(cluster, request)
	return l.grant(ctx, cluster, change, refusal)
}

// grant answers an operator's request to change the map. The caller sees from the answer whether it must ask again.
func (l *leader) grant(ctx context.Context, cluster *placement.Map, change *pb.MapChange, refusal error) (*pb.MapChange, error) {
	if refusal != nil {
		return nil, wire.Denied(syscall.EINVAL, "%v", refusal)
	}
	if change != nil {
		if err := l.replan(ctx, cluster, change); err != nil {
			return nil, err
		}
	}
	return l.clusterMap().Since(0), nil
}

// replan commits a change, which has no effect if the map has changed meanwhile.
func (l *leader) replan(ctx context.Context, base *placement.Map, change *pb.MapChange) error {
	replan := &pb.TimelineCommand_Replan{Base: uint64(base.Position), Change: change}
	if _, err := propose[pb.Empty](ctx, l, &pb.TimelineCommand{What: &pb.TimelineCommand_Replan_{Replan: replan}}); err != nil {
		return err
	}
	for _, store := range change.Stores {
		l.log.Info("store changed", "store", store.Id, "address", store.Address,
			"down", store.Down, "out", store.Out, "full", store.Full, "draining", store.Draining, "removed", store.Removed,
			"maintenance", placement.InMaintenance(store))
	}
	if len(change.Groups) > 0 {
		l.log.Info("groups changed", "groups", len(change.Groups))
	}
	return nil
}

func errRemoved(id uint32, recovery *pb.Recovery) error {
	if recovery.GetPending() {
		return wire.Denied(syscall.EIDRM, "store %d has been removed from the cluster: keep its data until the recovery is accepted, "+
			"since another backup, or a better disk of a meta, may need it", id)
	}
	return wire.Denied(syscall.EIDRM, "store %d has been removed from the cluster: if 'realmfs fsck' lists no file as lost or given up, "+
		"empty its data directory, and it will join as a new store", id)
}

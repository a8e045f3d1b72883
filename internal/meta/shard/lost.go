package shard

import (
	"context"
	"slices"
	"time"

	"github.com/cockroachdb/pebble/v2"

	"github.com/realmfs/realmfs/internal/level"
	"github.com/realmfs/realmfs/internal/meta/kv"
	"github.com/realmfs/realmfs/internal/meta/shard/records"
	"github.com/realmfs/realmfs/internal/placement"
	"github.com/realmfs/realmfs/internal/realm"
	"github.com/realmfs/realmfs/internal/wire"
	"github.com/realmfs/realmfs/internal/wire/pb"
)

// lossesPerPage is how many objects are looked at while commits wait.
const lossesPerPage = 256

// sourcelessFor is longer than a store ever pauses between its tries at a version that has no copy.
const sourcelessFor = 15 * time.Minute

// hasSourceless reports whether the shard may name versions that have no copy, and have not been given up.
func (l *leader) hasSourceless() bool {
	heard := l.sourceless.Load()
	return heard != nil && time.Since(*heard) < sourcelessFor
}

func (l *leader) locate(ctx context.Context, request *pb.LocateRequest) (*pb.LocateReply, error) {
	if err := l.barrier(ctx); err != nil {
		return nil, err
	}
	var frozen *kv.State
	l.group.View(func(state pebble.Reader) { frozen = state.(*kv.State).Freeze() })
	return records.Locate(frozen, l.machine.keys.records, l.machine.id, request), l.thaw(frozen)
}

func (l *leader) giveUp(ctx context.Context, request *pb.LossRequest) (*pb.Empty, error) {
	if err := l.checkOwnPage(request.Versions); err != nil {
		return nil, err
	}
	l.log.Warn("an operator gives versions up for lost", "versions", len(request.Versions), "credential", wire.Caller(ctx).Name)
	return &pb.Empty{}, l.run(ctx, &pb.ShardCommand{What: &pb.ShardCommand_GiveUp{GiveUp: request}})
}

func (l *leader) found(ctx context.Context, request *pb.LossRequest) (*pb.Empty, error) {
	if err := l.checkOwnPage(request.Versions); err != nil {
		return nil, err
	}
	l.log.Info("a store has versions that were given up", "versions", len(request.Versions))
	return &pb.Empty{}, l.run(ctx, &pb.ShardCommand{What: &pb.ShardCommand_Found{Found: request}})
}

func (l *leader) losses(ctx context.Context, request *pb.LossesRequest) (*pb.LossesReply, error) {
	if err := l.barrier(ctx); err != nil {
		return nil, err
	}
	if request.Ino != 0 {
		return l.lossesOfFile(ctx, request)
	}
	if err := l.checkOwnPage(request.Versions); err != nil {
		return nil, err
	}
	reply := &pb.LossesReply{Sourceless: l.hasSourceless()}
	for versions := range slices.Chunk(request.Versions, trimBudget) { // Commits get their turn in between.
		l.group.View(func(state pebble.Reader) {
			reply.GivenUp = reply.GivenUp || slices.ContainsFunc(versions, l.machine.records.Read(state).IsGivenUp)
		})
	}
	return reply, nil
}

// lossesOfFile counts a page in objects, so that holes cost nothing.
func (l *leader) lossesOfFile(ctx context.Context, request *pb.LossesRequest) (*pb.LossesReply, error) {
	if err := l.catchUp(ctx, request.Snapshot); err != nil {
		return nil, err
	}
	reply, ino, at := &pb.LossesReply{}, realm.Ino(request.Ino), realm.Position(request.Snapshot)
	_, err := l.view(request.Snapshot, func(r records.Reader) error {
		file, err := scopeOf(ctx, r).stat(request.Header.Session, ino, at)
		if err != nil {
			return err
		}
		count := 0
		for object := range r.Objects(ino, request.FirstObject, objectCount(file.Size), at) {
			if count++; count > lossesPerPage {
				reply.Resume = object.Index
				break
			}
			if r.IsGivenUp(object.Version) && !records.Hidden(file, object) {
				reply.GivenUp = true
				break
			}
		}
		return nil
	})
	return reply, err
}

func (l *leader) checkOwnPage(versions []*pb.Version) error {
	id := l.machine.id
	if len(versions) > wire.MaxVersionsPerPage || slices.ContainsFunc(versions, func(v *pb.Version) bool { return realm.Shard(v.Shard) != id }) {
		return wire.Malformed("shard %d speaks for its own versions, a page at a time", id)
	}
	return nil
}

// markGivenUp has the stores ask about the versions. One that has just come back with a copy then reports it as found.
func (u *update) markGivenUp(versions []*pb.Version) {
	for _, version := range versions {
		if u.SetGivenUp(version, true) && u.Level >= level.Five {
			holders := placement.Holders(u.cluster.Group(version.Group))
			u.notifyStores(holders, false, func(n *pb.Notices) { n.Unsettled = append(n.Unsettled, version) })
		}
	}
}

// found has the versions repaired, as if they had just been committed.
func (u *update) found(versions []*pb.Version) {
	for _, version := range versions {
		if u.SetGivenUp(version, false) {
			u.notify(version, false, func(n *pb.Notices) { n.Keep = append(n.Keep, version) })
		}
	}
}

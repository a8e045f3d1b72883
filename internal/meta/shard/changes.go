package shard

import (
	"context"
	"errors"
	"slices"
	"syscall"

	"github.com/cockroachdb/pebble/v2"

	"github.com/realmfs/realmfs/internal/meta/kv"
	"github.com/realmfs/realmfs/internal/meta/shard/records"
	"github.com/realmfs/realmfs/internal/realm"
	"github.com/realmfs/realmfs/internal/wire"
	"github.com/realmfs/realmfs/internal/wire/pb"
)

// awaitEarlier comes first in a request that needs two states of the tree.
func (l *leader) awaitEarlier(ctx context.Context, request *pb.ChangesRequest) error {
	if request.From == 0 || request.To != 0 && request.To < request.From {
		return wire.Malformed("changes go from a snapshot to a later one, or to the live tree")
	}
	return l.catchUp(ctx, request.From)
}

// checkBoth is called in a View of the later state.
func (l *leader) checkBoth(s scope, request *pb.ChangesRequest) error {
	if s.Snapshot(realm.Position(request.From)) == nil {
		return wire.Refused(syscall.ENOENT)
	}
	if s.Snapshot(realm.Position(request.From)).RemainsSince != 0 || s.Snapshot(realm.Position(request.To)).GetRemainsSince() != 0 {
		return errLostPart // A difference would pass for complete.
	}
	if dir := realm.Ino(request.Dir); !s.hasDir(dir, realm.Position(request.From)) || !s.hasDir(dir, realm.Position(request.To)) {
		return errHidden
	}
	return l.machine.checkSettled(s.Reader, request.Dir, realm.Position(request.To))
}

func (l *leader) changedInodes(ctx context.Context, request *pb.ChangesRequest) (reply *pb.ChangedInodes, err error) {
	if err := l.awaitEarlier(ctx, request); err != nil {
		return nil, err
	}
	reply = &pb.ChangedInodes{}
	reply.Position, err = l.search(ctx, request.To,
		func(r records.Reader) error { return l.checkBoth(scopeOf(ctx, r), request) },
		func(r records.Reader) { reply.Pairs, reply.Resume = scopeOf(ctx, r).changedInodes(request) })
	if errors.Is(err, errHidden) && l.joinedAfter(request.From) {
		// This shard cannot tell where the directory was then, and has nothing of that time to hide.
		return reply, nil
	}
	return reply, err
}

// changedInodes returns a page for this caller, and where the next begins.
func (s scope) changedInodes(request *pb.ChangesRequest) (pairs []*pb.ChangedInodes_Pair, resume []byte) {
	var after realm.Ino
	if len(request.Resume) == 8 {
		after = realm.Ino(kv.Key(request.Resume).UintAt(0))
	}
	from, to := realm.Position(request.From), realm.Position(request.To)
	pairs, last := s.ChangedInodes(realm.Ino(request.Dir), from, to, after)
	// The snapshot may be that of a directory below, and have left the subtree with it.
	pairs = slices.DeleteFunc(pairs, func(pair *pb.ChangedInodes_Pair) bool { return !s.has(pair.Was, from) })
	for _, pair := range pairs {
		pair.Was, pair.Now = s.shown(pair.Was, from), s.shown(pair.Now, to)
		if !s.has(pair.Now, to) {
			pair.Now = nil // It has been moved out.
		}
	}
	if last != 0 {
		resume = kv.Key(nil).Uint(uint64(last))
	}
	return pairs, resume
}

// joinedAfter reports whether this shard was added after a snapshot had been taken.
func (l *leader) joinedAfter(snapshot uint64) (after bool) {
	l.group.View(func(pebble.Reader) { after = snapshot <= l.machine.totals.Joined })
	return after
}

func (l *leader) changedEntries(ctx context.Context, request *pb.ChangesRequest) (reply *pb.ChangedEntries, err error) {
	if err := l.awaitEarlier(ctx, request); err != nil {
		return nil, err
	}
	reply = &pb.ChangedEntries{}
	reply.Position, err = l.read(ctx, request.To, func(r records.Reader) error {
		if err := l.checkBoth(scopeOf(ctx, r), request); err != nil {
			return err
		}
		reply.Pairs, reply.Resume = r.ChangedEntries(realm.Ino(request.Dir), realm.Position(request.From), realm.Position(request.To), request.Resume)
		return nil
	})
	return reply, err
}

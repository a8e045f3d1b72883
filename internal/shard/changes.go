package shard

import (
	"context"
	"errors"
	"syscall"

	"github.com/cockroachdb/pebble/v2"

	"github.com/realmfs/realmfs/internal/kv"
	"github.com/realmfs/realmfs/internal/realm"
	"github.com/realmfs/realmfs/internal/shard/records"
	"github.com/realmfs/realmfs/internal/wire"
	"github.com/realmfs/realmfs/internal/wire/pb"
)

// readBoth is read, for a request that needs two states of the tree.
func (l *leader) readBoth(ctx context.Context, request *pb.ChangesRequest, use func(records.Reader)) (uint64, error) {
	if request.From == 0 || request.To != 0 && request.To < request.From {
		return 0, wire.Malformed("changes go from a snapshot to a later one, or to the live tree")
	}
	if err := l.catchUp(ctx, request.From); err != nil {
		return 0, err
	}
	return l.read(ctx, request.To, func(r records.Reader) error {
		if r.Snapshot(realm.Position(request.From)) == nil {
			return wire.Refused(syscall.ENOENT)
		}
		s, dir := scopeOf(ctx, r), realm.Ino(request.Dir)
		if !s.hasDir(dir, realm.Position(request.From)) || !s.hasDir(dir, realm.Position(request.To)) {
			return errHidden
		}
		if err := l.machine.checkSettled(r, request.Dir, realm.Position(request.To)); err != nil {
			return err
		}
		use(r)
		return nil
	})
}

// changedInodes reads a frozen state, so that commits go on meanwhile.
func (l *leader) changedInodes(ctx context.Context, request *pb.ChangesRequest) (*pb.ChangedInodes, error) {
	var after realm.Ino
	if len(request.Resume) == 8 {
		after = realm.Ino(kv.Key(request.Resume).UintAt(0))
	}
	var frozen *kv.State
	position, err := l.readBoth(ctx, request, func(r records.Reader) { frozen = r.Freeze() })
	if errors.Is(err, errHidden) && l.joinedAfter(request.From) {
		// This shard cannot tell where the directory was then, and has nothing of that time to hide.
		return &pb.ChangedInodes{Position: position}, nil
	} else if err != nil {
		return nil, err
	}
	r := records.Load(frozen, l.machine.keys.records, l.machine.id).Read(frozen)
	pairs, last := r.ChangedInodes(realm.Ino(request.Dir), realm.Position(request.From), realm.Position(request.To), after)
	s := scopeOf(ctx, r)
	for _, pair := range pairs {
		pair.Was, pair.Now = s.shown(pair.Was, realm.Position(request.From)), s.shown(pair.Now, realm.Position(request.To))
		if !s.has(pair.Now, realm.Position(request.To)) {
			pair.Now = nil // It has been moved out.
		}
	}
	reply := &pb.ChangedInodes{Position: position, Pairs: pairs}
	if last != 0 {
		reply.Resume = kv.Key(nil).Uint(uint64(last))
	}
	return reply, l.thaw(frozen)
}

// joinedAfter reports whether this shard was added after a snapshot had been taken.
func (l *leader) joinedAfter(snapshot uint64) (after bool) {
	l.group.View(func(pebble.Reader) { after = snapshot <= l.machine.totals.Joined })
	return after
}

func (l *leader) changedEntries(ctx context.Context, request *pb.ChangesRequest) (reply *pb.ChangedEntries, err error) {
	reply = &pb.ChangedEntries{}
	reply.Position, err = l.readBoth(ctx, request, func(r records.Reader) {
		reply.Pairs, reply.Resume = r.ChangedEntries(realm.Ino(request.Dir), realm.Position(request.From), realm.Position(request.To), request.Resume)
	})
	return reply, err
}

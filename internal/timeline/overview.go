package timeline

import (
	"bytes"
	"context"
	"slices"
	"time"

	"github.com/cockroachdb/pebble/v2"

	"github.com/realmfs/realmfs/internal/kv"
	"github.com/realmfs/realmfs/internal/wire"
	"github.com/realmfs/realmfs/internal/wire/pb"
)

// catalogPage keeps commands waiting while it is read, so it is small.
const catalogPage = 256

// pathOf returns a directory's path from the root, or nil if it has none.
func pathOf(state pebble.Reader, ino uint64) []byte {
	var names [][]byte
	for {
		dir := readDir(state, ino)
		if dir == nil {
			return nil
		}
		if dir.Parent == 0 {
			slices.Reverse(names)
			return append([]byte("/"), bytes.Join(names, []byte("/"))...)
		}
		names, ino = append(names, dir.Name), dir.Parent
	}
}

func (l *leader) catalog(ctx context.Context, request *pb.CatalogRequest) (*pb.CatalogReply, error) {
	if err := l.group.Barrier(ctx); err != nil {
		return nil, err
	}
	reply := &pb.CatalogReply{}
	l.group.View(func(state pebble.Reader) {
		var current *pb.CatalogReply_Realm
		count := 0
		for key, value := range kv.Range(state, snapshotKeys.Bytes(request.Resume), snapshotKeys.End()) {
			if count++; count > catalogPage {
				reply.Resume = bytes.Clone(key[len(snapshotKeys):])
				return
			}
			snapshot := kv.Decode[pb.Snapshot](value)
			if !inside(state, wire.Caller(ctx), snapshot.Dir) {
				continue
			}
			if current == nil || current.Snapshots[0].Dir != snapshot.Dir {
				current = &pb.CatalogReply_Realm{Path: pathOf(state, snapshot.Dir)}
				reply.Realms = append(reply.Realms, current)
			}
			current.Snapshots = append(current.Snapshots, snapshot)
		}
	})
	return reply, nil
}

func (l *leader) saveTimes(context.Context, *pb.Empty) (*pb.SaveTimes, error) {
	l.mu.Lock()
	defer l.mu.Unlock()
	return l.saves.Summary(time.Now()), nil
}

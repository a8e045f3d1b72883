package timeline

import (
	"bytes"
	"context"
	"slices"
	"time"

	"github.com/cockroachdb/pebble/v2"

	"github.com/realmfs/realmfs/internal/credential"
	"github.com/realmfs/realmfs/internal/meta/kv"
	"github.com/realmfs/realmfs/internal/wire"
	"github.com/realmfs/realmfs/internal/wire/pb"
)

// catalogPage is how many snapshots are read at a time.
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
	// A page ends only behind a snapshot that it shows, since the place to resume has that one's name.
	reply := &pb.CatalogReply{}
	err := l.browse(ctx, func(state pebble.Reader) {
		for from := snapshotKeys.Bytes(request.Resume); from != nil && len(reply.Realms) == 0 && ctx.Err() == nil; {
			reply, from = readCatalog(state, wire.Caller(ctx), from)
		}
	})
	return reply, err
}

// readCatalog returns what a caller may see of the next few snapshots, and the key of the first that it has not read, if any.
func readCatalog(state pebble.Reader, caller credential.Holder, from kv.Key) (page *pb.CatalogReply, next kv.Key) {
	page = &pb.CatalogReply{}
	var current *pb.CatalogReply_Realm
	var behindShown kv.Key
	count, size := 0, 0
	for key, value := range kv.Range(state, from, snapshotKeys.End()) {
		if count++; count > catalogPage || size > wire.MaxPathsPerPage {
			page.Resume = bytes.TrimPrefix(behindShown, snapshotKeys)
			return page, bytes.Clone(key)
		}
		snapshot := kv.Decode[pb.Snapshot](value)
		if !inside(state, caller, snapshot.Dir) {
			continue
		}
		if current == nil || current.Snapshots[0].Dir != snapshot.Dir {
			current = &pb.CatalogReply_Realm{Path: pathOf(state, snapshot.Dir)}
			page.Realms, size = append(page.Realms, current), size+len(current.Path)
		}
		current.Snapshots, behindShown = append(current.Snapshots, snapshot), key.Next()
	}
	return page, nil
}

func (l *leader) saveTimes(context.Context, *pb.Empty) (*pb.SaveTimes, error) {
	l.mu.Lock()
	defer l.mu.Unlock()
	return l.saves.Summary(time.Now()), nil
}

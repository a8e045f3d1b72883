package timeline

import (
	"context"
	"slices"

	"github.com/cockroachdb/pebble/v2"

	"github.com/realmfs/realmfs/internal/credential"
	"github.com/realmfs/realmfs/internal/realm"
	"github.com/realmfs/realmfs/internal/wire"
	"github.com/realmfs/realmfs/internal/wire/activity"
	"github.com/realmfs/realmfs/internal/wire/pb"
)

const (
	// maxTopSearch is how many of the busiest directories are searched for those that a caller may see.
	maxTopSearch = 4096
	// topPage is how many paths are read at once. It keeps commands waiting, so it is small.
	topPage = 32
	// maxTopPath keeps a reply of the deepest paths within one message.
	maxTopPath = 4096
)

func (l *leader) top(ctx context.Context, request *pb.TopRequest) (*pb.TopReply, error) {
	if request.Limit > wire.MaxTop {
		return nil, wire.Malformed("ask for at most %d clients and directories", wire.MaxTop)
	}
	// The barrier keeps a directory that has just left the caller's subtrees from being shown.
	if err := l.group.Barrier(ctx); err != nil {
		return nil, err
	}
	caller, limit, order := wire.Caller(ctx), int(request.Limit), activity.ByCalls
	if request.ByBytes {
		order = activity.ByBytes
	}
	clients, dirs, total := l.activity.Rank(order)
	reply := &pb.TopReply{Total: total.Encode(), ActiveSessions: uint32(len(clients))}
	l.group.View(func(pebble.Reader) { reply.Sessions = uint32(len(l.machine.sessions)) })
	for page := range slices.Chunk(clients[:min(limit, len(clients))], topPage) {
		l.group.View(func(state pebble.Reader) {
			for _, client := range page {
				reply.Clients = append(reply.Clients, &pb.TopReply_Client{
					Session: client.Session, Name: l.machine.sessions[realm.Session(client.Session)].GetSession().GetClient(),
					Rates: client.Encode(), BusiestPath: visiblePath(state, caller, client.Busiest(order)),
				})
			}
		})
	}
	for page := range slices.Chunk(dirs[:min(maxTopSearch, len(dirs))], topPage) {
		l.group.View(func(state pebble.Reader) {
			for i := 0; i < len(page) && len(reply.Dirs) < limit; i++ {
				path := visiblePath(state, caller, page[i].Ino)
				if path != nil {
					reply.Dirs = append(reply.Dirs, &pb.TopReply_Dir{Path: path, Rates: page[i].Encode(), Clients: uint32(page[i].Clients)})
				}
			}
		})
	}
	return reply, nil
}

// visiblePath returns nil if a directory has been removed, or is outside a holder's subtrees.
func visiblePath(state pebble.Reader, holder credential.Holder, dir uint64) []byte {
	if !inside(state, holder, dir) {
		return nil
	}
	path := pathOf(state, dir)
	if len(path) > maxTopPath {
		return append(path[:maxTopPath], "…"...)
	}
	return path
}

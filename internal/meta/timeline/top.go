package timeline

import (
	"context"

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
	name := func() {
		reply.Sessions = uint32(len(l.machine.sessions))
		for _, client := range clients[:min(limit, len(clients))] {
			session := l.machine.sessions[realm.Session(client.Session)].GetSession()
			reply.Clients = append(reply.Clients, &pb.TopReply_Client{Session: client.Session, Name: session.GetClient(), Rates: client.Encode()})
		}
	}
	return reply, l.browseAfter(ctx, name, func(state pebble.Reader) {
		for i, client := range reply.Clients {
			client.BusiestPath = visiblePath(state, caller, clients[i].Busiest(order))
		}
		for i := 0; i < min(maxTopSearch, len(dirs)) && len(reply.Dirs) < limit && ctx.Err() == nil; i++ {
			if path := visiblePath(state, caller, dirs[i].Ino); path != nil {
				reply.Dirs = append(reply.Dirs, &pb.TopReply_Dir{Path: path, Rates: dirs[i].Encode(), Clients: uint32(dirs[i].Clients)})
			}
		}
	})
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

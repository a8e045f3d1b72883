package timeline

import (
	"context"
	"syscall"

	"github.com/cockroachdb/pebble/v2"

	"github.com/realmfs/realmfs/internal/realm"
	"github.com/realmfs/realmfs/internal/wire"
	"github.com/realmfs/realmfs/internal/wire/pb"
)

// The owner of a directory may roll back what others have done below it, but not what was done
// elsewhere and then moved in (see compare.CheckRights). Two snapshots cannot tell those apart,
// so each directory remembers its latest move.

// describeMove is called before a directory goes to another parent.
func (u update) describeMove(ino, parent uint64) *pb.TimelineDir_Move {
	above := map[uint64]bool{}
	for ancestor := range u.upward(parent) {
		above[ancestor] = true
	}
	move := &pb.TimelineDir_Move{Position: u.next()}
	for ancestor := range u.upward(ino) {
		if above[ancestor] {
			move.Within, move.Arrived = ancestor, arrival(u.state, ino, ancestor)
			break
		}
	}
	return move
}

// arrival is pb.ArrivalReply's position. It is realm.Forever if the directory is not below the top.
func arrival(state pebble.Reader, ino, top uint64) (position uint64) {
	var moves []*pb.TimelineDir_Move
	way := map[uint64]bool{top: true}
	for ino != top {
		dir := readDir(state, ino)
		if dir.GetParent() == 0 {
			return uint64(realm.Forever)
		}
		moves, way[ino], ino = append(moves, dir.Moved), true, dir.Parent
	}
	for _, move := range moves {
		if way[move.GetWithin()] { // This move did not bring it in.
			position = max(position, move.GetArrived())
		} else {
			position = max(position, move.GetPosition())
		}
	}
	return position
}

func (l *leader) arrival(ctx context.Context, request *pb.ArrivalRequest) (reply *pb.ArrivalReply, _ error) {
	if err := l.group.Barrier(ctx); err != nil {
		return nil, err
	}
	l.group.View(func(state pebble.Reader) {
		if inside(state, wire.Caller(ctx), request.Top) {
			reply = &pb.ArrivalReply{Position: arrival(state, request.Dir, request.Top)}
		}
	})
	if reply == nil {
		return nil, wire.Refused(syscall.ENOENT)
	}
	return reply, nil
}

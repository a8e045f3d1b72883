package timeline

import (
	"context"
	"slices"
	"syscall"

	"github.com/cockroachdb/pebble/v2"

	"github.com/realmfs/realmfs/internal/realm"
	"github.com/realmfs/realmfs/internal/wire"
	"github.com/realmfs/realmfs/internal/wire/pb"
)

// The owner of a directory may roll back what others have done below it, but not what was done
// elsewhere and then moved in (see compare.CheckRights). Two snapshots cannot tell those apart,
// so each directory remembers its latest move.

// maxStays bounds what a directory remembers. To an ancestor that is more levels above both ends
// of a move, the directory seems to have come in with that move.
const maxStays = 32

// describeMove is called before a directory goes to another parent.
func (u update) describeMove(ino, parent uint64) *pb.TimelineDir_Move {
	above := map[uint64]bool{}
	for ancestor := range u.upward(parent) {
		above[ancestor] = true
	}
	move := &pb.TimelineDir_Move{Position: u.next()}
	var way []*pb.TimelineDir_Move
	for ancestor, dir := range u.upward(ino) {
		if len(move.Stays) == maxStays {
			break
		} else if above[ancestor] {
			move.Stays = append(move.Stays, &pb.TimelineDir_Move_Stay{Within: ancestor, Arrived: arrivalBy(way, ancestor)})
		}
		way = append(way, dir.Moved)
	}
	return move
}

// arrival is pb.ArrivalReply's position. It is realm.Forever if the directory is not below the top.
func arrival(state pebble.Reader, ino, top uint64) uint64 {
	var way []*pb.TimelineDir_Move
	for ino != top {
		dir := readDir(state, ino)
		if dir.GetParent() == 0 {
			return uint64(realm.Forever)
		}
		way, ino = append(way, dir.Moved), dir.Parent
	}
	return arrivalBy(way, top)
}

// arrivalBy takes the latest moves, or nil, of a directory and its ancestors below the top.
func arrivalBy(way []*pb.TimelineDir_Move, top uint64) (position uint64) {
	for _, move := range slices.Backward(way) {
		if move.GetPosition() <= position {
			continue // It came in with its parent.
		}
		position = move.Position
		for _, stay := range move.Stays {
			if stay.Within == top { // It was there before this move.
				position = stay.Arrived
			}
		}
	}
	return position
}

// latestArrival also allows for the moves of which there is no record.
func (m *Machine) latestArrival(state pebble.Reader, ino, top uint64) uint64 {
	position := arrival(state, ino, top)
	if ino == top || m.recovering() { // A recovery only repeats what was allowed.
		return position
	}
	return max(position, m.totals.LostMovesUntil)
}

func (l *leader) arrival(ctx context.Context, request *pb.ArrivalRequest) (reply *pb.ArrivalReply, _ error) {
	if err := l.group.Barrier(ctx); err != nil {
		return nil, err
	}
	l.group.View(func(state pebble.Reader) {
		if inside(state, wire.Caller(ctx), request.Top) {
			reply = &pb.ArrivalReply{Position: l.machine.latestArrival(state, request.Dir, request.Top)}
		}
	})
	if reply == nil {
		return nil, wire.Refused(syscall.ENOENT)
	}
	return reply, nil
}

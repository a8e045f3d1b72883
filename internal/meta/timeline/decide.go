package timeline

import (
	"bytes"
	"cmp"
	"slices"
	"syscall"

	"github.com/realmfs/realmfs/internal/level"
	"github.com/realmfs/realmfs/internal/meta/kv"
	"github.com/realmfs/realmfs/internal/realm"
	"github.com/realmfs/realmfs/internal/wire"
	"github.com/realmfs/realmfs/internal/wire/pb"
)

// decide ends an attempt, unless it has ended already: the first decision wins (R4).
func (u update) decide(decision *pb.Decision) *pb.Milestone {
	session := u.sessions[realm.Session(decision.Attempt.GetSession())]
	if session == nil || wire.IsDecided(session.Decided, decision.Attempt) {
		return &pb.Milestone{Position: u.totals.Position}
	}
	if decision.Commit {
		decision.Errno = uint32(cmp.Or(u.checkWhereabouts(decision.Whereabouts), u.checkMoves(decision.Moves)))
		decision.Whereabouts = nil
		// A store that restarted after the prepare may already have listed what
		// it must hold, so its acknowledgement must not count.
		stale := decision.HoldersChecked != 0 && decision.HoldersChecked < u.totals.Reshuffled
		// What was prepared before a tree was frozen may be in that tree (R16).
		decision.Commit = decision.Errno == 0 && !stale && decision.Planned >= u.totals.Frozen
	}
	if decision.Commit {
		u.reshape(decision)
	} else {
		decision = &pb.Decision{Attempt: decision.Attempt, Errno: decision.Errno}
	}
	session.Decided = wire.WithDecision(session.Decided, decision)
	u.putSession(session)
	u.emit(&pb.Event{What: &pb.Event_Decision{Decision: decision}})
	return &pb.Milestone{Position: u.totals.Position}
}

// checkWhereabouts refuses a step whose directory has been moved since its shards prepared.
func (u update) checkWhereabouts(all []*pb.Whereabouts) syscall.Errno {
	for _, expected := range all {
		if _, below := u.distance(expected.Dir, expected.Top); !below {
			return wire.Unexpected
		}
		if at, top := expected.TopAt, readDir(u.state, expected.Top); at != nil && (top.Parent != at.Dir || !bytes.Equal(top.Name, at.Name)) {
			return wire.Unexpected
		}
	}
	return 0
}

// checkMoves refuses what no single shard can see: a loop, a directory that would be
// too deep, and the removal of a directory that has snapshots.
func (u update) checkMoves(moves []*pb.Decision_Move) syscall.Errno {
	for _, move := range moves {
		if move.Dir != 0 && readDir(u.state, move.Dir) == nil || move.Parent != 0 && readDir(u.state, move.Parent) == nil {
			return syscall.ENOENT
		}
		if move.Parent == 0 && kv.Any(u.state, snapshotKeys.Uint(move.Dir)) {
			return syscall.ENOTEMPTY
		}
		depth := 0
		for ancestor := range u.upward(move.Parent) {
			if ancestor == move.Dir {
				return syscall.EINVAL
			}
			depth++
		}
		if move.Parent != 0 && depth+u.levelsBelow(move.Dir) > realm.MaxDepth && u.level() > level.Disk5 {
			return syscall.ENAMETOOLONG
		}
	}
	return 0
}

// reshape applies a committed decision to the tree, and completes it for the shards.
func (u update) reshape(decision *pb.Decision) {
	for _, move := range decision.Moves {
		if move.Dir != 0 && move.Parent != 0 {
			u.traceDeparture(move.Dir, move.Parent)
		}
	}
	for _, move := range decision.Moves {
		var dir *pb.TimelineDir
		if move.Dir == 0 {
			shard := u.placeUnder(move.Parent)
			move.Dir = uint64(realm.DirIno(shard, realm.Position(u.next())))
			decision.Made.Ino = move.Dir
			dir = &pb.TimelineDir{Shards: []uint32{uint32(shard)}}
		} else {
			dir = readDir(u.state, move.Dir)
		}
		// The shards below check paths through this directory, so the client is
		// not answered until they know of the move.
		decision.Shards = union(decision.Shards, dir.Shards)
		if move.Parent == 0 {
			u.removeDir(move.Dir)
		} else {
			u.placeDir(move.Dir, dir, move.Parent, move.Name)
		}
	}
	for _, reach := range decision.Reaches {
		u.extend(reach.Dir, []uint32{reach.Shard})
	}
}

func union(a, b []uint32) []uint32 {
	both := slices.Concat(a, b)
	slices.Sort(both)
	return slices.Compact(both)
}

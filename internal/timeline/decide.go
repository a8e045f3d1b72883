package timeline

import (
	"iter"
	"slices"
	"syscall"

	"github.com/cockroachdb/pebble/v2"

	"github.com/realmfs/realmfs/internal/kv"
	"github.com/realmfs/realmfs/internal/realm"
	"github.com/realmfs/realmfs/internal/wire"
	"github.com/realmfs/realmfs/internal/wire/pb"
)

// spreadDepth is how many levels of directories are dealt out to the shards in
// turn. It reaches /shows/heron/sq12; all below stays with its parent, so that
// the work of a shot is local.
const spreadDepth = 3

// decide ends an attempt, unless it has ended already: the first decision wins (R4).
func (u update) decide(decision *pb.Decision) *pb.Milestone {
	session := u.sessions[realm.Session(decision.Attempt.GetSession())]
	if session == nil || wire.CompareAttempts(decision.Attempt, session.Decided) <= 0 {
		return &pb.Milestone{Position: u.totals.Position}
	}
	if decision.Commit {
		decision.Errno = uint32(u.checkMoves(decision.Moves))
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
	session.Decided = wire.DecidedThrough(decision)
	u.putSession(session)
	u.emit(&pb.Event{What: &pb.Event_Decision{Decision: decision}})
	return &pb.Milestone{Position: u.totals.Position}
}

// checkMoves refuses what no single shard can see: a loop, and the removal of a
// directory that has snapshots.
func (u update) checkMoves(moves []*pb.Decision_Move) syscall.Errno {
	for _, move := range moves {
		if move.Dir != 0 && readDir(u.state, move.Dir) == nil || move.Parent != 0 && readDir(u.state, move.Parent) == nil {
			return syscall.ENOENT
		}
		if move.Parent == 0 && kv.Any(u.state, snapshotKeys.Uint(move.Dir)) {
			return syscall.ENOTEMPTY
		}
		for ancestor := range u.upward(move.Parent) {
			if ancestor == move.Dir {
				return syscall.EINVAL
			}
		}
	}
	return 0
}

// reshape applies a committed decision to the tree, and completes it for the shards.
func (u update) reshape(decision *pb.Decision) {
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
		if dir.Parent, dir.Name = move.Parent, move.Name; dir.Parent == 0 {
			u.removeDir(move.Dir)
			continue
		}
		kv.Put(u.state, dirKeys.Uint(move.Dir), dir)
		u.extend(move.Parent, dir.Shards)
	}
	for _, reach := range decision.Reaches {
		u.extend(reach.Dir, []uint32{reach.Shard})
	}
}

func (u update) removeDir(dir uint64) {
	kv.Delete(u.state, dirKeys.Uint(dir))
	u.dropQuota(dir)
}

func (u update) placeUnder(parent uint64) realm.Shard {
	depth := 0
	for range u.upward(parent) {
		if depth++; depth > spreadDepth {
			return realm.Ino(parent).Shard()
		}
	}
	u.totals.Spread++
	return realm.Shard(u.totals.Spread%uint64(u.roster.Open) + 1)
}

// extend notes that these shards hold something under a directory, so that its
// snapshots, and its ancestors', wait for them (R2).
func (u update) extend(under uint64, shards []uint32) {
	for ino, dir := range u.upward(under) {
		wider := union(dir.Shards, shards)
		if len(wider) == len(dir.Shards) {
			return // An ancestor's shards include its children's.
		}
		dir.Shards = wider
		kv.Put(u.state, dirKeys.Uint(ino), dir)
	}
}

// upward yields a directory and then its ancestors.
func (u update) upward(ino uint64) iter.Seq2[uint64, *pb.TimelineDir] {
	return func(yield func(uint64, *pb.TimelineDir) bool) {
		for ino != 0 {
			dir := readDir(u.state, ino)
			if dir == nil || !yield(ino, dir) {
				return
			}
			ino = dir.Parent
		}
	}
}

func readDir(state pebble.Reader, ino uint64) *pb.TimelineDir {
	dir := kv.Get[pb.TimelineDir](state, dirKeys.Uint(ino))
	if dir == nil && realm.Ino(ino) == realm.Root {
		return &pb.TimelineDir{Shards: []uint32{uint32(realm.Root.Shard())}}
	}
	return dir
}

func union(a, b []uint32) []uint32 {
	both := slices.Concat(a, b)
	slices.Sort(both)
	return slices.Compact(both)
}

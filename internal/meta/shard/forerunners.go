package shard

import (
	"bytes"
	"slices"

	"github.com/cockroachdb/pebble/v2"
	"google.golang.org/protobuf/proto"

	"github.com/realmfs/realmfs/internal/meta/kv"
	"github.com/realmfs/realmfs/internal/meta/shard/records"
	"github.com/realmfs/realmfs/internal/realm"
	"github.com/realmfs/realmfs/internal/wire/pb"
)

// A directory lists the removed ones whose name it has taken. When it moves, it also lists those that it has had through
// its ancestors. Each says on which snapshots it bears, so that no later move changes a verdict. See client/forerunners.go.

const (
	// maxForerunners bounds Inode.forerunners, and maxWayBytes the way of each.
	maxForerunners = 32
	maxWayBytes    = 512
	// maxNamesVacated bounds the search for a file that was removed from a directory. One that had more counts as having lost one.
	maxNamesVacated = 2048
)

// forerunnersAbove returns those that the directory which leaves an edit's name has had through its ancestors.
func (v *remoteView) forerunnersAbove(edit *pb.Part_EntryEdit) (all []*pb.Forerunner, _ error) {
	var arrived uint64
	for dir, way := realm.Ino(edit.Dir), edit.Entry.Name; dir != realm.Root && len(way) <= maxWayBytes; {
		above, err := v.Inode(dir)
		if err != nil || len(above.GetParents()) == 0 {
			return all, err
		}
		for _, f := range above.Forerunners {
			if f.Since, f.Way = max(f.Since, arrived), joinWays(f.Way, way); len(f.Way) <= maxWayBytes {
				all = append(all, f)
			}
		}
		dir, way, arrived = realm.Ino(above.Parents[0]), joinWays(above.Name, way), max(arrived, above.MovedAt)
	}
	return all, nil
}

func joinWays(first, second []byte) []byte {
	return bytes.TrimPrefix(slices.Concat(first, []byte("/"), second), []byte("/"))
}

// wasVacated reports whether an empty directory has become so by moves alone.
func (m *Machine) wasVacated(state pebble.Reader, dir *pb.Inode) bool {
	seen := 0
	for _, value := range kv.Under(state, m.keys.vacancies.Uint(dir.Ino)) {
		inner := kv.Decode[pb.Vacancy](value)
		if seen++; seen > maxNamesVacated || !inner.MovedOut {
			return false
		}
	}
	return true
}

// forerunnersLeftBy returns those of the directory that takes the name of a removed one.
func forerunnersLeftBy(r records.Reader, dir *pb.Inode, vacated bool) []*pb.Forerunner {
	all := append(slices.Clone(dir.Forerunners), &pb.Forerunner{Ino: dir.Ino, Vacated: vacated})
	return slices.DeleteFunc(all, func(f *pb.Forerunner) bool { return f.Until != 0 || lastHolder(r, f) == 0 })
}

func lastHolder(r records.Reader, f *pb.Forerunner) realm.Position {
	return r.DirHolder(realm.Ino(f.Ino), realm.Span{Died: realm.Forever})
}

// noteMove takes a directory from Edit. One that leaves a staging name owes nothing more to those that came through before it.
func (u *update) noteMove(dir *pb.Inode, edit *pb.Part_LinkEdit) {
	addForerunners(dir, dir.MovedAt, edit.TakesAlong...)
	dir.MovedAt = uint64(u.Now)
	for _, f := range dir.Forerunners {
		leavesStage := edit.GetsFinalName || len(f.Way) > 0 && edit.From != edit.To
		if leavesStage && f.Vacated && f.Until == 0 {
			f.Until = dir.MovedAt
		}
	}
	dir.Forerunners = slices.DeleteFunc(dir.Forerunners, func(f *pb.Forerunner) bool { return f.Until != 0 && f.Until <= f.Since })
	addForerunners(dir, dir.MovedAt, edit.Follows.GetForerunners()...)
}

// addForerunners lets none of them bear on a snapshot up to a position.
func addForerunners(dir *pb.Inode, since uint64, more ...*pb.Forerunner) {
	all := slices.Clone(dir.Forerunners)
	for _, f := range more {
		f = proto.CloneOf(f)
		f.Since = max(f.Since, since)
		covers := func(known *pb.Forerunner) bool {
			return known.Ino == f.Ino && bytes.Equal(known.Way, f.Way) && known.Since <= f.Since && known.Until == 0
		}
		if !slices.ContainsFunc(all, covers) {
			all = append(all, f)
		}
	}
	if len(all) > maxForerunners { // The oldest snapshots are those that are held, and the newest have the latest work.
		all = slices.Delete(all, maxForerunners/2, len(all)-maxForerunners/2)
	}
	dir.Forerunners = all
}

// withoutHiddenWays keeps from a caller the names that a directory has had outside its subtrees. The inode may be nil.
func (s scope) withoutHiddenWays(inode *pb.Inode) *pb.Inode {
	isHidden := func(f *pb.Forerunner) bool {
		return len(f.Way) > 0 && !s.hasDir(realm.Ino(f.Ino), lastHolder(s.Reader, f))
	}
	if s.all() || !slices.ContainsFunc(inode.GetForerunners(), isHidden) {
		return inode
	}
	inode = proto.CloneOf(inode)
	for _, f := range inode.Forerunners {
		if isHidden(f) {
			f.Way = nil
		}
	}
	return inode
}

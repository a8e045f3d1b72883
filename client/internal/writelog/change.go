package writelog

import (
	"maps"
	"slices"
	"time"

	"github.com/realmfs/realmfs/client/internal/oplog"
	"github.com/realmfs/realmfs/internal/realm"
	"github.com/realmfs/realmfs/internal/wire"
	"github.com/realmfs/realmfs/internal/wire/pb"
)

// Inode is the host's record of a file. The host must hold the file's write lease from
// before its first change enters the log until its release has been committed (R13).
type Inode interface {
	Ino() realm.Ino
	// Record returns the committed state. While the file has changes, that must be the
	// generation on which the first of them builds.
	Record() *pb.Inode
	// Uncommitted returns where the log keeps the file's changes. Only the log alters them.
	Uncommitted() *Changes
}

// Handle identifies an open file of the host. The log only compares handles.
type Handle any

// Changes are one file's uncommitted changes, oldest first. Each builds on the one
// before it, and all but the last are sealed.
type Changes []*Change

// Staging reports whether any of the file's bytes are on their way to the stores.
func (c Changes) Staging() bool {
	return slices.ContainsFunc(c, func(ch *Change) bool { return ch.running > 0 })
}

// Open reports whether the file has a change in the open stretch.
func (c Changes) Open() bool { return len(c) > 0 && !c[len(c)-1].sealed }

// HaveRoomForHole reports whether one more hole may be logged before the next cut.
func (c Changes) HaveRoomForHole() bool { return !c.Open() || len(c.last().Holes) < wire.MaxHoles }

func (c Changes) last() *Change { return c[len(c)-1] }

// Size returns a file's size with its uncommitted changes.
func Size(inode Inode) uint64 {
	if changes := *inode.Uncommitted(); len(changes) > 0 {
		return changes[len(changes)-1].Size
	}
	return inode.Record().Size
}

// LatestStamp returns a file's stamp with its uncommitted changes.
func LatestStamp(inode Inode) *pb.Stamp {
	if changes := *inode.Uncommitted(); len(changes) > 0 {
		return changes.last().Stamp
	}
	return inode.Record().GetStamp()
}

// Change is what one stretch did to one file, and how far staging that has got.
// The host may read its exported fields.
type Change struct {
	*oplog.Delta
	Inode   Inode
	Authors []Handle // Each appears once. They lose a write if the change is lost.
	Mtime   int64
	Written uint64             // The sum of the lengths of its writes, which may overlap.
	Drop    *pb.DropPrivileges // Nil if all its writers may keep the file's privileges.
	// GapEnd is the host's to raise. See pb.FileChange.
	GapEnd uint64
	// Rewrites, Restarts and Renews are the host's to set. See pb.FileChange, whose keeps_abandoned is the opposite of Renews.
	Rewrites, Restarts, Renews bool
	// MorePatches is the host's to count. See pb.FileChange.
	MorePatches int32
	// Mapped is the host's to set. It says that the kernel wrote some of the bytes back from a mapping.
	Mapped bool
	// Stamp is the host's to replace, with each edit. It is nil in a cluster that stores none.
	Stamp *pb.Stamp

	span  oplog.Span
	began time.Time // None of its writes was logged earlier.
	// sealed says that its stretch has been cut, so that it takes no more writes.
	sealed bool
	// jobs has the latest job of each patch, by the object's index. Once the change is
	// sealed, not deferred and has none running, every patch has one that has succeeded.
	jobs map[uint64]*Job
	// running counts its jobs that have not ended, also those that were dropped from jobs.
	running     int
	deferred    bool // Some patch has no job yet, since it waits for its base to be committed.
	headerWaits bool // A timer will stage its first object. See stageEarly.
}

// Write logs bytes, and stages the objects that they fill. The data is copied, unless the
// caller has done so and gives the copy as pieces, which must never change.
func (l *Log) Write(inode Inode, author Handle, offset uint64, data []byte, pieces [][]byte) *Change {
	ch := l.openChange(inode, author)
	if pieces == nil {
		pieces = [][]byte{ch.Copy(data, l.host.Memory)}
	}
	cost, end := ch.Cost, offset
	for _, piece := range pieces {
		ch.Write(end, piece)
		end += uint64(len(piece))
	}
	ch.Written += uint64(len(data))
	l.charge(ch.Cost - cost)
	for index := offset / realm.ObjectSize; index*realm.ObjectSize < end; index++ {
		if ch.Patches[index].Ripe() {
			l.stageEarly(ch, index)
		}
	}
	return ch
}

// Truncate logs a new size, and abandons the versions that it outdates.
func (l *Log) Truncate(inode Inode, author Handle, size uint64) *Change {
	ch := l.openChange(inode, author)
	ch.Truncate(size)
	ch.GapEnd = min(ch.GapEnd, size)
	l.dropOutdatedJobs(ch)
	return ch
}

// Punch logs a hole, and abandons the versions that it outdates. See HaveRoomForHole.
func (l *Log) Punch(inode Inode, author Handle, hole oplog.Hole) {
	ch := l.openChange(inode, author)
	cost := ch.Cost
	ch.Punch(hole)
	l.charge(ch.Cost - cost)
	l.dropOutdatedJobs(ch)
}

func (l *Log) dropOutdatedJobs(ch *Change) {
	for index := range ch.jobs {
		if patch := ch.Patches[index]; patch == nil || !patch.Sent {
			l.dropJob(ch, index)
		}
	}
}

// openChange returns the open stretch's change to a file, for one more write.
func (l *Log) openChange(inode Inode, author Handle) *Change {
	changes, open, now := inode.Uncommitted(), &l.open, time.Now()
	open.writes++
	l.tieSplitWrites(inode)
	if !changes.Open() {
		ch := &Change{
			Delta: oplog.NewDelta(Size(inode)), Inode: inode, jobs: map[uint64]*Job{},
			span: oplog.Span{Shard: inode.Ino().Shard(), First: open.writes}, began: now, Stamp: LatestStamp(inode),
		}
		if len(open.changes) == 0 {
			open.began = now
			l.tendSoon()
		}
		*changes, open.changes = append(*changes, ch), append(open.changes, ch)
		open.weight += wire.InodeWeight(inode.Record())
		l.charge(ch.Cost)
	}
	ch := (*changes)[len(*changes)-1]
	ch.span.Last, ch.Mtime, open.latest = open.writes, now.UnixNano(), now
	if !slices.Contains(ch.Authors, author) {
		ch.Authors = append(ch.Authors, author)
	}
	return ch
}

// DropPrivileges adds what one more writer drops, which may be nil, to a change that is still open.
func (ch *Change) DropPrivileges(drop *pb.DropPrivileges) {
	if drop == nil {
		return
	}
	if ch.Drop == nil {
		ch.Drop = &pb.DropPrivileges{}
	}
	for _, group := range drop.Groups {
		// Of two different groups, one is sure not to be the file's.
		if len(ch.Drop.Groups) < 2 && !slices.Contains(ch.Drop.Groups, group) {
			ch.Drop.Groups = append(ch.Drop.Groups, group)
		}
	}
}

// earlier returns the uncommitted changes on which this one builds.
func (ch *Change) earlier() Changes {
	changes := *ch.Inode.Uncommitted()
	return changes[:slices.Index(changes, ch)]
}

// encode relies on the file's earlier changes being in the same commit.
func (ch *Change) encode() *pb.FileChange {
	file := &pb.FileChange{
		Ino: uint64(ch.Inode.Ino()), Base: ch.Inode.Record().Generation + uint64(len(ch.earlier())),
		Size: ch.Size, Mtime: ch.Mtime, Drop: ch.Drop, GapEnd: ch.GapEnd, Rewrites: ch.Rewrites, KeepsAbandoned: !ch.Renews,
		Restarts: ch.Restarts, MorePatches: ch.MorePatches, Stamp: ch.Stamp,
	}
	if ch.Cuts() {
		file.Cut = new(ch.Kept)
	}
	for _, hole := range ch.Holes {
		file.Holes = append(file.Holes, &pb.Hole{From: hole.From, To: hole.To})
	}
	for _, index := range slices.Sorted(maps.Keys(ch.jobs)) {
		file.Objects = append(file.Objects, ch.jobs[index].staged.Record())
	}
	return file
}

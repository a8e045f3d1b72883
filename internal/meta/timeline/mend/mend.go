// Package mend makes the timeline and the shards agree again after some of them have lost
// commands. Each group is consistent in itself, but an operation across groups may have
// survived in some and not in others.
//
// The names in directories decide, because they are what people saw:
//   - A name whose inode is lost is removed.
//   - An inode whose names are all lost gets one in a new directory that is closed to all but root.
//   - Both are undone if better disks bring back what was lost (see returned.go).
//   - The directory tree, in the timeline and in each shard, is made to follow the names.
//   - Whatever is left of a snapshot stays, under another name if a part is lost (see remains.go).
//
// The timeline's leader runs it while nothing else changes the shards. It keeps nothing:
// after a crash the next leader looks at the groups again, and mends what is left. It
// holds in memory only the part of the tree about which the groups disagree (see doubts.go).
package mend

import (
	"context"
	"fmt"
	"iter"
	"slices"

	"github.com/realmfs/realmfs/internal/realm"
	"github.com/realmfs/realmfs/internal/wire"
	"github.com/realmfs/realmfs/internal/wire/pb"
)

// batch is how many changes go into one command.
const batch = 128

// Timeline is what the timeline holds.
type Timeline struct {
	Era       uint64
	Position  uint64
	Dirs      iter.Seq2[uint64, *pb.TimelineDir]
	Dir       func(ino uint64) *pb.TimelineDir // It returns nil for one that the timeline lacks.
	Snapshots []*pb.Snapshot
	Dismissed []uint64      // As in pb.EraStart.
	Postponed []*pb.Restore // Those that begin again as the recovery ends.
	Schedules uint64        // The highest id that any has had.
}

// Job is one try at mending.
type Job struct {
	Router   *wire.Router
	Timeline Timeline
	// Standings has one for each shard, in their order, taken after it entered the era.
	Standings []*pb.ShardStanding
	// Commit has the timeline apply a batch, and pass its part on to a shard.
	Commit func(context.Context, *pb.Mend) error
	// Find returns the inode that has a name, or 0.
	Find func(ctx context.Context, dir uint64, name []byte) (uint64, error)
}

// Run returns once all changes are committed in the timeline.
func (j *Job) Run(ctx context.Context) error {
	doubts, err := j.findDoubts(ctx)
	if err != nil {
		return err
	}
	return j.mend(ctx, doubts)
}

func (j *Job) mend(ctx context.Context, doubts *tally) error {
	taken, err := j.taken(ctx, pb.SurveyRequest_TAKEN_BEFORE)
	if err != nil {
		return err
	}
	for _, half := range taken {
		doubts.doubt(half.Dir)
		doubts.doubt(half.Entry.Ino)
	}
	found, err := j.gather(ctx, doubts)
	if err != nil {
		return err
	}
	j.addAncestors(found, doubts)
	plan := found.plan(j.Timeline.Era, taken...)
	held, err := j.heldSnapshots(ctx)
	if err != nil {
		return err
	}
	staying := j.stayingSnapshots(held)
	for _, snapshot := range staying {
		stays := plan.placed[snapshot.Dir] || !doubts.inDoubt(snapshot.Dir) && j.Timeline.Dir(snapshot.Dir) != nil
		if !stays && snapshot.Hidden == nil { // A pin may outlive its directory.
			plan.makeAgain(snapshot.Dir)
		}
	}
	if err := j.mendSnapshots(ctx, staying, held); err != nil {
		return err
	}
	concerned := func(dir uint64) bool { return plan.placed[dir] || doubts.inDoubt(dir) }
	if err := j.mendTimeline(ctx, plan, concerned); err != nil {
		return err
	}
	for shard := range j.shards {
		if err := j.mendTree(ctx, shard, plan, concerned); err != nil {
			return err
		}
	}
	for _, edit := range plan.edits {
		edit.Shard.Undoable = true
		if err := j.Commit(ctx, edit); err != nil {
			return err
		}
	}
	return nil
}

func (j *Job) shards(yield func(realm.Shard) bool) {
	for i := range j.Standings {
		if !yield(realm.Shard(i + 1)) {
			return
		}
	}
}

func (j *Job) survey(ctx context.Context, shard realm.Shard, kind pb.SurveyRequest_Kind, use func(*pb.SurveyReply)) error {
	request := &pb.SurveyRequest{Header: &pb.Header{Shard: uint32(shard), Position: j.Timeline.Position}, Kind: kind}
	for {
		page, err := wire.Survey.Ask(ctx, j.Router, shard, request)
		if err != nil {
			return fmt.Errorf("surveying shard %d: %w", shard, err)
		}
		use(page)
		if request.Resume = page.Resume; len(page.Resume) == 0 {
			return nil
		}
	}
}

// commitAll commits changes of one kind, a batch at a time.
func commitAll[T any](ctx context.Context, j *Job, changes []T, wrap func([]T) *pb.Mend) error {
	for some := range slices.Chunk(changes, batch) {
		if err := j.Commit(ctx, wrap(some)); err != nil {
			return err
		}
	}
	return nil
}

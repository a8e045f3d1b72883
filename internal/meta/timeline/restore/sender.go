package restore

import (
	"context"
	"maps"
	"slices"

	"golang.org/x/sync/errgroup"

	"github.com/realmfs/realmfs/internal/realm"
	"github.com/realmfs/realmfs/internal/wire"
	"github.com/realmfs/realmfs/internal/wire/pb"
)

const (
	// batchEdits is about what a group applies in one command.
	batchEdits = 128
	// batchLevels bounds the sum of the depths of a batch's directories, since the
	// timeline may have to change every ancestor of each.
	batchLevels = 2 * realm.MaxDepth
	// maxQueued is how many edits pile up before the shards get them, side by side.
	maxQueued = 8192
)

// sender takes edits to their groups, in order.
type sender struct {
	router   *wire.Router
	timeline Timeline
	restore  uint64

	levels int // See pb.Restore.
	tree   *pb.RestoreStep
	depths int // The sum for the edits in tree.
	lists  map[realm.Shard]*list
	queued int

	switching bool // Readers and snapshots of the target wait.
}

// list is the edits that a shard is not yet known to have applied.
type list struct {
	first   uint64
	edits   []*pb.Edit
	applied uint64 // By the shard's last word, which after a resumption is far ahead.
}

func newSender(router *wire.Router, timeline Timeline, restore uint64) *sender {
	return &sender{router: router, timeline: timeline, restore: restore, tree: &pb.RestoreStep{Restore: restore}, lists: map[realm.Shard]*list{}}
}

// header makes a shard apply every step of the timeline so far before it answers.
func (s *sender) header(shard realm.Shard) *pb.Header {
	return &pb.Header{Shard: uint32(shard), Position: s.timeline.Position()}
}

func (s *sender) queue(shard realm.Shard, edit *pb.Edit) {
	if s.lists[shard] == nil {
		s.lists[shard] = &list{}
	}
	s.lists[shard].edits = append(s.lists[shard].edits, edit)
	s.queued++
}

func (s *sender) edit(ctx context.Context, shard realm.Shard, edit *pb.Edit) error {
	if s.queue(shard, edit); s.queued < maxQueued {
		return nil
	}
	return s.flushShards(ctx)
}

func (s *sender) editTree(ctx context.Context, edit *pb.TreeEdit, depth int) error {
	s.tree.Edits, s.depths = append(s.tree.Edits, edit), s.depths+depth
	if len(s.tree.Edits) < batchEdits && s.depths < batchLevels {
		return nil
	}
	return s.flushTree(ctx)
}

// markLinked tells the timeline of directories outside the target: see pb.TimelineDir.Linked.
func (s *sender) markLinked(ctx context.Context, dirs []uint64) error {
	for len(dirs) > 0 {
		count := 0
		for depths := 0; count < min(len(dirs), batchEdits) && depths < batchLevels; count++ {
			depths += s.timeline.Depth(dirs[count])
		}
		if err := s.timeline.Step(ctx, &pb.RestoreStep{Restore: s.restore, Linked: dirs[:count]}); err != nil {
			return err
		}
		dirs = dirs[count:]
	}
	return nil
}

// flush has everything applied, and then moves the restore on to a stage.
func (s *sender) flush(ctx context.Context, stage pb.Restore_Stage) error {
	if err := s.flushShards(ctx); err != nil {
		return err
	}
	s.tree.Stage, s.tree.Levels, s.switching = stage, uint32(s.levels), stage == pb.Restore_SWITCHING
	if stage == pb.Restore_OVER {
		s.tree.ShardEdits = s.counts()
	}
	return s.flushTree(ctx)
}

// beginSwitch returns once the shards of a gradual switch have set aside the state before it.
func (s *sender) beginSwitch(ctx context.Context, gradual bool) error {
	s.tree.Gradual = gradual
	if err := s.flush(ctx, pb.Restore_SWITCHING); err != nil {
		return err
	}
	return s.awaitShards(ctx, s.timeline.GradualShards(s.restore))
}

// endSwitch lets no shard show the state after the switch while another may still show the one before.
func (s *sender) endSwitch(ctx context.Context) error {
	if shards := s.timeline.GradualShards(s.restore); len(shards) > 0 {
		if err := s.timeline.Step(ctx, &pb.RestoreStep{Restore: s.restore, Closing: true}); err != nil {
			return err
		}
		if err := s.awaitShards(ctx, shards); err != nil {
			return err
		}
	}
	return s.flush(ctx, pb.Restore_OVER)
}

// awaitShards returns once they have applied every step so far. It asks for recalls that are over already.
func (s *sender) awaitShards(ctx context.Context, shards []uint32) error {
	calls, ctx := errgroup.WithContext(ctx)
	for _, id := range shards {
		calls.Go(func() error {
			shard := realm.Shard(id)
			_, err := wire.RecallAhead.Ask(ctx, s.router, shard, &pb.EditsRequest{Header: s.header(shard), Restore: s.restore})
			return err
		})
	}
	return calls.Wait()
}

// counts returns the lengths of the shards' lists, which must have been flushed.
func (s *sender) counts() *pb.EditCounts {
	var counts []uint64
	for shard, l := range s.lists {
		counts = append(counts, make([]uint64, max(0, int(shard)-len(counts)))...)
		counts[shard-1] = l.first
	}
	return &pb.EditCounts{ByShard: counts}
}

func (s *sender) flushTree(ctx context.Context) error {
	step := s.tree
	s.depths = 0
	s.tree = &pb.RestoreStep{Restore: s.restore, First: step.First + uint64(len(step.Edits))}
	return s.timeline.Step(ctx, step)
}

func (s *sender) flushShards(ctx context.Context) error {
	s.queued = 0
	calls, ctx := errgroup.WithContext(ctx)
	for _, shard := range slices.Sorted(maps.Keys(s.lists)) {
		calls.Go(func() error { return s.drain(ctx, shard, s.lists[shard]) })
	}
	return calls.Wait()
}

// recallFor has the shards recall the read leases that some edits will break (R17). Each
// shard hears of all its edits first, and then waits for all the holders at once.
func (s *sender) recallFor(ctx context.Context, edits []shardEdit) error {
	byShard := map[realm.Shard][]*pb.Edit{}
	for _, edit := range edits {
		byShard[edit.shard] = append(byShard[edit.shard], edit.Edit)
	}
	calls, ctx := errgroup.WithContext(ctx)
	for _, shard := range slices.Sorted(maps.Keys(byShard)) {
		calls.Go(func() error {
			for _, batch := range append(slices.Collect(slices.Chunk(byShard[shard], batchEdits)), nil) {
				request := &pb.EditsRequest{Header: s.header(shard), Restore: s.restore, Edits: batch}
				if _, err := wire.RecallAhead.Ask(ctx, s.router, shard, request); err != nil {
					return err
				}
			}
			return nil
		})
	}
	return calls.Wait()
}

func (s *sender) drain(ctx context.Context, shard realm.Shard, l *list) error {
	for {
		done := min(l.applied-l.first, uint64(len(l.edits)))
		if l.first, l.edits = l.first+done, l.edits[done:]; len(l.edits) == 0 {
			return nil
		}
		count := batchEdits
		if s.switching {
			count = wire.SwitchEdits
		}
		reply, err := wire.Edits.Ask(ctx, s.router, shard, &pb.EditsRequest{
			Header: s.header(shard), Restore: s.restore, First: l.first, Edits: l.edits[:min(len(l.edits), count)], Switching: s.switching,
		})
		if err != nil {
			return err
		}
		l.applied = reply.Applied
	}
}

package mend

import (
	"bytes"
	"context"
	"maps"
	"slices"

	"github.com/realmfs/realmfs/internal/realm"
	"github.com/realmfs/realmfs/internal/wire/pb"
)

// differences returns the moves that turn the part concerned of one group's tree into the planned
// one, and uses up the copy. Parents come before their children, so that no state in
// between has a loop.
func (p *plan) differences(tree map[uint64]*pb.Decision_Move) (moves []*pb.Decision_Move) {
	for _, want := range p.tree {
		if have := tree[want.Dir]; have.GetParent() != want.Parent || !bytes.Equal(have.Name, want.Name) {
			moves = append(moves, want)
		}
		delete(tree, want.Dir)
	}
	for _, dir := range slices.Sorted(maps.Keys(tree)) {
		moves = append(moves, &pb.Decision_Move{Dir: dir})
	}
	return moves
}

func (j *Job) mendTimeline(ctx context.Context, plan *plan, concerned func(dir uint64) bool) error {
	tree := map[uint64]*pb.Decision_Move{}
	for ino, dir := range j.Timeline.Dirs {
		if concerned(ino) {
			tree[ino] = &pb.Decision_Move{Dir: ino, Parent: dir.Parent, Name: dir.Name}
		}
	}
	delete(tree, uint64(realm.Root))
	var edits []*pb.TreeEdit
	for _, move := range plan.differences(tree) {
		edit := &pb.TreeEdit{Kind: pb.TreeEdit_MOVE, Dir: move.Dir, Parent: move.Parent, Name: move.Name}
		if move.Parent == 0 {
			edit.Kind = pb.TreeEdit_REMOVE
		}
		edits = append(edits, edit)
	}
	for _, r := range plan.reaches {
		if isNews(r, j.Timeline.Dir(r.dir)) {
			edits = append(edits, &pb.TreeEdit{Kind: pb.TreeEdit_REACH, Dir: r.dir, Shard: uint32(r.shard)})
		}
	}
	return commitAll(ctx, j, edits, func(some []*pb.TreeEdit) *pb.Mend { return &pb.Mend{Tree: some} })
}

func (j *Job) mendTree(ctx context.Context, shard realm.Shard, plan *plan, concerned func(dir uint64) bool) error {
	tree := map[uint64]*pb.Decision_Move{}
	err := j.survey(ctx, shard, pb.SurveyRequest_TREE, func(page *pb.SurveyReply) {
		for _, link := range page.Tree {
			if concerned(link.Dir) {
				tree[link.Dir] = link
			}
		}
	})
	if err != nil {
		return err
	}
	return commitAll(ctx, j, plan.differences(tree), func(some []*pb.Decision_Move) *pb.Mend {
		return &pb.Mend{Shard: &pb.ShardMend{Shard: uint32(shard), Moves: some}}
	})
}

package restore

import (
	"cmp"
	"context"
	"fmt"
	"slices"
	"strings"
	"sync/atomic"

	"github.com/realmfs/realmfs/internal/realm"
	"github.com/realmfs/realmfs/internal/snapshot/compare"
	"github.com/realmfs/realmfs/internal/wire"
	"github.com/realmfs/realmfs/internal/wire/pb"
)

// outside stands, as an edge's directory, for that of a target which is one name.
// That directory is not itself restored.
const outside = 0

// GradualFrom is from how many edits a switch should be gradual. That takes two more round trips and one more event.
const GradualFrom = 2 * wire.SwitchEdits

// phase orders a shard's edits in the switch. Names are cleared before they are
// given, and links made before others go, or a file would be taken for an orphan.
type phase int

const (
	clearing phase = iota
	naming
	unlinking
	attributes
	phases
)

// plan sends what can be built out of sight as it goes, and keeps the switch.
type plan struct {
	job   *pb.Restore
	names *atomic.Uint64
	out   *sender
	depth int // Of the target's directory, as the restore starts.

	copies  map[uint64]uint64 // By original.
	counts  map[realm.Shard]uint64
	reached map[reach]bool
	// displaced has, by path, the files that lose their names. It is nil for a clone.
	displaced map[string]uint64

	edits        [phases][]shardEdit
	moves        []move
	removed      []move
	mayBeGradual bool
	gradualFrom  int

	forerunners []*pb.Forerunner // Of a clone's top.
}

type reach struct {
	dir   uint64
	shard realm.Shard
}

type shardEdit struct {
	shard realm.Shard
	*pb.Edit
}

type move struct {
	level int // How far below the target's directory it puts or removes a directory.
	*pb.TreeEdit
}

// levelOf returns how far an edge leads below the target's directory.
func levelOf(e compare.Edge) int { return strings.Count(e.Path, "/") + 1 }

func (p *plan) later(when phase, ino uint64, edit *pb.Edit) {
	p.edits[when] = append(p.edits[when], shardEdit{realm.Ino(ino).Shard(), edit})
}

// dirOf returns the directory in which an edge of the snapshot comes back.
func (p *plan) dirOf(e compare.Edge) uint64 { return cmp.Or(p.copies[e.Dir], e.Dir, p.job.Target.Dir) }

// name returns the edit that gives an edge's name to an inode, or to none.
func (p *plan) name(e compare.Edge, ino uint64) *pb.Edit {
	entry := &pb.Entry{Name: []byte(e.Name), Ino: ino}
	if ino != 0 {
		entry.Type = e.Type
	}
	return &pb.Edit{What: &pb.Edit_Name_{Name: &pb.Edit_Name{Dir: p.dirOf(e), Entry: entry, Touch: e.Dir == outside}}}
}

func (p *plan) unlink(e compare.Edge) {
	p.later(unlinking, e.Ino, &pb.Edit{What: &pb.Edit_Link_{Link: &pb.Edit_Link{Ino: e.Ino, From: e.Dir}}})
}

// copy brings an edge back with a new inode, which the file's other edges share.
func (p *plan) copy(ctx context.Context, e compare.Edge) error {
	if ino, made := p.copies[e.Ino]; made {
		return p.relink(ctx, e, ino, 0)
	}
	shard := realm.Ino(e.Ino).Shard()
	if p.counts[shard]++; p.counts[shard] > realm.MaxCopies {
		return fmt.Errorf("shard %d would get more than %d inodes", shard, realm.MaxCopies)
	}
	ino := uint64(realm.CopyIno(realm.Ino(e.Ino), p.job.Number, p.counts[shard]))
	p.copies[e.Ino] = ino
	if e.IsDir() {
		made := &pb.TreeEdit{Kind: pb.TreeEdit_MAKE, Dir: ino, Parent: p.copies[e.Dir], Name: []byte(e.Name)}
		if err := p.out.editTree(ctx, made, levelOf(e)); err != nil {
			return err
		}
	}
	edit := &pb.Edit_Copy{From: e.Ino, To: ino}
	if e.Dir == outside {
		edit.Forerunners = p.forerunners
	}
	if other := p.displaced[e.Path]; realm.Ino(other).Shard() == shard && !e.IsDir() {
		edit.Displaces = other
	}
	if err := p.out.edit(ctx, shard, &pb.Edit{What: &pb.Edit_Copy_{Copy: edit}}); err != nil {
		return err
	}
	return p.relink(ctx, e, ino, 0)
}

// relink brings an edge back, leading to the given inode. A directory that exists
// leaves the parent `from` for it.
func (p *plan) relink(ctx context.Context, e compare.Edge, ino, from uint64) error {
	p.names.Add(1)
	dir, shard := p.dirOf(e), realm.Ino(ino).Shard()
	// Snapshots of the directory must wait for the file's shard (R2).
	if to := (reach{dir, shard}); !e.IsDir() && shard != realm.Ino(dir).Shard() && !p.reached[to] {
		p.reached[to] = true
		if err := p.out.editTree(ctx, &pb.TreeEdit{Kind: pb.TreeEdit_REACH, Dir: dir, Shard: uint32(shard)}, p.depth+levelOf(e)); err != nil {
			return err
		}
	}
	// The link comes first, so that an audit never finds a name without one.
	name := p.name(e, ino)
	link := &pb.Edit{What: &pb.Edit_Link_{Link: &pb.Edit_Link{Ino: ino, From: from, To: dir, Name: []byte(e.Name)}}}
	if hidden := p.copies[e.Dir] != 0 && ino != e.Ino; hidden {
		if err := p.out.edit(ctx, shard, link); err != nil {
			return err
		}
		return p.out.edit(ctx, realm.Ino(dir).Shard(), name)
	}
	p.later(naming, ino, link)
	p.later(naming, dir, name)
	if e.IsDir() {
		p.moves = append(p.moves, move{levelOf(e), &pb.TreeEdit{Kind: pb.TreeEdit_MOVE, Dir: ino, Parent: dir, Name: []byte(e.Name)}})
	}
	return nil
}

// levels returns how many levels of directories there may be below the target's directory
// because of the restore. The timeline must know all the copies by now.
func (p *plan) levels(ctx context.Context) (levels int, err error) {
	timeline := p.out.timeline
	for _, move := range p.moves {
		levels = max(levels, move.level+timeline.Height(move.Dir))
	}
	if p.job.Undo == nil || timeline.Depth(p.job.Target.Dir)+levels <= realm.MaxDepth {
		return levels, nil
	}
	// That sum counts the directories that a rollback is about to remove. It would be
	// refused because of them, so it is worth reading the whole tree for the true height.
	old := compare.NewTree(p.out.router, timeline.Position(), p.job.Snapshot.Sequence)
	top, err := p.source(ctx, old)
	if err != nil {
		return 0, err
	}
	levels = 0
	err = old.Walk(ctx, top, nil, func(e compare.Edge) error {
		if e.IsDir() && e.Path != "" {
			levels = max(levels, levelOf(e))
		}
		return nil
	})
	return levels, err
}

// switchOver keeps every directory under the target, and so closed, for as long as
// it has anything in it. They move from the top down, which can make no loop.
func (p *plan) switchOver(ctx context.Context) (err error) {
	if len(p.moves) > 0 {
		if err := p.out.flushTree(ctx); err != nil {
			return err
		}
		if p.out.levels, err = p.levels(ctx); err != nil {
			return err
		}
	}
	edits := slices.Concat(p.edits[:]...)
	if err := p.out.recallFor(ctx, edits); err != nil {
		return err
	}
	if err := p.out.beginSwitch(ctx, p.mayBeGradual && len(edits) >= p.gradualFrom); err != nil {
		return err
	}
	slices.SortStableFunc(p.moves, func(a, b move) int { return cmp.Compare(a.level, b.level) })
	for _, move := range p.moves {
		if err := p.out.editTree(ctx, move.TreeEdit, p.depth+move.level); err != nil {
			return err
		}
	}
	if len(p.moves) > 0 {
		if err := p.out.flush(ctx, pb.Restore_SWITCHING); err != nil {
			return err
		}
	}
	for _, edit := range edits {
		p.out.queue(edit.shard, edit.Edit)
	}
	if err := p.out.flushShards(ctx); err != nil {
		return err
	}
	for _, removal := range slices.Backward(p.removed) {
		if err := p.out.editTree(ctx, removal.TreeEdit, p.depth+removal.level); err != nil {
			return err
		}
	}
	return p.out.endSwitch(ctx)
}

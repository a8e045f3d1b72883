// Package restore carries out rollbacks and clones (R16), for the timeline's leader.
//
//  1. A timeline entry has frozen the target. A rollback has the shards void the leases
//     there, and then takes its undo snapshot.
//  2. Building: whatever must come back is made anew, out of sight, as inodes that
//     name the old data versions. Nothing that exists is ever rewritten in place.
//  3. Switching: readers and snapshots of the target wait, while directories are
//     moved and names are changed. If those are many, the switch is gradual: readers get
//     the state before it, and wait only for the last step (see shard/gradual.go).
//  4. One more entry lets them in.
//
// A restore can be refused or aborted only while it is building. Its copies, which an
// earlier leader may have made, are then discarded.
//
// The package keeps no state. It works out a list of edits for each group
// from snapshots alone, so a new leader works out the same lists, and each group
// counts how many it has applied.
package restore

import (
	"context"
	"errors"
	"maps"
	"slices"
	"sync/atomic"
	"syscall"

	"golang.org/x/sync/errgroup"

	"github.com/realmfs/realmfs/internal/realm"
	"github.com/realmfs/realmfs/internal/snapshot/compare"
	"github.com/realmfs/realmfs/internal/wire"
	"github.com/realmfs/realmfs/internal/wire/pb"
)

// Timeline is what a restore needs of the leader that runs it.
type Timeline interface {
	Step(context.Context, *pb.RestoreStep) error
	// TakeUndo takes a rollback's undo snapshot, unless it has been taken, and returns it.
	TakeUndo(ctx context.Context, restore uint64) (*pb.Snapshot, error)
	Position() uint64
	// Shards returns those that may hold something below a directory.
	Shards(dir uint64) []uint32
	// GradualShards returns those that may show the state before a restore, if that is in a gradual switch.
	GradualShards(restore uint64) []uint32
	HasSnapshots(dir uint64) bool
	// Depth is how many ancestors a directory has now.
	Depth(dir uint64) int
	// Height is how many levels of directories are below it now.
	Height(dir uint64) int
}

// refused says why a restore cannot be done at all.
type refused struct{ syscall.Errno }

// Run takes a restore to its end, from wherever it has got to. It counts the names
// that it deals with. After an error it may be run again.
func Run(ctx context.Context, router *wire.Router, timeline Timeline, job *pb.Restore, names *atomic.Uint64, gradualFrom int) error {
	p := &plan{
		job: job, names: names, out: newSender(router, timeline, job.Number), depth: timeline.Depth(job.Target.Dir),
		copies: map[uint64]uint64{}, counts: map[realm.Shard]uint64{}, reached: map[reach]bool{}, gradualFrom: gradualFrom,
	}
	build := p.clone
	if job.Undo != nil {
		build = p.rollBack
	}
	err := p.checkHeld(ctx)
	if err == nil {
		err = build(ctx)
	}
	if reason, ok := errors.AsType[refused](err); ok {
		return timeline.Step(ctx, &pb.RestoreStep{Restore: job.Number, Errno: uint32(reason.Errno)})
	} else if err != nil {
		return err
	}
	return p.switchOver(ctx)
}

// Discard has the shards remove the copies of a restore that was aborted by the given position.
func Discard(ctx context.Context, router *wire.Router, position, restore uint64, shards []uint32) error {
	calls, ctx := errgroup.WithContext(ctx)
	for _, shard := range shards {
		calls.Go(func() error {
			request := &pb.DiscardRequest{Header: &pb.Header{Shard: shard, Position: position}, Restore: restore, From: &pb.Bookmark{}}
			for request.From != nil {
				reply, err := wire.Discard.Ask(ctx, router, realm.Shard(shard), request)
				if err != nil {
					return err
				}
				request.From = reply.Next
			}
			return nil
		})
	}
	return calls.Wait()
}

// checkHeld has nothing to say of a restore that is switching, which has passed it before.
func (p *plan) checkHeld(ctx context.Context) error {
	if p.job.Stage != pb.Restore_BUILDING {
		return nil
	}
	shard := realm.Ino(p.job.Source.Dir).Shard()
	reply, err := wire.Snapshots.Ask(ctx, p.out.router, shard,
		&pb.SnapshotsRequest{Header: p.out.header(shard), Dir: p.job.Source.Dir, Sequence: p.job.Snapshot.Sequence})
	if wire.Is(err, pb.Failure_MALFORMED) || err == nil && len(reply.Snapshots) == 0 {
		return refused{syscall.ENOENT}
	}
	return err
}

// source returns what is to be restored, as an edge at the target.
func (p *plan) source(ctx context.Context, old *compare.Tree) (e compare.Edge, err error) {
	e = compare.Edge{Ino: p.job.Source.Dir, Type: syscall.S_IFDIR}
	if len(p.job.Source.Name) > 0 {
		if e, err = old.Find(ctx, p.job.Source.Dir, p.job.Source.Name); err == nil && e.Ino == 0 {
			err = refused{syscall.ENOENT}
		}
	}
	e.Dir, e.Name = p.job.Target.Dir, string(p.job.Target.Name)
	return e, err
}

func (p *plan) clone(ctx context.Context) error {
	position := p.out.timeline.Position()
	// The name is frozen, so the answer is the same until the switch takes it.
	if p.job.Stage == pb.Restore_BUILDING {
		taken, err := compare.NewTree(p.out.router, position, 0).Find(ctx, p.job.Target.Dir, p.job.Target.Name)
		if err != nil {
			return err
		} else if taken.Ino != 0 {
			return refused{syscall.EEXIST}
		}
	}
	old := compare.NewTree(p.out.router, position, p.job.Snapshot.Sequence)
	top, err := p.source(ctx, old)
	if err != nil {
		return err
	}
	if shard := realm.Ino(top.Dir).Shard(); p.job.ListsForerunners && top.IsDir() && p.job.Stage == pb.Restore_BUILDING {
		left, err := wire.Vacancy.Ask(ctx, p.out.router, shard, &pb.VacancyRequest{Header: p.out.header(shard), Ino: top.Dir, Name: p.job.Target.Name})
		if err != nil {
			return err
		}
		p.forerunners = left.Forerunners
	}
	// The target's directory may be among those that are copied, so it is set apart.
	top.Dir = outside
	return old.Walk(ctx, top, nil, func(e compare.Edge) error { return p.copy(ctx, e) })
}

// takeUndo has the shards void the target's leases first. From then on no write there is
// confirmed, so the snapshot lacks none that is.
func (p *plan) takeUndo(ctx context.Context) (err error) {
	if p.job.Undo.Sequence != 0 {
		return nil
	}
	calls, voiding := errgroup.WithContext(ctx)
	for _, shard := range p.out.timeline.Shards(p.job.Target.Dir) {
		calls.Go(func() error { return p.voidLeases(voiding, realm.Shard(shard)) })
	}
	if err := calls.Wait(); err != nil {
		return err
	}
	p.job.Undo, err = p.out.timeline.TakeUndo(ctx, p.job.Number)
	return err
}

func (p *plan) voidLeases(ctx context.Context, shard realm.Shard) error {
	request := &pb.VoidRequest{Header: p.out.header(shard), Restore: p.job.Number}
	for {
		reply, err := wire.Void.Ask(ctx, p.out.router, shard, request)
		if err != nil || reply.Next == 0 {
			return err
		}
		request.From = reply.Next
	}
}

func (p *plan) rollBack(ctx context.Context) error {
	if err := p.takeUndo(ctx); err != nil {
		return err
	}
	difference, err := compare.Open(ctx, p.out.router, p.job.Target, p.job.Snapshot.Sequence, p.job.Undo.Sequence)
	if err != nil {
		return err
	}
	if err := p.checkExpected(ctx, difference); err != nil {
		return err
	}
	difference.CountWriters = true
	if target := p.job.Target; len(target.Name) > 0 {
		// A name that the snapshot lacks is removed, which undoes a rollback that brought it back.
		if now, err := difference.New.Find(ctx, target.Dir, target.Name); err != nil {
			return err
		} else if now.Ino != p.job.Occupant {
			return refused{syscall.ESTALE}
		} else if now.Ino == 0 {
			if _, err := p.source(ctx, difference.Old); err != nil {
				return err
			}
		}
	}
	if err := p.checkRights(ctx, difference); err != nil {
		return err
	}
	spared, err := sparedBy(ctx, p.job, difference)
	if err != nil {
		return err
	}
	r := &rollback{
		plan: p, Comparison: difference, spared: spared, present: map[uint64]bool{}, leaving: map[uint64]uint64{},
		links: map[uint64]int{}, linked: map[uint64]bool{},
	}
	p.displaced = map[string]uint64{}
	return r.run(ctx)
}

func (r *rollback) run(ctx context.Context) error {
	// This comes first because it may refuse, and sends nothing.
	if err := r.Came(ctx, r.unlessSpared(ctx, r.takeAway)); err != nil {
		return err
	}
	if err := r.Gone(ctx, r.unlessSpared(ctx, r.bringBack)); err != nil {
		return err
	}
	if err := r.Stayed(ctx, r.unlessSpared(ctx, r.replace)); err != nil {
		return err
	}
	for _, dir := range r.Dirs {
		if !r.spared(dir) {
			r.later(attributes, dir, &pb.Edit{What: &pb.Edit_Attributes{Attributes: dir}})
		}
	}
	if err := r.restoreRecords(ctx); err != nil {
		return err
	}
	for _, links := range r.links {
		if links > realm.MaxLinks && r.job.Stage == pb.Restore_BUILDING {
			return refused{syscall.EMLINK}
		}
	}
	// A name outside would show its file's new count of links early. So would the directory of a target that is one name.
	r.mayBeGradual = len(r.linked) == 0 && len(r.job.Target.Name) == 0
	return r.out.markLinked(ctx, slices.Sorted(maps.Keys(r.linked)))
}

// restoreRecords gives the files that are kept their old marks and histories. To replace them would part them from their links outside.
func (r *rollback) restoreRecords(ctx context.Context) error {
	for _, ino := range slices.Sorted(maps.Keys(r.Rewritten)) {
		pair := r.Rewritten[ino]
		if !r.job.RestoresRecords || realm.Ino(ino).IsDir() || r.Altered(ino) || compare.SameRecords(pair.Was, pair.Now) || r.spared(ino) {
			continue
		}
		isKept := len(r.job.Target.Name) > 0 // Then only a name that has stayed is compared.
		if !isKept {
			var err error
			if isKept, err = r.New.Holds(ctx, pair.Now); err != nil {
				return err
			}
		}
		if isKept {
			r.later(attributes, ino, &pb.Edit{What: &pb.Edit_Attributes{Attributes: ino}})
		}
	}
	return nil
}

// checkExpected refuses a rollback that would take back more, or less, than its user was shown.
// The undo snapshot has all that will ever be confirmed in the frozen tree, so no save can slip past.
func (p *plan) checkExpected(ctx context.Context, difference *compare.Comparison) error {
	if p.job.Stage != pb.Restore_BUILDING {
		return nil
	}
	err := difference.Expect(ctx, p.job.Expected)
	if errors.Is(err, wire.ErrChanged) {
		return refused{wire.ErrChanged}
	}
	return err
}

// checkRights judges by the undo snapshot and the frozen tree, so nothing can be moved in afterwards.
func (p *plan) checkRights(ctx context.Context, difference *compare.Comparison) error {
	if p.job.Stage != pb.Restore_BUILDING {
		return nil
	}
	err := difference.CheckRights(ctx, p.job.Target, p.job.User)
	if errors.Is(err, syscall.EPERM) {
		return refused{syscall.EPERM}
	}
	return err
}

// rollback decides what is kept, moved back, copied and removed.
type rollback struct {
	*plan
	*compare.Comparison
	spared  func(dir uint64) bool // See repeat.go.
	present map[uint64]bool       // Files that have gained a name in the tree.
	leaving map[uint64]uint64     // The present parents of directories that must move back.
	links   map[uint64]int        // How many each file will have, if it gains or loses some and may have several.
	linked  map[uint64]bool       // The directories outside the tree in which those files have names.
}

// placed marks an edge that is at the target, if the rollback is of one name.
func (r *rollback) placed(e compare.Edge) compare.Edge {
	if target := r.job.Target; len(target.Name) > 0 && e.Path == string(target.Name) {
		e.Dir = outside
	}
	return e
}

func (r *rollback) unlessSpared(ctx context.Context, change func(context.Context, compare.Edge) error) func(compare.Edge) error {
	return func(e compare.Edge) error {
		if r.spared(e.Dir) {
			return nil
		}
		return change(ctx, e)
	}
}

func (r *rollback) replace(ctx context.Context, e compare.Edge) error {
	r.unlink(e)
	return errors.Join(r.noteLink(ctx, e, -1), r.copy(ctx, r.placed(e)))
}

func (r *rollback) takeAway(ctx context.Context, e compare.Edge) error {
	r.names.Add(1)
	r.later(clearing, e.Dir, r.name(r.placed(e), 0))
	if !e.IsDir() {
		r.present[e.Ino], r.displaced[e.Path] = true, e.Ino
		r.unlink(e)
		return r.noteLink(ctx, e, -1)
	}
	switch _, shared, err := r.Old.Locate(ctx, e.Ino); {
	case err != nil:
		return err
	case shared:
		r.leaving[e.Ino] = e.Dir
	case r.out.timeline.HasSnapshots(e.Ino):
		return refused{syscall.ENOTEMPTY}
	default:
		r.unlink(e)
		r.removed = append(r.removed, move{levelOf(e), &pb.TreeEdit{Kind: pb.TreeEdit_REMOVE, Dir: e.Ino}})
	}
	return nil
}

func (r *rollback) bringBack(ctx context.Context, e compare.Edge) error {
	from, keep := r.leaving[e.Ino]
	if !e.IsDir() && len(r.job.Target.Name) == 0 && !r.Altered(e.Ino) {
		var err error
		if keep, err = r.stillInside(ctx, e); err != nil {
			return err
		}
	}
	if keep {
		return errors.Join(r.noteLink(ctx, e, +1), r.relink(ctx, e, e.Ino, from))
	}
	return r.copy(ctx, r.placed(e))
}

// noteLink is for an inode that will gain or lose a name.
func (r *rollback) noteLink(ctx context.Context, e compare.Edge, change int) (err error) {
	if e.IsDir() || e.Alone {
		return nil
	}
	if _, known := r.links[e.Ino]; known {
		r.links[e.Ino] += change
		return nil
	}
	// One that was not rewritten is the same in both snapshots.
	file := r.Rewritten[e.Ino].GetNow()
	if file == nil {
		if file, err = r.New.Target(ctx, e); err != nil {
			return err
		}
	}
	parents := slices.Sorted(slices.Values(file.GetParents()))
	if r.links[e.Ino] = len(parents) + change; len(parents) < 2 {
		return nil
	}
	for _, dir := range slices.Compact(parents) {
		if _, inside, err := r.New.Locate(ctx, dir); err != nil {
			return err
		} else if !inside {
			r.linked[dir] = true
		}
	}
	return nil
}

// stillInside reports whether a file has some name in the present tree.
func (r *rollback) stillInside(ctx context.Context, e compare.Edge) (bool, error) {
	if pair := r.Rewritten[e.Ino]; r.present[e.Ino] {
		return true, nil
	} else if pair != nil {
		return r.New.Holds(ctx, pair.Now)
	}
	file, err := r.Old.Target(ctx, e)
	if err != nil {
		return false, err
	}
	return r.New.Holds(ctx, file)
}

package shard

import (
	"context"
	"maps"
	"slices"
	"syscall"

	"github.com/cockroachdb/pebble/v2"

	"github.com/realmfs/realmfs/internal/meta/shard/quota"
	"github.com/realmfs/realmfs/internal/meta/shard/records"
	"github.com/realmfs/realmfs/internal/meta/shard/sums"
	"github.com/realmfs/realmfs/internal/realm"
	"github.com/realmfs/realmfs/internal/wire"
	"github.com/realmfs/realmfs/internal/wire/pb"
)

// How quotas are enforced. The leader refuses names. It never refuses bytes, which a
// client has accepted long before their commit (R14): it tells the client the room.
// Room is also taken by the sizes that other sessions have announced on their leases.

const (
	quotasPerPage = 64
	// maxLimitsTold ends the list of quotas in the answer to a commit, which must fit in a message.
	maxLimitsTold = 1 << 14
)

func (l *leader) quotas(ctx context.Context, request *pb.QuotasRequest) (reply *pb.QuotasReply, err error) {
	m, ino := l.machine, realm.Ino(request.Ino)
	if err := l.awaitReports(ctx); err != nil {
		return nil, err
	}
	var claims map[uint64]sums.Sum
	if request.Fresh {
		claims = l.awaitClaims(ctx, realm.Session(request.Header.Session), ino)
	}
	reply = &pb.QuotasReply{Unsure: request.Fresh && m.meter.Any() && !l.gather(ctx)}
	reply.Position, err = l.read(ctx, 0, func(r records.Reader) error {
		var dirs []uint64
		scope := scopeOf(ctx, r)
		switch {
		case ino.IsDir() && !scope.seesDir(ino, realm.Live),
			!ino.IsDir() && !scope.hasOrWrites(request.Header.Session, r.Inode(ino, realm.Live), realm.Live):
			return errHidden
		case request.Below:
			dirs = slices.DeleteFunc(slices.Sorted(maps.Keys(m.meter.Limits)), func(dir uint64) bool {
				return dir <= request.After || !r.Under(realm.Ino(dir), ino) || !scope.seesDir(realm.Ino(dir), realm.Live)
			})
			dirs, reply.More = dirs[:min(len(dirs), quotasPerPage)], len(dirs) > quotasPerPage
		case ino.IsDir():
			dirs = m.meter.Limits.Over(r, request.Ino)
		default:
			dirs = m.meter.Limits.Over(r, r.Inode(ino, realm.Live).GetParents()...)
		}
		if !request.Below && request.After != 0 {
			last := slices.Index(dirs, request.After)
			if last < 0 {
				return wire.Refused(syscall.ESTALE)
			}
			dirs = dirs[last+1:]
		}
		size := 0
		for _, dir := range dirs {
			if size > wire.MaxPathsPerPage {
				reply.More = true
				break
			}
			described := l.accounts.book.DescribeTo(realm.Session(request.Header.Session), &m.meter, dir)
			described.AnnouncedBytes += claims[dir].ClampedBytes()
			if request.Paths && scope.seesDir(realm.Ino(dir), realm.Live) { // Another of a file's links may be hidden.
				described.Path = r.Path(realm.Ino(dir))
			}
			reply.Quotas, size = append(reply.Quotas, described), size+len(described.Path)
		}
		return nil
	})
	return reply, err
}

// byteLimits is called in a View.
func (l *leader) byteLimits(r records.Reader, file *pb.Inode, writer realm.Session) (limits []*pb.Quota) {
	meter := &l.machine.meter
	if !meter.Any() {
		return nil
	}
	for _, dir := range meter.Limits.Over(r, file.Parents...) {
		if meter.Limits[dir].Bytes > 0 {
			limits = append(limits, l.accounts.book.DescribeTo(writer, meter, dir))
		}
	}
	return limits
}

func (l *leader) outcomeLimits(r records.Reader, outcomes []*pb.Outcome, writer realm.Session) (all []*pb.CommitReply_Limits) {
	told := 0
	for _, outcome := range outcomes {
		for _, inode := range outcome.Inodes {
			if inode.Mode&syscall.S_IFMT == syscall.S_IFREG && told < maxLimitsTold {
				quotas := l.byteLimits(r, inode, writer)
				all, told = append(all, &pb.CommitReply_Limits{Ino: inode.Ino, Quotas: quotas}), told+len(quotas)
			}
		}
	}
	return all
}

// demand is what a step would add to each quota.
type demand struct {
	added map[uint64]sums.Sum
	moved []uint64 // The inodes that it takes across the edge of a quota.
}

// screen marks the steps that a quota has no room for. The mark goes into the Raft log
// with the step, since the other replicas don't know the usage.
//
// A move is judged by what is stored, so the commit ends before any but its first step's.
//
// A session's lanes take turns, or each could be given the same room. The caller
// calls leave once the commit has been carried out.
func (l *leader) screen(ctx context.Context, request *pb.CommitRequest) (moved []uint64, leave func(), err error) {
	if !l.machine.meter.Any() {
		return nil, func() {}, nil
	}
	if err := l.awaitReports(ctx); err != nil {
		return nil, nil, err
	}
	var demands []demand
	for i, step := range request.Steps {
		if i > 0 && l.crossesQuota(step) {
			request.Steps = request.Steps[:i]
			break
		}
		demands = append(demands, l.demandOf(ctx, step))
	}
	if !slices.ContainsFunc(demands, func(d demand) bool { return len(d.added) > 0 }) {
		return nil, func() {}, nil
	}
	endTurn, err := l.spenders.enter(ctx, realm.Session(request.Header.Session))
	if err != nil {
		return nil, nil, err
	}
	// Nothing is refused for figures that are merely old.
	if slices.Contains(l.markSteps(request.Steps, demands, nil), true) {
		l.gather(ctx)
		l.markSteps(request.Steps, demands, nil)
	}
	release, err := l.claimRoom(ctx, realm.Session(request.Header.Session), request.Steps, demands)
	if err != nil {
		endTurn()
		return nil, nil, err
	}
	return demands[0].moved, func() { release(); endTurn() }, nil
}

// crossesQuota reports whether a step may take an inode that exists across the edge of a quota.
func (l *leader) crossesQuota(step *pb.Step) bool {
	if rename := step.GetRename(); rename.GetFrom() != nil && rename.GetTo() != nil {
		return !slices.Equal(l.quotasOver(rename.From.Dir), l.quotasOver(rename.To.Dir))
	}
	return step.GetLink() != nil && len(l.quotasOver(step.GetLink().GetPlace().GetDir())) > 0
}

// markSteps returns the marks. It counts what others have claimed as used.
func (l *leader) markSteps(steps []*pb.Step, demands []demand, claimed map[uint64]sums.Sum) (marks []bool) {
	l.group.View(func(pebble.Reader) {
		taken := map[uint64]sums.Sum{}
		for i, step := range steps {
			step.OverQuota = false
			for dir, more := range demands[i].added {
				described := l.accounts.book.Describe(&l.machine.meter, dir)
				described.UsedBytes += uint64(max(0, taken[dir].Bytes) + claimed[dir].Bytes)
				described.UsedFiles += uint64(max(0, taken[dir].Files) + claimed[dir].Files)
				step.OverQuota = step.OverQuota || !quota.Fits(described, more)
			}
			if marks = append(marks, step.OverQuota); !step.OverQuota {
				for dir, more := range demands[i].added {
					taken[dir] = taken[dir].Plus(more)
				}
			}
		}
	})
	return marks
}

func (l *leader) quotasOver(dirs ...uint64) (over []uint64) {
	l.group.View(func(state pebble.Reader) { over = l.machine.meter.Limits.Over(l.machine.records.Read(state), dirs...) })
	return over
}

// demandOf reads records only for a link, and for a rename across the edge of a quota.
// What it cannot read demands nothing, since the step will meet the same error.
func (l *leader) demandOf(ctx context.Context, step *pb.Step) demand {
	d := demand{added: map[uint64]sums.Sum{}}
	switch op := step.Op.(type) {
	case *pb.Step_Make:
		if op.Make.Unnamed {
			break
		}
		for _, dir := range l.quotasOver(op.Make.GetPlace().GetDir()) {
			d.added[dir] = sums.Sum{Files: 1}
		}
	case *pb.Step_Link:
		if l.crossesQuota(step) {
			l.addMove(&d, l.inodeAnywhere(ctx, op.Link.Ino), 0, op.Link.GetPlace().GetDir())
		}
	case *pb.Step_Rename:
		if !l.crossesQuota(step) {
			break
		}
		from, to := op.Rename.From, op.Rename.To
		source, target := l.inodeAt(ctx, from), l.inodeAt(ctx, to)
		if l.addMove(&d, source, from.Dir, to.Dir); op.Rename.Exchange {
			l.addMove(&d, target, to.Dir, from.Dir)
		} else {
			l.addMove(&d, target, to.Dir, 0)
		}
	}
	return d
}

// addMove adds the move of one link of an inode, which may be nil. Either directory may be 0.
func (l *leader) addMove(d *demand, inode *pb.Inode, from, to uint64) {
	if inode == nil {
		return
	}
	d.moved = append(d.moved, inode.Ino)
	parents, amount := append(slices.Clone(inode.Parents), to), sums.Of(inode)
	if i := slices.Index(inode.Parents, from); i >= 0 {
		parents = slices.Delete(parents, i, i+1)
	}
	if realm.Ino(inode.Ino).IsDir() {
		amount.Bytes = 1 // What is below it is not known, so only a quota that is used up refuses it.
	}
	for _, dir := range l.quotasOver(inode.Parents...) {
		d.added[dir] = d.added[dir].Minus(amount)
	}
	for _, dir := range l.quotasOver(parents...) {
		d.added[dir] = d.added[dir].Plus(amount)
	}
}

func (l *leader) inodeAt(ctx context.Context, place *pb.Place) *pb.Inode {
	var entry *pb.Entry
	if dir := realm.Ino(place.Dir); dir.Shard() == l.machine.id {
		l.group.View(func(state pebble.Reader) { entry, _ = lookup(l.machine.records.Read(state), place, realm.Live) })
	} else {
		entry, _ = l.afar(ctx).Entry(place)
	}
	if entry == nil {
		return nil
	}
	return l.inodeAnywhere(ctx, entry.Ino)
}

func (l *leader) inodeAnywhere(ctx context.Context, number uint64) (inode *pb.Inode) {
	if ino := realm.Ino(number); ino.Shard() == l.machine.id {
		l.group.View(func(state pebble.Reader) { inode = l.machine.records.Read(state).Inode(ino, realm.Live) })
	} else {
		inode, _ = l.afar(ctx).Inode(ino)
	}
	return inode
}

func (l *leader) afar(ctx context.Context) *remoteView {
	return &remoteView{ctx: ctx, router: l.router, position: l.position.Load()}
}

package shard

import (
	"context"
	"errors"
	"slices"
	"sync"

	"github.com/cockroachdb/pebble/v2"

	"github.com/realmfs/realmfs/internal/level"
	"github.com/realmfs/realmfs/internal/meta/shard/readlease"
	"github.com/realmfs/realmfs/internal/meta/shard/records"
	"github.com/realmfs/realmfs/internal/realm"
	"github.com/realmfs/realmfs/internal/wire"
	"github.com/realmfs/realmfs/internal/wire/pb"
)

// Read leases (R17) live in the leader's memory, and applying the log waits for nothing (R1). So
// the leader recalls leases before it proposes a change, and lists them in the command. The state
// may have moved on by the time that the command is applied. The machine therefore works out
// which leases the change really breaks, and turns the command back if one is not listed.

// unrecalled is the refusal of a command that would break these leases. It changes nothing.
type unrecalled []wire.ReadLease

func (unrecalled) Error() string { return "a read lease has not been recalled" }

func (u *update) checkRecalled(broken []wire.ReadLease) error {
	if u.Level == level.Disk5 { // That had no read leases.
		return nil
	}
	missing := slices.DeleteFunc(broken, func(lease wire.ReadLease) bool { return slices.Contains(u.recalled, uint64(lease)) })
	if len(missing) > 0 {
		return unrecalled(missing)
	}
	return nil
}

func leasesOn(r records.Reader, ino uint64) []wire.ReadLease {
	return wire.LeasesOn(r.Peek(realm.Ino(ino), realm.Live))
}

// brokenByPart leaves out changes to contents, since no lease covers a file that is being written.
func brokenByPart(r records.Reader, part *pb.Part) (broken []wire.ReadLease) {
	for _, edit := range part.GetEntries() {
		broken = append(broken, wire.ContentsLease(edit.Dir))
	}
	for _, edit := range part.GetLinks() {
		broken = append(broken, leasesOn(r, edit.Ino)...)
	}
	return broken
}

// nextEdits returns the edits that one command can apply.
func nextEdits(job *pb.Restore, request *pb.EditsRequest) []*pb.Edit {
	edits := request.Edits[min(max(job.GetApplied(), request.First)-request.First, uint64(len(request.Edits))):]
	return edits[:min(len(edits), budgetOf(request))]
}

func brokenByEdits(r records.Reader, edits []*pb.Edit) (broken []wire.ReadLease) {
	seen := map[uint64]bool{} // A file with many links is slow to read.
	for _, edit := range edits {
		ino := edit.GetLink().GetIno() | edit.GetAttributes()
		if name := edit.GetName(); name != nil {
			broken = append(broken, wire.ContentsLease(name.Dir))
		} else if edit.GetCopy() == nil && !seen[ino] { // A copy has no name yet.
			broken, seen[ino] = append(broken, leasesOn(r, ino)...), true
		}
	}
	return broken
}

// brokenBySteps is a cheap guess. It misses a removed file whose first link is elsewhere. It leaves
// out what the caller may not change, so that a refused commit costs no other client its cache.
func (l *leader) brokenBySteps(s scope, steps []*pb.Step) (broken []wire.ReadLease) {
	here := func(ino uint64) bool { return realm.Ino(ino).Shard() == l.machine.id }
	for _, step := range steps {
		var subject *pb.Inode
		if ino := wire.InodeOf(step); here(uint64(ino)) {
			subject = s.Inode(ino, realm.Live)
		}
		if step.GetChanges() != nil || step.Postponed || s.allow(step, subject) != nil {
			continue
		}
		broken = append(broken, wire.LeasesOn(subject)...)
		for _, place := range wire.PlacesOf(step) {
			if here(place.GetDir()) {
				broken = append(broken, wire.ContentsLease(place.Dir))
			}
		}
	}
	return broken
}

// proposeChange is propose for a command that may break read leases. It waits for one term at most,
// unless the guess was wrong. If the changer allows it, it gives wire.Postponed instead of waiting for a late holder.
func proposeChange[R any](
	ctx context.Context, l *leader, who readlease.Changer, command *pb.ShardCommand, guess func(records.Reader) []wire.ReadLease,
) (*R, error) {
	var broken []wire.ReadLease
	var index uint64
	l.group.View(func(state pebble.Reader) {
		broken, index = guess(l.machine.records.Read(state)), l.machine.totals.Index
	})
	for {
		slices.Sort(broken)
		broken = slices.Compact(broken)
		command.Recalled = append(command.Recalled, wire.EncodeLeases(broken)...)
		end, err := l.recallReadLeases(ctx, who, broken, index)
		defer end()
		if err != nil {
			return nil, err
		}
		// The leases stay blocked until the command is applied, even if its caller gives up.
		// It must not enter the log of a later leadership, which has granted leases of its own.
		reply, err := propose[R](l.ctx, l, command)
		missing, turnedBack := errors.AsType[unrecalled](err)
		if err != nil && l.ctx.Err() != nil {
			return nil, wire.Unavailable("the leader of shard %d has changed", l.machine.id)
		} else if !turnedBack {
			return reply, err
		}
		broken = missing
	}
}

// recallReadLeases returns once nobody uses some leases. They are granted to nobody until end is
// called, which the caller must do even after an error.
func (l *leader) recallReadLeases(ctx context.Context, who readlease.Changer, leases []wire.ReadLease, index uint64) (end func(), err error) {
	change := l.readLeases.Recall(who, leases, index)
	l.guests.wakeAll(change.Wake)
	if who.MayPostpone && change.IsHeldUp(ctx) {
		return change.Postpone, wire.Postponed
	}
	if err := errors.Join(change.Wait(ctx), ctx.Err()); err != nil {
		return change.End, wire.Unavailable("recalling read leases: %v", err)
	}
	return change.End, nil
}

// recallsAhead has, by restore, the recalls that were made for its switch. Their leases are granted
// to nobody until it is over, since a file in its target may be covered by a directory outside.
type recallsAhead struct {
	mu      sync.Mutex // May be taken inside a View.
	changes map[uint64][]*readlease.Change
}

// recallAhead recalls the leases that a restore's switch will break. Readers and snapshots of
// its target wait for the switch, and must not thereby wait for a holder. Only the last request,
// which has no edits, waits: a holder renews its term until it is recalled, so a wait after each
// request could take a whole term each time.
func (l *leader) recallAhead(ctx context.Context, request *pb.EditsRequest) (*pb.Empty, error) {
	if len(request.Edits) == 0 {
		return &pb.Empty{}, l.awaitRecallsAhead(ctx, request.Restore)
	}
	var broken []wire.ReadLease
	var index uint64
	l.group.View(func(state pebble.Reader) {
		broken, index = brokenByEdits(l.machine.records.Read(state), request.Edits), l.machine.totals.Index
	})
	slices.Sort(broken)
	change := l.readLeases.Recall(readlease.Changer{}, slices.Compact(broken), index)
	l.guests.wakeAll(change.Wake)
	l.ahead.mu.Lock()
	defer l.ahead.mu.Unlock()
	l.ahead.changes[request.Restore] = append(l.ahead.changes[request.Restore], change)
	return &pb.Empty{}, nil
}

func (l *leader) awaitRecallsAhead(ctx context.Context, restore uint64) error {
	l.ahead.mu.Lock()
	changes := l.ahead.changes[restore]
	l.ahead.mu.Unlock()
	for _, change := range changes {
		if err := change.Wait(ctx); err != nil {
			return wire.Unavailable("recalling read leases: %v", err)
		}
	}
	return nil
}

// endRecallsAhead needs a View.
func (l *leader) endRecallsAhead() {
	l.ahead.mu.Lock()
	defer l.ahead.mu.Unlock()
	for restore, changes := range l.ahead.changes {
		if job := l.machine.restores[restore]; job == nil || job.Aborted {
			for _, change := range changes {
				change.End()
			}
			delete(l.ahead.changes, restore)
		}
	}
}

// grants hands out the leases that go with one read. Its methods need a View.
type grants struct {
	leader   *leader
	answer   *readlease.Answer // Nil if the caller gets none.
	termless bool              // No change waits for the caller.
}

// beginGrants starts the caller's term, if it asks for leases. The leader is known to be current.
func (l *leader) beginGrants(header *pb.Header, at realm.Position) grants {
	m, session := l.machine, realm.Session(header.Session)
	if header.Leases == nil || at != realm.Live || m.sessions[session] == nil || !header.Leases.Termless && !l.terms.Extend(session) {
		return grants{}
	}
	return grants{l, l.readLeases.Begin(session, m.credentialOf(session), header.Leases, m.totals.Index), header.Leases.Termless}
}

// grant must be called with the lease that covers each record in the answer. It refuses unless allowed.
func (g grants) grant(s scope, lease wire.ReadLease, allowed func() bool) bool {
	return g.answer.Grant(lease, func() bool {
		// A leader that has stepped down no longer knows which of its proposals may yet be applied.
		return allowed() && g.leader.ctx.Err() == nil && !g.leader.machine.willBreak(s.Reader, lease)
	})
}

// willBreak reports whether a change whose leases have been recalled already is still to come.
func (m *Machine) willBreak(r records.Reader, lease wire.ReadLease) bool {
	for _, prepared := range m.prepared {
		if slices.Contains(prepared.Recalled, uint64(lease)) {
			return true // It is applied at its decision, with no further recall.
		}
	}
	for _, job := range m.restores {
		if lease == wire.ContentsLease(job.Target.Dir) || within(r, job, realm.Ino(lease.Dir()), nil) {
			return true // Snapshots wait for its switch, which therefore should find no holders.
		}
	}
	return false
}

func always() bool { return true }

// contents leaves out a caller for whom the directory is only on the way. That one sees a
// filtered listing, which no lease covers.
func (g grants) contents(s scope, dir uint64) bool {
	return g.grant(s, wire.ContentsLease(dir), func() bool { return s.hasDir(realm.Ino(dir), realm.Live) })
}

// dir grants both leases on a directory, and reports whether they cover its contents.
func (g grants) dir(s scope, dir *pb.Inode) bool {
	if dir.GetLinks() == 0 {
		return false
	}
	g.grant(s, wire.PlaceLease(dir.Ino), always)
	return g.contents(s, dir.Ino)
}

// busyDir lets a caller without a term keep the record of a directory that keeps changing, which it needs in many of its calls.
// It comes after the answer's other grants, since listings of such a directory would not be worth their cost.
func (g grants) busyDir(s scope, dir *pb.Inode) {
	if ino, lease := realm.Ino(dir.Ino), wire.ContentsLease(dir.Ino); g.termless && ino.IsDir() && dir.Links > 0 {
		g.answer.Insist(lease, func() bool {
			return s.hasDir(ino, realm.Live) && g.leader.ctx.Err() == nil && !g.leader.machine.willBreak(s.Reader, lease)
		})
	}
}

// child grants the lease for an inode that a name has led to, and reports whether it covers all of it.
func (g grants) child(s scope, inode *pb.Inode) bool {
	cover, linked := wire.CoverOf(inode)
	if !linked || !wire.Coverable(inode) {
		return false
	}
	if realm.Ino(inode.Ino).IsDir() {
		g.grant(s, wire.PlaceLease(inode.Ino), always)
		// A walk through a directory should not hold up the saves in it.
		g.grant(s, cover, func() bool { return g.termless && s.hasDir(realm.Ino(inode.Ino), realm.Live) })
		return false
	}
	return g.contents(s, cover.Dir())
}

// renew starts a term and reads nothing, so it does not queue behind other reads.
func (l *leader) renew(ctx context.Context, request *pb.RenewRequest) (reply *pb.RenewReply, err error) {
	reply = &pb.RenewReply{}
	reply.Position, err = l.read(ctx, 0, func(records.Reader) error {
		session := realm.Session(request.Header.Session)
		if l.machine.sessions[session] == nil {
			return wire.Ended(session)
		}
		reply.Leases = l.beginGrants(request.Header, realm.Live).answer.Finish()
		return nil
	})
	return reply, err
}

func (l *leader) sweepReadLeases() {
	l.group.View(func(pebble.Reader) {
		l.endRecallsAhead()
		l.readLeases.Sweep(func(session realm.Session) bool { return l.machine.sessions[session] == nil })
	})
}

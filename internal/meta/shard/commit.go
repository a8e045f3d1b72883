package shard

import (
	"errors"
	"syscall"

	"github.com/cockroachdb/pebble/v2"

	"github.com/realmfs/realmfs/internal/level"
	"github.com/realmfs/realmfs/internal/meta/kv"
	"github.com/realmfs/realmfs/internal/meta/shard/namespace"
	"github.com/realmfs/realmfs/internal/meta/shard/records"
	"github.com/realmfs/realmfs/internal/realm"
	"github.com/realmfs/realmfs/internal/wire"
	"github.com/realmfs/realmfs/internal/wire/pb"
)

// maxOutcomeBytes ends a commit early whose answer would grow too large.
const maxOutcomeBytes = 1 << 20

// Why a commit could not even start. Nothing is remembered of either.
var (
	errAcross = errors.New("the step needs other shards")
	errLocked = errors.New("an undecided operation is in the way")
)

// answer is what a commit comes to. The last in each lane is remembered.
type answer struct {
	outcomes  []*pb.Outcome
	milestone *pb.Milestone
}

// answered returns the answer to a commit, or nil if it has yet to be carried out.
func (m *Machine) answered(state pebble.Reader, id laneID, number uint64) (*answer, error) {
	switch lane := m.lane(id); {
	case m.sessions[id.session] == nil:
		return nil, wire.Ended(id.session)
	case number < lane.GetNumber():
		return nil, wire.Malformed("commit %d comes after commit %d", number, lane.Number)
	case number == lane.GetNumber():
		return &answer{m.remembered(state, id), lane.GetMilestone()}, nil
	}
	return nil, nil
}

// answeredAcross is answered for a commit that needs other shards. It fails if another
// shard has spent the number, since the timeline would ignore every further attempt.
func (m *Machine) answeredAcross(state pebble.Reader, id laneID, number uint64) (*answer, error) {
	done, err := m.answered(state, id, number)
	if done == nil && err == nil && wire.IsDecided(m.sessions[id.session].Decided, wire.LastAttempt(id.number, number)) {
		err = wire.Malformed("commit %d, or a later one, has been decided for another shard", number)
	}
	return done, err
}

// commit carries out the steps that need no other shard, up to the first that does.
func (u *update) commit(request *pb.CommitRequest) any {
	id := realm.Session(request.Header.Session)
	if earlier, err := u.answered(u.state, laneOfCommit(request), request.Number); err != nil {
		return err
	} else if earlier != nil {
		return earlier
	}
	if u.prepared[laneOfCommit(request)] != nil {
		return errLocked // It may be this very commit, which must not happen twice.
	}
	var outcomes []*pb.Outcome
	for size := 0; len(outcomes) < len(request.Steps) && size < maxOutcomeBytes; {
		step := request.Steps[len(outcomes)]
		outcome, err := u.step(id, step)
		if errno, refused := errors.AsType[syscall.Errno](err); refused {
			outcome = &pb.Outcome{Errno: uint32(errno)}
		} else if err != nil && (len(outcomes) > 0 || request.Local && errors.Is(err, errAcross)) {
			break
		} else if err != nil {
			return err
		}
		outcomes, size = append(outcomes, outcome), size+outcome.SizeVT()
		if outcome.Errno != 0 && step.GetChanges() != nil || u.spent() {
			break
		}
	}
	session, lane := u.sessions[id], u.editLane(laneOfCommit(request))
	lane.Number, lane.Milestone = request.Number, nil
	u.remember(laneOfCommit(request), outcomes, func(step int) bool { return request.Steps[step].GetMake() != nil })
	u.putSession(id, session)
	return &answer{outcomes: outcomes}
}

func (u *update) step(session realm.Session, step *pb.Step) (*pb.Outcome, error) {
	if wire.Home(step) != u.id {
		return nil, errAcross
	}
	if step.Postponed {
		return nil, wire.Postponed
	}
	if err := u.allow(step); err != nil {
		return nil, err
	}
	if u.meetsGradualSwitch(step) {
		return nil, syscall.EBUSY
	}
	if ino := wire.InodeOf(step); ino.Shard() == u.id {
		if err := u.checkRecalled(leasesOn(u.Reader, uint64(ino))); err != nil {
			return nil, err
		}
	}
	unplanned := step.GetSetAttr() != nil || step.GetSetXattr() != nil || step.GetSetLock() != nil
	if unplanned && u.anyReused(namespace.Tags(step)) { // The others' tags are checked with their parts.
		return nil, syscall.ESTALE
	}
	if unplanned && step.GetSetLock() == nil && u.keptFrom(step.Receiving, wire.InodeOf(step)) {
		return nil, syscall.EBUSY
	}
	if unplanned && step.GetSetLock() == nil && u.isHeldUnchanged(wire.InodeOf(step)) {
		return nil, errLocked
	}
	switch op := step.Op.(type) {
	case *pb.Step_SetAttr:
		return u.setAttr(op.SetAttr, step.Time)
	case *pb.Step_SetXattr:
		return u.setXattr(op.SetXattr, step.Time)
	case *pb.Step_SetLock:
		return u.setLock(session, op.SetLock)
	}
	plan, err := namespace.For(step, localView{u.Reader, u.id, u.Level})
	if err != nil {
		return nil, err
	}
	if !plan.Local() {
		return nil, errAcross
	}
	part := plan.Parts[u.id]
	if err := u.check(session, part); err != nil {
		return nil, err
	}
	if err := u.checkRecalled(brokenByPart(u.Reader, part)); err != nil {
		return nil, err
	}
	if step.GetMake().GetLease() && !u.mayWriteMore(session, false) {
		return nil, syscall.ENFILE
	}
	if made := plan.Made; made != nil {
		u.totals.Serial++
		made.Ino = uint64(realm.FileIno(u.id, u.totals.Serial))
		if step.GetMake().Lease && made.Mode&syscall.S_IFMT == syscall.S_IFREG {
			made.Writer = uint64(session)
		}
		if step.GetMake().Unnamed {
			u.noteUnnamed(made, realm.Ino(step.GetMake().Place.Dir))
		}
	}
	overtaken := u.overtaken(part) // The step may end those leases.
	outcome := u.carryOut(session, part, plan.Made)
	outcome.Overtaken = overtaken
	return outcome, nil
}

// localView is the live tree as far as one shard holds it.
type localView struct {
	records.Reader
	shard realm.Shard
	level level.Level
}

func (v localView) Entry(place *pb.Place) (*pb.Entry, error) {
	if realm.Ino(place.Dir).Shard() != v.shard {
		return nil, errAcross
	}
	if v.level == level.Disk5 && v.HasMoved(place) {
		return nil, wire.Refused(syscall.ESTALE)
	}
	return lookup(v.Reader, place, realm.Live)
}

func (v localView) Inode(ino realm.Ino) (*pb.Inode, error) {
	if ino.Shard() != v.shard {
		return nil, errAcross
	}
	return stat(v.Reader, ino, realm.Live)
}

// prepare checks a part and locks what it touches, until the timeline decides (R4).
func (u *update) prepare(prepared *pb.Prepared) any {
	attempt := prepared.Attempt
	id := realm.Session(attempt.Session)
	session := u.sessions[id]
	if session == nil {
		return wire.Ended(id)
	}
	reply := &pb.PrepareReply{Position: u.totals.Position, Overtaken: u.overtaken(prepared.Part)}
	if held := u.prepared[laneOf(attempt)]; held != nil {
		reply.Retry = wire.CompareAttempts(held.Attempt, attempt) != 0
		return reply
	}
	// Locks that were taken after the decision would never be given up.
	if wire.IsDecided(session.Decided, attempt) || attempt.Number <= u.lane(laneOf(attempt)).GetNumber() {
		reply.Retry = true
		return reply
	}
	if err := u.checkRecalled(brokenByPart(u.Reader, prepared.Part)); err != nil {
		return err
	}
	prepared.Recalled = u.recalled
	err := u.check(id, prepared.Part)
	if errno, refused := errors.AsType[syscall.Errno](err); refused {
		reply.Errno = uint32(errno)
	} else if reply.Retry = err != nil; !reply.Retry {
		u.prepared[laneOf(attempt)] = prepared
		kv.Put(u.state, u.preparedKey(laneOf(attempt)), prepared)
	}
	return reply
}

func (u *update) unprepare(id laneID) {
	if u.prepared[id] != nil {
		delete(u.prepared, id)
		kv.Delete(u.state, u.preparedKey(id))
	}
}

// decided applies this shard's part at the decision's own position, so that every
// snapshot sees all of the operation or none of it.
func (u *update) decided(decision *pb.Decision) {
	for _, move := range decision.Moves {
		if isNew(move, u.totals.Position) && u.sums.Exact() && !u.totals.Lost && !u.totals.Mending {
			u.PlaceNew(move) // Every shard does this for every directory, and moveDir would search the disk four times.
			continue
		}
		u.moveDir(move)
		u.forgetDepartures(move)
	}
	id := realm.Session(decision.Attempt.Session)
	session, held := u.sessions[id], u.prepared[laneOf(decision.Attempt)]
	session.Decided = wire.WithDecision(session.Decided, decision)
	outcome := &pb.Outcome{Errno: decision.Errno}
	if decision.Commit {
		part := &pb.Part{} // A new directory's shard needs no locks, and has not prepared.
		if held != nil && wire.CompareAttempts(held.Attempt, decision.Attempt) == 0 {
			part = held.Part
		}
		outcome = u.carryOut(id, part, decision.Made)
		outcome.Overtaken = decision.Overtaken
	}
	if held != nil && wire.IsDecided(session.Decided, held.Attempt) {
		u.unprepare(laneOf(held.Attempt))
	}
	final := decision.Commit || decision.Errno != 0
	if final && u.homeOf(decision) == u.id && decision.Attempt.Number > u.lane(laneOf(decision.Attempt)).GetNumber() {
		lane := u.editLane(laneOf(decision.Attempt))
		lane.Number = decision.Attempt.Number
		u.remember(laneOf(decision.Attempt), []*pb.Outcome{outcome}, func(int) bool { return decision.Made != nil })
		lane.Milestone = &pb.Milestone{Position: u.totals.Position, Shards: decision.Shards}
	}
	u.putSession(id, session)
}

// isNew reports whether the event at a position makes the directory that it moves. A brief event has no other sign of that.
func isNew(move *pb.Decision_Move, position uint64) bool {
	dir := realm.Ino(move.Dir)
	return dir == realm.DirIno(dir.Shard(), realm.Position(position)) && move.Parent != 0
}

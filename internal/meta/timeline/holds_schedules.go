package timeline

import (
	"context"
	"fmt"
	"slices"
	"syscall"
	"time"

	"github.com/cockroachdb/pebble/v2"
	"google.golang.org/protobuf/proto"

	"github.com/realmfs/realmfs/internal/credential"
	"github.com/realmfs/realmfs/internal/level"
	"github.com/realmfs/realmfs/internal/meta/kv"
	"github.com/realmfs/realmfs/internal/snapshot/schedule"
	"github.com/realmfs/realmfs/internal/wire"
	"github.com/realmfs/realmfs/internal/wire/pb"
)

// Holds, and the timeline's share of schedules. See package schedule.

func (m *Machine) loadSchedules(state pebble.Reader) {
	m.schedules = nil
	for _, value := range kv.Under(state, scheduleKeys) {
		m.schedules = append(m.schedules, kv.Decode[pb.Schedule](value))
	}
}

func (u update) keep(request *pb.KeepRequest) *pb.SnapshotOutcome {
	switch what := request.What.(type) {
	case *pb.KeepRequest_Hold:
		u.noteRenewal(request.Ticket.Session)
		if what.Hold.Hold == nil {
			return u.recorded(pb.Deed_RELEASE, request.Ticket, u.setHold(what.Hold))
		}
		return u.recorded(pb.Deed_HOLD, request.Ticket, u.setHold(what.Hold))
	case *pb.KeepRequest_Add:
		return u.recorded(pb.Deed_ADD_SCHEDULE, request.Ticket, u.addSchedule(what.Add))
	default:
		return u.recorded(pb.Deed_REMOVE_SCHEDULE, request.Ticket, u.removeSchedule(request.GetRemove()))
	}
}

// maxHolds is how many users may hold one snapshot.
const maxHolds = 64

// setHold tells the shards too, since it is they who list snapshots.
func (u update) setHold(request *pb.KeepRequest_SetHold) *pb.SnapshotOutcome {
	if u.outside(request.Dir) {
		return refusal(syscall.EACCES)
	}
	key := snapshotKeys.Uint(request.Dir).Bytes(request.Name)
	snapshot := kv.Get[pb.Snapshot](u.state, key)
	if !isMeant(snapshot, request.Sequence) {
		return refusal(syscall.ENOENT)
	}
	if snapshot.Reserves { // Nothing could end the reservation.
		return refusal(syscall.EINVAL)
	}
	var before []*pb.Hold
	if snapshot.Hold != nil {
		before = append([]*pb.Hold{snapshot.Hold}, snapshot.LaterHolds...)
	}
	after, errno := u.changeHolds(before, request)
	if u.level() < level.One && request.Hold != nil && before != nil {
		after = before // A snapshot had one hold at most.
	} else if errno != 0 {
		return refusal(errno)
	}
	if len(after) != len(before) {
		if snapshot.Hold, snapshot.LaterHolds = nil, nil; len(after) > 0 {
			snapshot.Hold, snapshot.LaterHolds = after[0], after[1:]
		}
		kv.Put(u.state, key, snapshot)
		u.emit(&pb.Event{What: &pb.Event_Held{Held: snapshot}})
	}
	return &pb.SnapshotOutcome{Snapshot: snapshot, Milestone: u.milestone(u.state, request.Dir)}
}

// changeHolds keeps one hold for each user of each credential, oldest first.
func (u update) changeHolds(holds []*pb.Hold, request *pb.KeepRequest_SetHold) ([]*pb.Hold, syscall.Errno) {
	if request.Hold == nil {
		left := slices.DeleteFunc(slices.Clone(holds), func(hold *pb.Hold) bool {
			return (request.Only == nil || request.Only.Uid == hold.Uid) && u.mayRelease(hold)
		})
		if len(left) > 0 && len(left) == len(holds) {
			return nil, syscall.EPERM
		}
		return left, 0
	}
	hers := &pb.Hold{Uid: request.Hold.Uid}
	if u.level() >= level.Three && u.caller.GetSerial() != 0 { // Without TLS there is no credential.
		hers.Credential = u.caller.GetName()
	}
	switch {
	case slices.ContainsFunc(holds, func(hold *pb.Hold) bool { return proto.Equal(hold, hers) }):
		return holds, 0
	case len(holds) >= maxHolds:
		return nil, syscall.EUSERS
	}
	return append(holds, hers), 0
}

// mayRelease goes by the credential, since only the caller's own mount vouches for a user.
func (u update) mayRelease(hold *pb.Hold) bool {
	return hold.Credential == "" || slices.Contains(namesOf(u.state, u.caller.GetName()), hold.Credential) ||
		wire.DecodeHolder(u.caller).Role >= credential.Administrator
}

func (u update) addSchedule(s *pb.Schedule) *pb.SnapshotOutcome {
	taken := func() bool {
		return slices.ContainsFunc(u.schedules, func(other *pb.Schedule) bool { return other.Name == s.Name })
	}
	switch {
	case u.outside(s.Dir):
		return refusal(syscall.EACCES)
	case readDir(u.state, s.Dir) == nil:
		return refusal(syscall.ENOENT)
	case isFullFor(s.Asker, slices.Values(u.schedules), schedule.Max), u.level() >= level.One && isFullForUser(s, u.schedules):
		return refusal(syscall.ENOSPC)
	case taken():
		return refusal(syscall.EEXIST)
	case s.Name == "":
		s.Name = "auto"
		for n := 2; taken(); n++ {
			s.Name = fmt.Sprint("auto", n)
		}
	}
	u.totals.Schedules++
	s.Id = u.totals.Schedules
	kv.Put(u.state, scheduleKeys.Uint(s.Id), s)
	u.loadSchedules(u.state)
	return &pb.SnapshotOutcome{Schedule: s}
}

// isFullForUser keeps places for the other users of a mount. No user but root has more
// schedules than she leaves for her credential to add.
func isFullForUser(s *pb.Schedule, all []*pb.Schedule) bool {
	hers, ofCredential := 0, 0
	for _, other := range all {
		if other.Asker == s.Asker {
			if ofCredential++; other.Uid == s.Uid {
				hers++
			}
		}
	}
	left := schedule.Max - len(all)
	if s.Asker != 0 { // It stops when it has as many as are free.
		left = (left - ofCredential + 1) / 2
	}
	return s.Uid != 0 && hers >= left
}

func (u update) removeSchedule(id uint64) *pb.SnapshotOutcome {
	s := kv.Get[pb.Schedule](u.state, scheduleKeys.Uint(id))
	if s == nil || u.outside(s.Dir) {
		return refusal(syscall.ENOENT)
	}
	kv.Delete(u.state, scheduleKeys.Uint(id))
	u.loadSchedules(u.state)
	return &pb.SnapshotOutcome{Schedule: s}
}

// chore lets nothing expire unless the snapshot that takes its place exists.
func (u update) chore(chore *pb.Chore) any {
	s := kv.Get[pb.Schedule](u.state, scheduleKeys.Uint(chore.Schedule))
	if s == nil {
		return &pb.Empty{}
	}
	if len(chore.Take) > 0 {
		snapshot := &pb.Snapshot{Dir: chore.Dir, Name: chore.Take, Created: u.time, Uid: s.Uid, Schedule: s.Id}
		if u.level() >= level.One {
			u.stepAside(snapshot)
		}
		if errno := u.recorded(pb.Deed_CREATE, nil, u.createSnapshot(snapshot)).Errno; errno != 0 {
			return wire.Refused(syscall.Errno(errno))
		}
	}
	if successor := kv.Get[pb.Snapshot](u.state, snapshotKeys.Uint(chore.Dir).Bytes(chore.SuccessorName)); successor.GetSequence() != chore.Successor {
		return &pb.Empty{}
	}
	for _, name := range chore.Expire {
		snapshot := kv.Get[pb.Snapshot](u.state, snapshotKeys.Uint(chore.Dir).Bytes(name))
		if snapshot.GetSchedule() == s.Id && (!chore.SparesUnaccepted || u.mayExpire(snapshot)) {
			u.recorded(pb.Deed_DELETE, nil, u.deleteSnapshot(&pb.DeleteSnapshotRequest{Dir: chore.Dir, Name: name}))
		}
	}
	return &pb.Empty{}
}

// mayExpire says no while better disks may yet show that the schedule was removed, or the snapshot held.
func (m *Machine) mayExpire(snapshot *pb.Snapshot) bool {
	return !m.unaccepted() || snapshot.Sequence > m.era()
}

// stepAside renames a schedule's new snapshot if somebody else has its name, which anybody can
// foresee. Nobody can foresee the nanoseconds of the command, so the second name is all but sure to be free.
func (u update) stepAside(snapshot *pb.Snapshot) {
	wanted := snapshot.Name
	for n := u.time % int64(time.Second); ; n++ {
		other := kv.Get[pb.Snapshot](u.state, snapshotKeys.Uint(snapshot.Dir).Bytes(snapshot.Name))
		if other.GetSchedule() == snapshot.Schedule || other == nil && !u.isPlannedUndo(snapshot) {
			return // The schedule's own is from a repeat of this chore.
		}
		snapshot.Name = fmt.Appendf(nil, "%s.%09d", wanted, n)
	}
}

func (l *leader) keep(ctx context.Context, request *pb.KeepRequest) (*pb.KeepReply, error) {
	if add := request.GetAdd(); add != nil {
		if err := schedule.Check(add); err != nil {
			return nil, wire.Malformed("%v", err)
		}
		add.Path, add.Asker = nil, askerOf(ctx)
	}
	return l.keepRequest(ctx, &pb.TimelineCommand{What: &pb.TimelineCommand_Keep{Keep: request}})
}

func (l *leader) keepRequest(ctx context.Context, command *pb.TimelineCommand) (*pb.KeepReply, error) {
	outcome, err := l.carryOut(ctx, command)
	if err != nil {
		return nil, err
	}
	reply := &pb.KeepReply{Position: outcome.Milestone.GetPosition(), Snapshot: outcome.Snapshot}
	if outcome.Schedule != nil {
		l.group.View(func(state pebble.Reader) { reply.Schedule = withPath(state, outcome.Schedule) })
	}
	return reply, nil
}

func withPath(state pebble.Reader, s *pb.Schedule) *pb.Schedule {
	s = proto.CloneOf(s)
	s.Path, s.Asker = pathOf(state, s.Dir), 0
	return s
}

func (l *leader) schedules(ctx context.Context, request *pb.SchedulesRequest) (*pb.SchedulesReply, error) {
	if err := l.group.Barrier(ctx); err != nil {
		return nil, err
	}
	reply := &pb.SchedulesReply{}
	err := l.browse(ctx, func(state pebble.Reader) {
		size := 0
		for _, value := range kv.Under(state, scheduleKeys) {
			s := kv.Decode[pb.Schedule](value)
			if s.Id <= request.After || !inside(state, wire.Caller(ctx), s.Dir) {
				continue
			}
			if reply.More = size > wire.MaxPathsPerPage; reply.More {
				return
			}
			s = withPath(state, s)
			reply.Schedules, size = append(reply.Schedules, s), size+len(s.Path)
		}
	})
	return reply, err
}

func (l *leader) currentSchedules() (schedules []*pb.Schedule) {
	l.group.View(func(pebble.Reader) { schedules = l.machine.schedules })
	return schedules
}

// keeper implements schedule.Timeline.
type keeper struct{ *leader }

func (k keeper) Realm(dir uint64) (snapshots []*pb.Snapshot, spread *pb.Milestone) {
	k.group.View(func(state pebble.Reader) {
		for _, value := range kv.Under(state, snapshotKeys.Uint(dir)) {
			snapshot := kv.Decode[pb.Snapshot](value)
			if !k.machine.mayExpire(snapshot) {
				snapshot.Hold = &pb.Hold{} // So the clock does not ask in vain.
			}
			snapshots = append(snapshots, snapshot)
		}
		spread = &pb.Milestone{Position: k.machine.totals.Position, Shards: k.machine.presentShards(state, dir)}
	})
	return snapshots, spread
}

func (k keeper) Applied(ctx context.Context, snapshot *pb.Snapshot) bool {
	return k.awaitShards(ctx, &pb.Milestone{Position: snapshot.Sequence, Shards: snapshot.Shards}) == nil
}

// Do leaves an expiry that must wait for readers to the background. A round takes one directory
// at a time, so all the later ones would wait too.
func (k keeper) Do(ctx context.Context, chore *pb.Chore) error {
	// A whole recovery may pass between the choice of what expires and the command.
	chore.SparesUnaccepted = true
	commandOf := func(chore *pb.Chore) *pb.TimelineCommand {
		return &pb.TimelineCommand{What: &pb.TimelineCommand_Chore{Chore: chore}}
	}
	if !k.snapshotTerms.anyPromised(deletedBy(commandOf(chore))) {
		_, err := propose[pb.Empty](ctx, k.leader, commandOf(chore))
		return err
	}
	expiry := proto.CloneOf(chore)
	expiry.Take = nil
	k.expiries.Go(func() { _, _ = propose[pb.Empty](ctx, k.leader, commandOf(expiry)) }) // After a failure the next round tries again.
	if len(chore.Take) == 0 {
		return nil
	}
	_, err := propose[pb.Empty](ctx, k.leader, commandOf(&pb.Chore{Schedule: chore.Schedule, Dir: chore.Dir, Take: chore.Take}))
	return err
}

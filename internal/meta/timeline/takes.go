package timeline

import (
	"bytes"
	"context"
	"slices"
	"syscall"
	"time"

	"github.com/cockroachdb/pebble/v2"
	"google.golang.org/protobuf/proto"

	"github.com/realmfs/realmfs/internal/level"
	"github.com/realmfs/realmfs/internal/meta/kv"
	"github.com/realmfs/realmfs/internal/realm"
	"github.com/realmfs/realmfs/internal/wire"
	"github.com/realmfs/realmfs/internal/wire/pb"
)

// A take is declared by a file in its shot (see package take). The timeline only keeps the pins of
// its inputs, which must outlast every session, and records in the audit what people do to it.

// renewInputsAfter spares most tasks a command.
const renewInputsAfter = time.Hour

var takeDeeds = map[pb.TakeRequest_Action]pb.Deed_Action{
	pb.TakeRequest_BEGIN: pb.Deed_BEGIN_TAKE, pb.TakeRequest_CANCEL: pb.Deed_CANCEL_TAKE, pb.TakeRequest_ACCEPT_BY_HAND: pb.Deed_ACCEPT_BY_HAND,
}

func (u update) changeTake(request *pb.TakeRequest) *pb.SnapshotOutcome {
	switch {
	case u.outside(request.Dir):
		return refusal(syscall.EACCES)
	case readDir(u.state, request.Dir) == nil:
		return refusal(syscall.ENOENT)
	case request.Action == pb.TakeRequest_BEGIN:
		if errno := u.keepInputs(request); errno != 0 {
			return refusal(errno)
		}
	case request.Action == pb.TakeRequest_CANCEL && u.pins.inputs[request.Id].GetDir() == request.Dir: // A copy of a shot has the same ids.
		u.putInputs(request.Id, nil)
	}
	u.record(&pb.Deed{Action: takeDeeds[request.Action], Dir: request.Dir, Snapshot: request.Name}, request.Ticket)
	return &pb.SnapshotOutcome{}
}

func (u update) keepInputs(request *pb.TakeRequest) syscall.Errno {
	ways := request.Ways
	if u.level() < level.Five {
		ways = nil
	}
	if len(request.Inputs) == 0 && ways == nil {
		return 0
	} else if u.pins.inputs[request.Id] != nil {
		return syscall.EEXIST
	}
	inputs := &pb.TakeInputs{
		Dir: request.Dir, Sequences: slices.Compact(slices.Sorted(slices.Values(request.Inputs))),
		Credential: wire.DecodeHolder(u.caller).FirstSerial(), Used: u.time, Ways: ways,
	}
	fixed := u.pins.inputs[request.Fixes]
	for _, sequence := range inputs.Sequences {
		pin := u.pins.snapshots[sequence]
		isHeld := u.pins.credentials[inputs.Credential][sequence] > 0
		isInherited := fixed.GetDir() == request.Dir && slices.Contains(fixed.GetSequences(), sequence)
		if pin == nil || pin.Hidden.GetDraft() || !isHeld && !isInherited {
			return syscall.ESTALE
		}
	}
	if u.pins.inputCounts[inputs.Credential]+weightOf(inputs) > wire.MaxCredentialInputs {
		return syscall.EDQUOT
	}
	u.putInputs(request.Id, inputs)
	return 0
}

// weightOf returns what a take counts as, against wire.MaxCredentialInputs.
func weightOf(inputs *pb.TakeInputs) int {
	size := 0 // The size of an encoding may differ between releases.
	for _, guard := range inputs.GetWays().GetGuards() {
		size += 32 + len(guard.Acl) + 8*len(guard.Sequences)
	}
	for _, link := range inputs.GetWays().GetLinks() {
		size += 16 + len(link)
	}
	if inputs.GetWays() == nil {
		return len(inputs.GetSequences())
	}
	return max(len(inputs.Sequences), 1+size/wire.InputBytes)
}

// putInputs takes nil to forget the take. It deletes the pins that nobody holds any more.
func (u update) putInputs(take uint64, inputs *pb.TakeInputs) {
	old := u.pins.inputs[take]
	if u.pins.setInputs(take, inputs); inputs == nil {
		kv.Delete(u.state, takeInputKeys.Uint(take))
	} else {
		kv.Put(u.state, takeInputKeys.Uint(take), inputs)
	}
	u.deleteUnheld(old.GetSequences())
}

func (u update) renewInputs(take uint64) {
	if inputs := proto.CloneOf(u.pins.inputs[take]); inputs != nil {
		inputs.Used = u.time
		u.putInputs(take, inputs)
	}
}

func (u update) expireInputs(take uint64) {
	if inputs := u.pins.inputs[take]; inputs != nil && hasExpired(inputs, u.time) {
		u.putInputs(take, nil)
	}
}

func hasExpired(inputs *pb.TakeInputs, now int64) bool {
	return time.Duration(now-inputs.Used) > wire.InputsKept
}

func (l *leader) take(ctx context.Context, request *pb.TakeRequest) (*pb.KeepReply, error) {
	if _, known := takeDeeds[request.Action]; !known || realm.CheckSnapshotName(request.Name) != 0 {
		return nil, wire.Refused(syscall.EINVAL)
	} else if proto.Size(request.Ways) > wire.MaxWaysBytes {
		return nil, wire.Refused(syscall.E2BIG)
	}
	return l.keepRequest(ctx, &pb.TimelineCommand{What: &pb.TimelineCommand_Take{Take: request}})
}

// input gives ESTALE if the pin or the link is not kept for that take. The shards decide whether the caller may read a pin.
func (l *leader) input(ctx context.Context, request *pb.InputRequest) (*pb.KeepReply, error) {
	if err := l.group.Barrier(ctx); err != nil {
		return nil, err
	}
	reply := &pb.KeepReply{}
	var inputs *pb.TakeInputs
	var allowed bool
	l.group.View(func(state pebble.Reader) {
		m := l.machine
		inputs, reply.Snapshot, reply.Position = m.pins.inputs[request.Take], m.pins.snapshots[request.Sequence], m.totals.Position
		if caller := wire.Caller(ctx); reply.Snapshot != nil {
			allowed = staysWith(reply.Snapshot, caller.Subtrees) || !wire.HasAllAbove(reply.Snapshot) && inside(state, caller, reply.Snapshot.Dir)
		}
	})
	for _, guard := range inputs.GetWays().GetGuards() {
		if slices.Contains(guard.Sequences, request.Sequence) {
			reply.Guards = append(reply.Guards, &pb.TakeWays_Guard{Mode: guard.Mode, Uid: guard.Uid, Gid: guard.Gid, Acl: guard.Acl})
		}
	}
	hasPin := reply.Snapshot != nil && slices.Contains(inputs.GetSequences(), request.Sequence)
	hasLink := request.Sequence == 0 && slices.ContainsFunc(inputs.GetWays().GetLinks(), func(link []byte) bool { return bytes.Equal(link, request.Link) })
	switch {
	case !hasPin && !hasLink:
		return nil, wire.Refused(syscall.ESTALE)
	case hasPin && !allowed:
		return nil, wire.Refused(syscall.EACCES)
	case time.Since(time.Unix(0, inputs.Used)) < renewInputsAfter:
		return reply, nil
	}
	_, err := propose[pb.Empty](ctx, l, &pb.TimelineCommand{What: &pb.TimelineCommand_RenewInputs{RenewInputs: request.Take}})
	return reply, err
}

// expireTakes releases the inputs of at most one take.
func (l *leader) expireTakes() {
	var command *pb.TimelineCommand
	now := time.Now().UnixNano()
	l.group.View(func(pebble.Reader) {
		var oldest *pb.TakeInputs
		for take, inputs := range l.machine.pins.inputs {
			if hasExpired(inputs, now) && (oldest == nil || inputs.Used < oldest.Used) {
				oldest, command = inputs, &pb.TimelineCommand{What: &pb.TimelineCommand_ExpireInputs{ExpireInputs: take}}
			}
		}
	})
	if command != nil {
		_, _ = propose[pb.Empty](l.ctx, l, command) // A failure is tried again at the next tick.
	}
}

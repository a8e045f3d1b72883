package timeline

import (
	"context"
	"slices"
	"syscall"
	"time"

	"github.com/cockroachdb/pebble/v2"
	"google.golang.org/protobuf/proto"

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
	if len(request.Inputs) == 0 {
		return 0
	} else if u.pins.inputs[request.Id] != nil {
		return syscall.EEXIST
	}
	inputs := &pb.TakeInputs{
		Dir: request.Dir, Sequences: slices.Compact(slices.Sorted(slices.Values(request.Inputs))),
		Credential: wire.DecodeHolder(u.caller).FirstSerial(), Used: u.time,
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
	if u.pins.inputCounts[inputs.Credential]+len(inputs.Sequences) > wire.MaxCredentialInputs {
		return syscall.EDQUOT
	}
	u.putInputs(request.Id, inputs)
	return 0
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
	}
	return l.keepRequest(ctx, &pb.TimelineCommand{What: &pb.TimelineCommand_Take{Take: request}})
}

// input gives ESTALE if the pin is not kept for that take. The shards decide whether the caller may read it.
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
		caller := wire.Caller(ctx)
		allowed = reply.Snapshot != nil && (inside(state, caller, reply.Snapshot.Dir) || staysWith(reply.Snapshot, caller.Subtrees))
	})
	switch {
	case reply.Snapshot == nil || !slices.Contains(inputs.GetSequences(), request.Sequence):
		return nil, wire.Refused(syscall.ESTALE)
	case !allowed:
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

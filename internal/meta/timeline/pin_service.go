package timeline

import (
	"context"
	"maps"
	"slices"
	"sync"
	"sync/atomic"
	"syscall"
	"time"

	"github.com/cockroachdb/pebble/v2"
	"golang.org/x/sync/errgroup"

	"github.com/realmfs/realmfs/internal/realm"
	"github.com/realmfs/realmfs/internal/wire"
	"github.com/realmfs/realmfs/internal/wire/pb"
)

// pinsPage is how many pins one reply lists.
const pinsPage = 256

// findPin asks the shards whether a directory's newest pin still shows its present state. It changes nothing.
// Clients also use it to wait until the shards have a new pin, so it asks them even if the pin does not suit the caller.
func (l *leader) findPin(ctx context.Context, request *pb.FindPinRequest) (*pb.PinChoice, error) {
	if err := l.group.Barrier(ctx); err != nil {
		return nil, err
	}
	choice := &pb.PinChoice{Dir: request.Dir, Except: request.Except}
	var newest *pb.Snapshot
	var era uint64
	var allowed bool
	var shards []uint32
	l.group.View(func(state pebble.Reader) {
		m := l.machine
		choice.Position, newest, era, allowed = m.totals.Position, m.pins.newest(request.Dir), m.era(), inside(state, wire.Caller(ctx), request.Dir)
		shards = m.presentShards(state, request.Dir)
	})
	if !allowed {
		return nil, wire.Refused(syscall.EACCES)
	} else if newest.GetSequence() <= era { // A recovery changes trees in ways of its own.
		return choice, l.checkAnswering(ctx, shards)
	}
	changed, err := l.pinChecks.share(ctx, newest.Sequence, choice.Position, func(position uint64) (bool, error) {
		return l.hasChanged(ctx, newest, position)
	})
	if err != nil {
		return nil, wire.Unavailable("a shard has not said whether the tree has changed: %v", err)
	}
	// The shards have not watched the directories that the pin disregards, so this caller must not read them either.
	if !changed && !slices.ContainsFunc(newest.Hidden.Except, func(dir uint64) bool { return !slices.Contains(request.Except, dir) }) {
		choice.Unchanged = newest.Sequence
	}
	return choice, nil
}

// checkAnswering lets a client wait for a shard that is down before it takes a pin, since it takes one at a time.
func (l *leader) checkAnswering(ctx context.Context, shards []uint32) error {
	answered, end := l.alert(ctx, shards, false)
	if end(); len(answered) < len(shards) {
		return wire.Unavailable("a shard of the directory does not answer")
	}
	return nil
}

// hasChanged asks a pin's shards whether anything below its directory has changed since it was taken.
func (l *leader) hasChanged(ctx context.Context, pin *pb.Snapshot, position uint64) (bool, error) {
	// Another shard can have got a part of the tree only by a change at one of these. Nor can one have left without such a change.
	var shards []uint32
	l.group.View(func(state pebble.Reader) { shards = without(pin.Shards, l.machine.leftFrom(readDir(state, pin.Dir))) })
	var calls errgroup.Group
	var changed atomic.Bool
	for _, shard := range shards {
		calls.Go(func() error {
			// With the position, the shard first applies its parts of the changes that the timeline has decided.
			header := &pb.Header{Shard: shard, Position: position}
			reply, err := wire.Unchanged.Ask(ctx, l.router, realm.Shard(shard), &pb.UnchangedRequest{Header: header, Dir: pin.Dir})
			if reply.GetSequence() != pin.Sequence {
				changed.Store(true)
			}
			return err
		})
	}
	err := calls.Wait()
	return changed.Load(), err
}

func (l *leader) holdPins(ctx context.Context, request *pb.HoldPinsRequest) (*pb.PinHolds, error) {
	if request.Take.GetDraft() && wire.Caller(ctx).ReadOnly {
		return nil, wire.Refused(syscall.EROFS)
	}
	if former := request.Former; former != nil && l.guardSession(ctx, former.Session, former.Pass) != nil {
		request.Former = nil // The client may have been given another credential.
	}
	return propose[pb.PinHolds](ctx, l, &pb.TimelineCommand{What: &pb.TimelineCommand_HoldPins{HoldPins: request}})
}

func (l *leader) breakPin(ctx context.Context, request *pb.BreakPinRequest) (*pb.Empty, error) {
	return propose[pb.Empty](ctx, l, &pb.TimelineCommand{What: &pb.TimelineCommand_BreakPin{BreakPin: request.Sequence}})
}

// expirePins counts a tick against each ended session that still holds pins. A new leader counts from the start.
func (l *leader) expirePins() {
	waited := map[realm.Session]time.Duration{}
	l.group.View(func(pebble.Reader) {
		for session := range l.machine.pins.holds {
			if l.machine.sessions[session] == nil {
				waited[session] = l.pinWaits[session] + tick
			}
		}
	})
	l.pinWaits = waited
	var releases sync.WaitGroup
	for session, wait := range waited {
		if wait > wire.PinGrace {
			releases.Go(func() { // A failure is tried again at the next tick.
				_, _ = propose[pb.Empty](l.ctx, l, &pb.TimelineCommand{What: &pb.TimelineCommand_ReleasePins{ReleasePins: uint64(session)}})
			})
		}
	}
	releases.Wait()
}

func (l *leader) listPins(ctx context.Context, request *pb.PinsRequest) (*pb.PinsReply, error) {
	if err := l.group.Barrier(ctx); err != nil {
		return nil, err
	}
	var reply *pb.PinsReply
	err := l.browseAfter(ctx, func() { reply = l.machine.pinsAfter(request.After) }, func(state pebble.Reader) {
		for _, pin := range reply.Pins {
			pin.Path = shortPath(state, pin.Snapshot.Dir, nil)
		}
	})
	return reply, err
}

// pinsAfter returns a page without its paths.
func (m *Machine) pinsAfter(after uint64) *pb.PinsReply {
	reply, listed := &pb.PinsReply{}, map[uint64]*pb.PinsReply_Pin{}
	sequences := slices.DeleteFunc(slices.Sorted(maps.Keys(m.pins.snapshots)), func(sequence uint64) bool { return sequence <= after })
	if len(sequences) > pinsPage {
		sequences, reply.Resume = sequences[:pinsPage], sequences[pinsPage-1]
	}
	for _, sequence := range sequences {
		listed[sequence] = &pb.PinsReply_Pin{Snapshot: m.pins.snapshots[sequence], Sessions: uint32(m.pins.holders[sequence])}
		reply.Pins = append(reply.Pins, listed[sequence])
	}
	for session, holds := range m.pins.holds {
		if m.sessions[session] != nil {
			continue
		}
		for _, sequence := range holds.Sequences {
			if pin := listed[sequence]; pin != nil {
				pin.Ended++
			}
		}
	}
	return reply
}

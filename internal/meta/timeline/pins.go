package timeline

import (
	"fmt"
	"slices"
	"syscall"

	"github.com/realmfs/realmfs/internal/level"
	"github.com/realmfs/realmfs/internal/meta/kv"
	"github.com/realmfs/realmfs/internal/realm"
	"github.com/realmfs/realmfs/internal/wire"
	"github.com/realmfs/realmfs/internal/wire/pb"
)

// A pin is a hidden snapshot, which any reader may take and which lasts while some session holds it (R19).
// The shards keep it as they do any other. The timeline keeps it apart from the named ones, so
// nothing that lists, counts, protects or restores those sees it.

// maxPinSessions bounds one credential's records of holds, which ended sessions leave behind for a while.
const maxPinSessions = 4 * maxSessions

// holdPins returns what the session holds afterwards.
func (u update) holdPins(request *pb.HoldPinsRequest) any {
	session, credential := realm.Session(request.Ticket.GetSession()), wire.DecodeHolder(u.caller).FirstSerial()
	switch old := u.pins.holds[session]; {
	case u.sessions[session] == nil:
		return wire.Ended(session)
	case old != nil && old.Number >= request.Ticket.Number: // It is a repeat, or has been overtaken.
		return old
	case old == nil && u.pins.sessions[credential] >= maxPinSessions:
		return wire.Refused(syscall.EDQUOT)
	}
	holds := &pb.PinHolds{Number: request.Ticket.Number, Credential: credential}
	for _, sequence := range slices.Compact(slices.Sorted(slices.Values(request.Sequences))) {
		if u.pins.credentials[credential][sequence] > 0 { // Only taking a pin checks rights and limits.
			holds.Sequences = append(holds.Sequences, sequence)
		}
	}
	if request.Take != nil {
		pin, errno := u.takePin(request.Take, holds)
		if holds.Taken, holds.Errno = pin.GetSequence(), uint32(errno); pin != nil {
			holds.Sequences = append(holds.Sequences, pin.Sequence)
		}
	}
	slices.Sort(holds.Sequences)
	holds.Sequences = slices.Compact(holds.Sequences)
	u.putHolds(session, holds)
	u.releasePins(realm.Session(request.Former.GetSession()))
	return holds
}

// takePin returns a pin that has all that was confirmed before the choice was asked for.
func (u update) takePin(choice *pb.PinChoice, holds *pb.PinHolds) (*pb.Snapshot, syscall.Errno) {
	pin, held := u.pinToShare(choice, wire.DecodeHolder(u.caller).Subtrees), u.pins.credentials[holds.Credential]
	switch {
	case u.outside(choice.Dir):
		return nil, syscall.EACCES
	case readDir(u.state, choice.Dir) == nil:
		return nil, syscall.ENOENT
	case len(holds.Sequences) >= wire.MaxSessionPins, len(held) >= wire.MaxCredentialPins && held[pin.GetSequence()] == 0:
		return nil, syscall.EDQUOT
	case pin != nil:
		return pin, 0
	case u.delaysSnapshotOf(choice.Dir), u.lacksAlert(u.presentShards(u.state, choice.Dir)):
		return nil, syscall.EAGAIN
	}
	return u.createPin(choice), 0
}

// pinToShare returns nil if a caller with these subtrees needs a new one.
func (m *Machine) pinToShare(choice *pb.PinChoice, subtrees []realm.Ino) *pb.Snapshot {
	pin := m.pins.newest(choice.Dir)
	if pin == nil || choice.Draft || pin.Sequence <= choice.Position && pin.Sequence != choice.Unchanged || m.level() >= level.Three && !staysWith(pin, subtrees) {
		return nil
	}
	return pin
}

// staysWith reports whether a caller with these subtrees can read a pin wherever its directory goes. One that was taken before the
// directory came into them is closed to it.
func staysWith(pin *pb.Snapshot, subtrees []realm.Ino) bool {
	return len(subtrees) == 0 || slices.ContainsFunc(pin.Hidden.Within, func(dir uint64) bool { return slices.Contains(subtrees, realm.Ino(dir)) })
}

func (u update) createPin(choice *pb.PinChoice) *pb.Snapshot {
	dir := choice.Dir
	pin := &pb.Snapshot{Sequence: u.next(), Dir: dir, Created: u.time, Shards: readDir(u.state, dir).Shards}
	pin.Name = fmt.Append(nil, "_pin-", pin.Sequence) // No named snapshot can be called so.
	pin.Hidden = &pb.Hidden{Credential: u.caller.GetName(), Except: choice.Except, Draft: choice.Draft}
	for ino := range u.upward(dir) {
		pin.Hidden.Within = append(pin.Hidden.Within, ino)
	}
	pin.Hidden.Within = pin.Hidden.Within[max(0, len(pin.Hidden.Within)-maxWithin):]
	kv.Put(u.state, pinKeys.Uint(pin.Sequence), pin)
	u.pins.add(pin)
	u.totals.LastSnapshot = pin.Sequence
	u.emit(&pb.Event{What: &pb.Event_Created{Created: pin}})
	return pin
}

// putHolds takes nil to forget the session. It deletes the pins that nobody holds any more.
func (u update) putHolds(session realm.Session, holds *pb.PinHolds) {
	old := u.pins.holds[session]
	if u.pins.setHolds(session, holds); holds == nil {
		kv.Delete(u.state, pinHoldKeys.Uint(uint64(session)))
	} else {
		kv.Put(u.state, pinHoldKeys.Uint(uint64(session)), holds)
	}
	u.deleteUnheld(old.GetSequences())
}

func (u update) deleteUnheld(sequences []uint64) {
	for _, sequence := range sequences {
		if pin := u.pins.snapshots[sequence]; pin != nil && u.pins.holders[sequence] == 0 {
			u.deletePin(pin)
		}
	}
}

// releasePins drops the holds of a session, if it has ended.
func (u update) releasePins(session realm.Session) {
	if u.pins.holds[session] != nil && u.sessions[session] == nil {
		u.putHolds(session, nil)
	}
}

// endHolds follows the end of a session. The tasks of one that was fenced may be alive, so its pins stay for wire.PinGrace.
func (u update) endHolds(session realm.Session, fenced bool) {
	if !fenced || len(u.pins.holds[session].GetSequences()) == 0 {
		u.releasePins(session)
	}
	u.dropDrafts(session)
}

func (u update) breakPin(sequence uint64) {
	if pin := u.pins.snapshots[sequence]; pin != nil {
		u.record(&pb.Deed{Action: pb.Deed_DELETE, Dir: pin.Dir, Snapshot: pin.Name}, &pb.Ticket{})
		u.deletePin(pin)
	}
}

func (u update) deletePin(pin *pb.Snapshot) {
	u.forgetPin(pin)
	u.emit(&pb.Event{What: &pb.Event_Deleted{Deleted: pin.Sequence}})
}

// forgetPin tells no shard.
func (u update) forgetPin(pin *pb.Snapshot) {
	kv.Delete(u.state, pinKeys.Uint(pin.Sequence))
	u.pins.remove(pin)
}

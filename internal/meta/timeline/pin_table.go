package timeline

import (
	"slices"

	"github.com/cockroachdb/pebble/v2"

	"github.com/realmfs/realmfs/internal/meta/kv"
	"github.com/realmfs/realmfs/internal/realm"
	"github.com/realmfs/realmfs/internal/wire/pb"
)

// pinTable is a copy of the stored pins and holds, with the counts that follow from them. Its messages are never changed.
type pinTable struct {
	snapshots map[uint64]*pb.Snapshot // By sequence.
	byDir     map[uint64][]uint64     // The sequences of those that tasks share, ascending.
	holds     map[realm.Session]*pb.PinHolds
	inputs    map[uint64]*pb.TakeInputs // By take.

	holders     counts            // By sequence: sessions and takes.
	inputCounts counts            // By credential: the weight of its takes' inputs.
	sessions    counts            // By credential: its records in holds.
	credentials map[uint64]counts // By credential, and then by sequence.
}

// counts has no zeros.
type counts map[uint64]int

func (c counts) add(key uint64, change int) {
	if c[key] += change; c[key] == 0 {
		delete(c, key)
	}
}

func loadPins(state pebble.Reader) *pinTable {
	t := &pinTable{
		snapshots: map[uint64]*pb.Snapshot{}, byDir: map[uint64][]uint64{}, holds: map[realm.Session]*pb.PinHolds{},
		holders: counts{}, sessions: counts{}, credentials: map[uint64]counts{},
		inputs: map[uint64]*pb.TakeInputs{}, inputCounts: counts{},
	}
	for _, value := range kv.Under(state, pinKeys) {
		t.add(kv.Decode[pb.Snapshot](value))
	}
	for key, value := range kv.Under(state, pinHoldKeys) {
		t.setHolds(realm.Session(key.LastUint()), kv.Decode[pb.PinHolds](value))
	}
	for key, value := range kv.Under(state, takeInputKeys) {
		t.setInputs(key.LastUint(), kv.Decode[pb.TakeInputs](value))
	}
	return t
}

func (t *pinTable) add(pin *pb.Snapshot) {
	if t.snapshots[pin.Sequence] = pin; !pin.Hidden.GetDraft() {
		t.byDir[pin.Dir] = append(t.byDir[pin.Dir], pin.Sequence)
	}
}

func (t *pinTable) remove(pin *pb.Snapshot) {
	t.byDir[pin.Dir] = slices.DeleteFunc(t.byDir[pin.Dir], func(sequence uint64) bool { return sequence == pin.Sequence })
	if len(t.byDir[pin.Dir]) == 0 {
		delete(t.byDir, pin.Dir)
	}
	delete(t.snapshots, pin.Sequence)
	delete(t.holders, pin.Sequence)
	for _, held := range t.credentials {
		delete(held, pin.Sequence)
	}
}

// newest returns nil if the directory has no pin.
func (t *pinTable) newest(dir uint64) *pb.Snapshot {
	if sequences := t.byDir[dir]; len(sequences) > 0 {
		return t.snapshots[sequences[len(sequences)-1]]
	}
	return nil
}

// setHolds takes nil to forget the session.
func (t *pinTable) setHolds(session realm.Session, holds *pb.PinHolds) {
	if old := t.holds[session]; old != nil {
		delete(t.holds, session)
		t.count(old, -1)
	}
	if holds != nil {
		t.holds[session] = holds
		t.count(holds, +1)
	}
}

func (t *pinTable) count(holds *pb.PinHolds, change int) {
	if t.credentials[holds.Credential] == nil {
		t.credentials[holds.Credential] = counts{}
	}
	for _, sequence := range holds.Sequences {
		if t.snapshots[sequence] != nil {
			t.holders.add(sequence, change)
			t.credentials[holds.Credential].add(sequence, change)
		}
	}
	if t.sessions.add(holds.Credential, change); t.sessions[holds.Credential] == 0 {
		delete(t.credentials, holds.Credential)
	}
}

// setInputs takes nil to forget the take.
func (t *pinTable) setInputs(take uint64, inputs *pb.TakeInputs) {
	t.countInputs(t.inputs[take], -1)
	if delete(t.inputs, take); inputs != nil {
		t.inputs[take] = inputs
	}
	t.countInputs(inputs, +1)
}

func (t *pinTable) countInputs(inputs *pb.TakeInputs, change int) {
	if inputs != nil {
		t.inputCounts.add(inputs.Credential, change*weightOf(inputs))
	}
	for _, sequence := range inputs.GetSequences() {
		if t.snapshots[sequence] != nil {
			t.holders.add(sequence, change)
		}
	}
}

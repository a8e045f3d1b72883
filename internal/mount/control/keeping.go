package control

import (
	"slices"

	"github.com/realmfs/realmfs/client"
)

// So much fits in a message.
const (
	maxSequences = 256
	maxEntries   = 128
	maxPath      = 4096
)

const (
	opDelete         operation = "delete"
	opHold           operation = "hold"
	opRelease        operation = "release"
	opAddSchedule    operation = "add-schedule"
	opRemoveSchedule operation = "remove-schedule"
	opNextSchedule   operation = "next-schedule"
	opExclusive      operation = "exclusive"
	opEntries        operation = "entries"
	opFrameRule      operation = "frame-rule"
	opKeptRule       operation = "kept-rule"
	opListPast       operation = "list-past"
	opProbe          operation = "probe"
	opGivenUp        operation = "given-up"
)

func (m *message) setSchedule(s client.Schedule) {
	m.Path, m.Pattern = []byte(s.Path[:min(len(s.Path), maxPath)]), []byte(s.Pattern)
	s.Path, s.Pattern = "", ""
	m.Schedule = s
}

func (m *message) schedule() client.Schedule {
	s := m.Schedule
	s.Path, s.Pattern = string(m.Path), string(m.Pattern)
	return s
}

// Keeper is the part of a Directory for holds, schedules, quotas, space and frames.
type Keeper interface {
	// These four take a sequence as client.OnlySnapshot does.
	DeleteSnapshot(name string, sequence uint64) error
	Hold(name string, sequence uint64) (client.Snapshot, error)
	Release(name string, sequence uint64) (client.Snapshot, error)
	SetHoldOf(uid uint32, name string, sequence uint64, held bool) error
	AddSchedule(client.Schedule) (client.Schedule, error)
	RemoveSchedule(id uint64) error
	NextSchedule(after uint64) (client.Schedule, error) // Its ID is 0 at the end.
	Exclusive(sequences []uint64) ([]uint64, error)
	List(after string, limit int) (client.Page, error)
	Past(checked, parent, after uint64, limit int) (page []client.Snapshot, more bool, err error)
	FrameRule(attribute string, sequence, forerunner uint64, kept bool) ([]byte, error)
	GivenUp(name string) (bool, error)
	// Probe is client.File.Probe for a file in the directory.
	Probe(name string, offset uint64) error
	// Warm is client.File.Warm for a file in the directory.
	Warm(name string, offset uint64) (bytes uint64, err error)
	SetAbandoned(name string, ino uint64, abandoned bool) error
	SetHistory(name string, ino uint64, history client.History) error
	SetQuota(bytes, files uint64) error
	QuotasAbove(after uint64) (quotas []client.Quota, more bool, err error)
	QuotasBelow(after uint64) (quotas []client.Quota, more bool, err error)
}

func serveSchedules(in message, out *message, dir Keeper) (err error) {
	var schedule client.Schedule
	switch in.Operation {
	case opAddSchedule:
		schedule, err = dir.AddSchedule(in.schedule())
	case opRemoveSchedule:
		err = dir.RemoveSchedule(in.Schedule.ID)
	default:
		schedule, err = dir.NextSchedule(in.Schedule.ID)
	}
	out.setSchedule(schedule)
	return err
}

// DeleteSnapshot is client.Client.DeleteSnapshot, for whoever could do it with rmdir. Like
// Hold and Release, it fails with ENOENT if another snapshot has taken this one's name.
func DeleteSnapshot(dir string, s client.Snapshot) error {
	_, err := call(dir, message{Operation: opDelete, Name: []byte(s.Name), From: s.Sequence})
	return err
}

// Hold is client.Client.Hold, for whoever may write to the directory.
func Hold(dir string, s client.Snapshot) (client.Snapshot, error) {
	out, err := call(dir, message{Operation: opHold, Name: []byte(s.Name), From: s.Sequence})
	return out.Snapshot.unpack(), err
}

// Release is client.Client.Release for root and the directory's owner, and ReleaseOwn for others.
func Release(dir string, s client.Snapshot) (client.Snapshot, error) {
	out, err := call(dir, message{Operation: opRelease, Name: []byte(s.Name), From: s.Sequence})
	return out.Snapshot.unpack(), err
}

// AddSchedule is client.Client.AddSchedule, for whoever may write to the directory.
// A pattern reaches other people's directories, so it takes root or the owner.
func AddSchedule(dir string, s client.Schedule) (client.Schedule, error) {
	in := message{Operation: opAddSchedule}
	in.setSchedule(s)
	out, err := call(dir, in)
	return out.schedule(), err
}

// RemoveSchedule is client.Client.RemoveSchedule, for root and whoever added it.
func RemoveSchedule(dir string, id uint64) error {
	_, err := call(dir, message{Operation: opRemoveSchedule, Schedule: client.Schedule{ID: id}})
	return err
}

// Schedules is client.Client.Schedules.
func Schedules(dir string) (all []client.Schedule, _ error) {
	for in := (message{Operation: opNextSchedule}); ; {
		out, err := call(dir, in)
		if err != nil || out.Schedule.ID == 0 {
			return all, err
		}
		all, in.Schedule.ID = append(all, out.schedule()), out.Schedule.ID
	}
}

// Exclusive is client.Client.Exclusive, for snapshots that hold the directory. It tells progress, unless that is nil.
func Exclusive(dir string, snapshots []client.Snapshot, progress func(snapshots uint64)) (bytes []uint64, _ error) {
	for page := range slices.Chunk(snapshots, maxSequences) {
		in := message{Operation: opExclusive, Numbers: sequencesOf(page)}
		if progress != nil {
			progress(uint64(len(bytes)))
		}
		out, err := call(dir, in)
		if err != nil {
			return nil, err
		}
		bytes = append(bytes, out.Numbers...)
	}
	return bytes, nil
}

package control

import (
	"fmt"
	"slices"

	"github.com/realmfs/realmfs/client"
	"github.com/realmfs/realmfs/internal/frames"
	"github.com/realmfs/realmfs/internal/realm"
)

// So much fits in a message.
const (
	maxSequences = 256
	maxEntries   = 400
	maxPath      = 4096
)

const (
	opHold           operation = "hold"
	opRelease        operation = "release"
	opAddSchedule    operation = "add-schedule"
	opRemoveSchedule operation = "remove-schedule"
	opNextSchedule   operation = "next-schedule"
	opExclusive      operation = "exclusive"
	opEntries        operation = "entries"
)

// The flags of an entry.
const (
	isDir = 1 << iota
	isEmpty
	isWriting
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

func (m *message) setEntries(page client.Page) {
	m.More = page.More
	for _, entry := range page.Entries {
		if len(m.Entries) > chunkSize {
			m.More = true
			return
		}
		var flags byte
		if entry.Node.IsDir() {
			flags |= isDir
		}
		if entry.Attr != nil && entry.Attr.Size == 0 {
			flags |= isEmpty
		}
		if entry.Attr != nil && entry.Attr.Writing {
			flags |= isWriting
		}
		m.Entries = append(append(m.Entries, flags, byte(len(entry.Name))), entry.Name...)
	}
}

// Keeper is the part of a Directory for holds, schedules, quotas, space and frames.
type Keeper interface {
	Hold(name string) (client.Snapshot, error)
	Release(name string) (client.Snapshot, error)
	AddSchedule(client.Schedule) (client.Schedule, error)
	RemoveSchedule(id uint64) error
	Schedules() ([]client.Schedule, error)
	Exclusive(sequences []uint64) ([]uint64, error)
	List(after string, limit int) (client.Page, error)
	SetQuota(bytes, files uint64) error
	Quotas() ([]client.Quota, error)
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
		var all []client.Schedule
		all, err = dir.Schedules()
		if i := slices.IndexFunc(all, func(s client.Schedule) bool { return s.ID > in.Schedule.ID }); i >= 0 {
			schedule = all[i]
		}
	}
	out.setSchedule(schedule)
	return err
}

// Hold is client.Client.Hold, for whoever may write to the directory.
func Hold(dir, name string) (client.Snapshot, error) {
	out, err := call(dir, message{Operation: opHold, Name: []byte(name)})
	return out.Snapshot.unpack(), err
}

// Release is client.Client.Release, for root, the hold's owner and the directory's.
func Release(dir, name string) (client.Snapshot, error) {
	out, err := call(dir, message{Operation: opRelease, Name: []byte(name)})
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

// Exclusive is client.Client.Exclusive. It tells progress, unless that is nil.
func Exclusive(dir string, snapshots []client.Snapshot, progress func(snapshots uint64)) (bytes []uint64, _ error) {
	for page := range slices.Chunk(snapshots, maxSequences) {
		in := message{Operation: opExclusive}
		for _, s := range page {
			in.Numbers = append(in.Numbers, s.Sequence)
		}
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

// Survey finds the frame sequences in a snapshot. It asks before each page whether to go on.
func Survey(dir, name string, goOn func(names uint64) error) (*frames.Report, error) {
	const pageCost = 10 // Or empty directories would cost nothing.
	var names uint64
	return frames.Survey(func(below, after string) ([]frames.Entry, bool, error) {
		if err := goOn(names); err != nil {
			return nil, false, err
		}
		entries, more, err := listEntries(dir+"/"+realm.SnapDir+"/"+name+"/"+below, after)
		if err != nil {
			return nil, false, fmt.Errorf("%q: %w", below, err)
		}
		names += max(uint64(len(entries)), pageCost)
		return entries, more, nil
	})
}

// listEntries lists a directory for a survey. Unlike stat, it tells what is being written.
func listEntries(dir, after string) (entries []frames.Entry, more bool, err error) {
	out, err := call(dir, message{Operation: opEntries, Name: []byte(after)})
	for rest := out.Entries; len(rest) > 2 && len(rest) >= 2+int(rest[1]); rest = rest[2+int(rest[1]):] {
		entries = append(entries, frames.Entry{
			Name: string(rest[2:][:rest[1]]), Dir: rest[0]&isDir != 0, Empty: rest[0]&isEmpty != 0, Writing: rest[0]&isWriting != 0,
		})
	}
	return entries, out.More, err
}

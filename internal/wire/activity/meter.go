// Package activity is how the timeline's leader knows which clients and directories
// are busy. Each client counts its own work in a Meter, and sends a report of the last
// few seconds with its heartbeats. The leader keeps each client's latest report on a
// Board, and adds them up only when somebody asks. Nothing is stored. A report does
// not depend on earlier ones, so a lost heartbeat or a new leader loses nothing.
package activity

import (
	"cmp"
	"maps"
	"slices"
	"time"

	"github.com/realmfs/realmfs/internal/wire/pb"
)

const (
	// period is the least time that a report covers. It covers up to twice as much.
	period = 3 * time.Second
	// maxCounted is how many directories a meter tells apart in one period. Work in
	// further ones counts only towards the client's total.
	maxCounted = 512
	// maxReported is how many directories a report names. Half are chosen by calls, and the rest by bytes.
	maxReported = 32
)

// Counts is an amount of work.
type Counts struct{ Calls, ReadBytes, WrittenBytes uint64 }

func (c Counts) plus(other Counts) Counts {
	return Counts{c.Calls + other.Calls, c.ReadBytes + other.ReadBytes, c.WrittenBytes + other.WrittenBytes}
}

func (c Counts) encode(dir uint64) *pb.Activity_Counts {
	return &pb.Activity_Counts{Dir: dir, Calls: c.Calls, ReadBytes: c.ReadBytes, WrittenBytes: c.WrittenBytes}
}

// tally is the work of one period.
type tally struct {
	began time.Time
	total Counts
	dirs  map[uint64]Counts
}

// Meter counts one client's work. It is not safe for concurrent use.
type Meter struct{ previous, current tally }

// NewMeter returns a meter that starts now.
func NewMeter(now time.Time) *Meter { return &Meter{tally{began: now}, tally{began: now}} }

// Add counts work in a directory, which is 0 if it is not known.
func (m *Meter) Add(dir uint64, work Counts) {
	t := &m.current
	t.total = t.total.plus(work)
	if t.dirs == nil {
		t.dirs = map[uint64]Counts{}
	}
	known, counted := t.dirs[dir]
	if dir != 0 && (counted || len(t.dirs) < maxCounted) {
		t.dirs[dir] = known.plus(work)
	}
}

// Report describes the last few seconds, or is nil if the client was idle in them.
func (m *Meter) Report(now time.Time) *pb.Activity {
	if now.Sub(m.current.began) >= period {
		m.previous, m.current = m.current, tally{began: now}
	}
	total := m.previous.total.plus(m.current.total)
	if total == (Counts{}) {
		return nil
	}
	sums := map[uint64]Counts{}
	maps.Copy(sums, m.previous.dirs)
	for dir, work := range m.current.dirs {
		sums[dir] = sums[dir].plus(work)
	}
	report := &pb.Activity{Nanoseconds: int64(now.Sub(m.previous.began)), Total: total.encode(0)}
	for dir, work := range sums {
		report.Dirs = append(report.Dirs, work.encode(dir))
	}
	if len(report.Dirs) > maxReported {
		slices.SortFunc(report.Dirs, func(a, b *pb.Activity_Counts) int { return cmp.Compare(b.Calls, a.Calls) })
		slices.SortStableFunc(report.Dirs[maxReported/2:], func(a, b *pb.Activity_Counts) int {
			return cmp.Compare(b.ReadBytes+b.WrittenBytes, a.ReadBytes+a.WrittenBytes)
		})
		report.Dirs = report.Dirs[:maxReported]
	}
	return report
}

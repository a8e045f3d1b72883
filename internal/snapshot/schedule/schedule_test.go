package schedule

import (
	"context"
	"log/slog"
	"slices"
	"strings"
	"testing"
	"time"

	"github.com/realmfs/realmfs/internal/wire/pb"
)

func TestRetentionThinsOutStepByStep(t *testing.T) {
	s := &pb.Schedule{Last: 3, Hourly: 2, Daily: 2}
	start := time.Date(2027, 1, 1, 22, 20, 0, 0, time.UTC)
	var taken []*pb.Snapshot
	for now := start; now.Sub(start) <= 3*day+4*time.Hour; now = now.Add(10 * time.Minute) {
		snapshot := &pb.Snapshot{Name: []byte(now.Format("2/15:04")), Created: now.UnixNano()}
		if string(snapshot.Name) == "2/09:30" {
			snapshot.Hold = &pb.Hold{}
		}
		taken = append(taken, snapshot)
		unwanted := expired(s, taken)
		taken = slices.DeleteFunc(taken, func(snapshot *pb.Snapshot) bool { return slices.Contains(unwanted, snapshot) })
	}
	var names []string
	for _, snapshot := range taken {
		names = append(names, string(snapshot.Name))
	}
	if got, want := strings.Join(names, " "), "2/09:30 3/00:00 4/00:00 5/00:00 5/01:00 5/02:00 5/02:10 5/02:20"; got != want {
		t.Fatalf("kept %s, want %s", got, want)
	}
}

func TestClocksThatDisagreeUseUpNoPlaces(t *testing.T) {
	var taken []*pb.Snapshot
	// Two leaders take turns, and one is an hour ahead.
	for _, minute := range []int64{0, 60, 120, 181, 122, 183, 124, 185, 126} {
		taken = append(taken, &pb.Snapshot{Created: minute * int64(time.Minute)})
	}
	if got := expired(&pb.Schedule{Last: 1, Hourly: 4}, taken); len(got) != 4 || slices.ContainsFunc(taken[:4], func(s *pb.Snapshot) bool { return slices.Contains(got, s) }) {
		t.Errorf("expired: %v", got)
	}
}

func TestBadSchedulesAreRefused(t *testing.T) {
	for i, spoil := range []func(*pb.Schedule){
		func(*pb.Schedule) {},
		func(s *pb.Schedule) { s.EveryNanoseconds = 0 },
		func(s *pb.Schedule) { s.Last = 0 },
		func(s *pb.Schedule) { s.Daily = maxKept + 1 },
		func(s *pb.Schedule) { s.Name = "_x" },
		func(s *pb.Schedule) { s.Pattern = []byte("*/[") },
		func(s *pb.Schedule) { s.Pattern = []byte("*/../x") },
		func(s *pb.Schedule) { s.Pattern = []byte("*//x") },
		func(s *pb.Schedule) { s.Pattern = []byte("sq[[:number:]]") },
		func(s *pb.Schedule) { s.Pattern = []byte("**/sq*") },
		func(s *pb.Schedule) { s.Pattern = []byte("*/ep**") },
		func(s *pb.Schedule) { s.Pattern = []byte("*/{sq,ep}*") },
		func(s *pb.Schedule) { s.Pattern = []byte("*/sq{10..20}") },
		func(s *pb.Schedule) { s.Pattern = []byte("*/@(sq|ep)*") },
	} {
		s := &pb.Schedule{EveryNanoseconds: int64(time.Minute), Last: 1, Pattern: []byte(`*/sq*\*\{1,2} (old)`)}
		if spoil(s); (Check(s) == nil) != (i == 0) {
			t.Errorf("%v: %v", s, Check(s))
		}
	}
}

func TestPatternsMatchAsInAShell(t *testing.T) {
	names := []string{"sq10", "sq99", "sq!", "[!9]", ".sq1"}
	for pattern, want := range map[string][]string{
		"sq[!9]*": {"sq10", "sq!"},
		"sq[^9]*": {"sq10", "sq!"},
		"sq[9!]*": {"sq99", "sq!"},
		"sq[[!]":  {"sq!"},
		`\[!9]`:   {"[!9]"},
		"*1*":     {"sq10"},
		".*":      {".sq1"},
	} {
		got := slices.DeleteFunc(slices.Clone(names), func(name string) bool { return !Matches(pattern, name) })
		if !slices.Equal(got, want) {
			t.Errorf("%s picks %q, want %q", pattern, got, want)
		}
	}
}

// oneRealm is a timeline with one directory.
type oneRealm struct{ taken []*pb.Snapshot }

func (o *oneRealm) Realm(uint64) ([]*pb.Snapshot, *pb.Milestone) {
	return slices.Clone(o.taken), &pb.Milestone{Shards: []uint32{1}}
}

func (o *oneRealm) Applied(context.Context, *pb.Snapshot) bool { return true }

func (o *oneRealm) Do(_ context.Context, chore *pb.Chore) error {
	if len(chore.Take) > 0 {
		o.taken = append(o.taken, &pb.Snapshot{Name: chore.Take})
	}
	return nil
}

func TestASnapshotFromTheFutureStopsNoSchedule(t *testing.T) {
	for ahead, want := range map[time.Duration]int{-2 * time.Hour: 2, 30 * time.Minute: 1, 365 * day: 2} {
		timeline := &oneRealm{[]*pb.Snapshot{{Schedule: 1, Created: time.Now().Add(ahead).UnixNano()}}}
		clock := NewClock(nil, timeline, slog.New(slog.DiscardHandler))
		clock.Tick(t.Context(), []*pb.Schedule{{Id: 1, EveryNanoseconds: int64(time.Hour), Last: 3}})
		if clock.Wait(); len(timeline.taken) != want {
			t.Errorf("after one that is dated %v from now there are %d, want %d", ahead, len(timeline.taken), want)
		}
	}
}

func TestAClockThatIsSetBackStopsNoSchedule(t *testing.T) {
	for ahead, want := range map[time.Duration]int{30 * time.Minute: 0, 3 * time.Hour: 1} {
		timeline := &oneRealm{}
		clock := NewClock(nil, timeline, slog.New(slog.DiscardHandler))
		clock.due[1] = time.Now().Add(ahead)
		clock.Tick(t.Context(), []*pb.Schedule{{Id: 1, EveryNanoseconds: int64(time.Hour), Last: 3}})
		if clock.Wait(); len(timeline.taken) != want {
			t.Errorf("with the next round %v away, %d were taken, want %d", ahead, len(timeline.taken), want)
		}
	}
}

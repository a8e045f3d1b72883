package schedule

import (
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
	} {
		s := &pb.Schedule{EveryNanoseconds: int64(time.Minute), Last: 1, Pattern: []byte("*/sq*")}
		if spoil(s); (Check(s) == nil) != (i == 0) {
			t.Errorf("%v: %v", s, Check(s))
		}
	}
}

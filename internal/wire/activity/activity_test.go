package activity

import (
	"runtime"
	"testing"
	"time"

	"google.golang.org/protobuf/proto"

	"github.com/realmfs/realmfs/internal/wire/pb"
)

var start = time.Unix(1e9, 0)

func TestAScanHidesNoBusyDirectory(t *testing.T) {
	m := NewMeter(start)
	m.Add(1, Counts{WrittenBytes: 1 << 20})
	for dir := range uint64(100_000) {
		m.Add(10+dir, Counts{Calls: 1})
		m.Add(2, Counts{Calls: 1})
	}
	report := m.Report(start.Add(2 * time.Second))
	if len(m.current.dirs) > maxCounted || len(report.Dirs) > maxReported {
		t.Errorf("%d directories are counted, and %d reported", len(m.current.dirs), len(report.Dirs))
	}
	var board Board
	board.Post(start, 7, report)
	clients, _, total := board.Rank(ByCalls)
	if got := [2]uint64{clients[0].Busiest(ByCalls), clients[0].Busiest(ByBytes)}; got != [2]uint64{2, 1} || total.Calls != 100_000 {
		t.Errorf("the busiest by calls and by bytes are %v, and the total is %v", got, total)
	}
}

// sprawl is a report that names directories in which no other session works.
func sprawl(session uint64, dirs int) *pb.Activity {
	report := &pb.Activity{Nanoseconds: int64(period), Total: Counts{Calls: session}.encode(0)}
	for i := range uint64(dirs) {
		report.Dirs = append(report.Dirs, Counts{100, 1 << 30, 1 << 30}.encode(1<<50+session<<10+i))
	}
	return report
}

func fullBoard(dirs int) *Board {
	board := &Board{}
	for session := range uint64(4000) {
		board.Post(start, session, sprawl(session, dirs))
	}
	return board
}

func TestABoardOfAWholeFarmIsSmall(t *testing.T) {
	heap := func() int64 {
		var stats runtime.MemStats
		runtime.GC()
		runtime.ReadMemStats(&stats)
		return int64(stats.HeapAlloc)
	}
	before := heap()
	board := fullBoard(4 * maxReported)
	grown := heap() - before
	t.Logf("4,000 full reports take %d KiB, and one has %d bytes", grown>>10, proto.Size(sprawl(1, maxReported)))
	if grown > 8<<20 {
		t.Error("that is too much")
	}
	if board.Sweep(start.Add(reportLife + time.Second)); len(board.clients) > 0 {
		t.Errorf("%d silent sessions are still listed", len(board.clients))
	}
}

func BenchmarkAdd(b *testing.B) {
	m := NewMeter(start)
	for b.Loop() {
		m.Add(5, Counts{Calls: 1})
	}
}

func BenchmarkDecodeAndPostAFullReport(b *testing.B) {
	board := &Board{}
	encoded, _ := proto.Marshal(sprawl(1, maxReported))
	for b.Loop() {
		report := &pb.Activity{}
		_ = proto.Unmarshal(encoded, report)
		board.Post(start, 1, report)
	}
}

func BenchmarkRankAFullBoard(b *testing.B) {
	board := fullBoard(maxReported)
	for b.Loop() {
		board.Rank(ByCalls)
	}
}

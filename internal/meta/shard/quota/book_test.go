package quota

import (
	"math"
	"testing"

	"google.golang.org/protobuf/proto"

	"github.com/realmfs/realmfs/internal/meta/shard/sums"
	"github.com/realmfs/realmfs/internal/realm"
	"github.com/realmfs/realmfs/internal/wire"
	"github.com/realmfs/realmfs/internal/wire/pb"
)

func TestUsageBeyond64BitsStaysOverTheLimit(t *testing.T) {
	const dir, files = 7, 3 << 14
	sparse := sums.Sum{Bytes: 1 << 50, Files: 1}
	var meter Meter
	meter.Reset()
	meter.Set(&pb.Quota{Dir: dir, Bytes: 1 << 20}, sums.Sum{})
	book := NewBook(1)
	for i := range files {
		meter.used[Account{Dir: dir}] = meter.used[Account{Dir: dir}].Plus(sparse)
		if described := book.Describe(&meter, dir); Fits(described, sums.Sum{Bytes: 1}) {
			t.Fatalf("%d files of 1 PiB leave room: %v", i+1, described)
		}
	}
	for range files - 1 {
		meter.used[Account{Dir: dir}] = meter.used[Account{Dir: dir}].Minus(sparse)
	}
	if used := book.Describe(&meter, dir).UsedBytes; used != 1<<50 {
		t.Errorf("with one file left, %d bytes are used", used)
	}
	for shard := range realm.Shard(4) {
		book.Learn(shard, &pb.UsageReply{Term: 1, Version: 1, Used: []*pb.Quota{{Dir: dir, UsedBytes: math.MaxInt64}}})
		if used := book.Describe(&meter, dir).UsedBytes; used != math.MaxInt64 {
			t.Errorf("beside %d overfull shards, %d bytes are used", shard+1, used)
		}
	}
}

func TestAReportOfManyAnnouncementsFitsInAMessage(t *testing.T) {
	const sessions, nested = 1 << 14, 32
	var meter Meter
	meter.Reset()
	var dirs []uint64
	for dir := range uint64(nested) {
		meter.Set(&pb.Quota{Dir: dir, Bytes: 1 << 20}, sums.Sum{})
		dirs = append(dirs, dir)
	}
	book, other := NewBook(1), NewBook(1)
	for session := range uint64(sessions) {
		meter.used.enter(announcement{session: realm.Session(1<<40 + session), bytes: 1 << 40}, dirs, sums.Sum.Plus)
	}
	book.Publish(&meter)
	reply, _ := book.Report(&pb.UsageRequest{})
	if size := proto.Size(reply); size > wire.MaxMessage/2 {
		t.Errorf("the report has %d bytes", size)
	}
	other.Learn(1, reply)
	if announced := other.DescribeTo(1, &Meter{}, nested-1).AnnouncedBytes; announced != sessions<<40 {
		t.Errorf("another shard knows of %d bytes", announced)
	}
}

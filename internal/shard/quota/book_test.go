package quota

import (
	"math"
	"testing"

	"github.com/realmfs/realmfs/internal/realm"
	"github.com/realmfs/realmfs/internal/wire/pb"
)

func TestUsageBeyond64BitsStaysOverTheLimit(t *testing.T) {
	const dir, files = 7, 3 << 14
	sparse := Usage{Bytes: 1 << 50, Files: 1}
	var meter Meter
	meter.Reset()
	meter.Set(&pb.Quota{Dir: dir, Bytes: 1 << 20})
	book := NewBook(1)
	book.Counted(meter.Read(), Ledger{})
	for i := range files {
		meter.changes[Account{Dir: dir}] = meter.changes[Account{Dir: dir}].Plus(sparse)
		if described := book.Describe(&meter, dir); Fits(described, Usage{Bytes: 1}) {
			t.Fatalf("%d files of 1 PiB leave room: %v", i+1, described)
		}
	}
	for range files - 1 {
		meter.changes[Account{Dir: dir}] = meter.changes[Account{Dir: dir}].Minus(sparse)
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

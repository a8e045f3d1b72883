package timeline

import (
	"slices"

	"github.com/realmfs/realmfs/internal/meta/kv"
	"github.com/realmfs/realmfs/internal/wire"
	"github.com/realmfs/realmfs/internal/wire/pb"
)

// Several crews may lose a restore together, and one of them later get better disks back. The others have
// then gone on without it, in an era whose positions are all above its end. Only their lack of its trace shows that.

// shardHistories compares the traces of shards that come from different eras. It is nil if all come from one.
type shardHistories struct {
	ended   map[uint64]*pb.RestoreTrace // With the shards that had a part.
	firsts  map[uint64]uint64           // See firstOf.
	knownTo map[uint64][]uint32         // By the first's number, the shards that have a trace of it, or of a repeat.
}

func newHistories(standings []*pb.ShardStanding) *shardHistories {
	differs := func(shard *pb.ShardStanding) bool {
		return shard.SettledEra == nil || *shard.SettledEra != standings[0].GetSettledEra()
	}
	if !slices.ContainsFunc(standings, differs) {
		return nil
	}
	return &shardHistories{map[uint64]*pb.RestoreTrace{}, map[uint64]uint64{}, map[uint64][]uint32{}}
}

func (h *shardHistories) note(shard uint32, trace *pb.RestoreTrace) {
	if h == nil || len(trace.Job) == 0 {
		return
	}
	job := kv.Decode[pb.Restore](trace.Job)
	first := firstOf(job)
	h.knownTo[first] = append(h.knownTo[first], shard)
	if trace.Ended != 0 && slices.Contains(job.Shards, shard) {
		ended := wire.TraceOf(job)
		ended.Ended, ended.Shards = trace.Ended, job.Shards
		h.ended[job.Number], h.firsts[job.Number] = ended, first
	}
}

// inSomeOnly yields the restores of which some shards with a part have a trace, and others none.
func (h *shardHistories) inSomeOnly(yield func(*pb.RestoreTrace) bool) {
	if h == nil {
		return
	}
	for number, trace := range h.ended {
		lacks := func(shard uint32) bool { return !slices.Contains(h.knownTo[h.firsts[number]], shard) }
		if slices.ContainsFunc(trace.Shards, lacks) && !yield(trace) {
			return
		}
	}
}

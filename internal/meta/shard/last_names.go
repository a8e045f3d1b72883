package shard

import (
	"context"
	"maps"
	"slices"

	"github.com/cockroachdb/pebble/v2"

	"github.com/realmfs/realmfs/internal/meta/shard/quota"
	"github.com/realmfs/realmfs/internal/realm"
	"github.com/realmfs/realmfs/internal/wire"
	"github.com/realmfs/realmfs/internal/wire/pb"
)

// Two shards must not both give away the last names of a quota. So a leader claims them, and only then
// asks what the others have claimed: of two that do so at once, at least one sees the other. A claim may come
// to nothing, so it refuses nobody. Whoever finds one in the way withdraws, and tries again.

// claimLastNames settles the marks of some steps. The caller calls release once they have been carried out.
func (l *leader) claimLastNames(ctx context.Context, steps []*pb.Step, demands []demand) (release func(), _ error) {
	wanted := l.scarceNames(demands)
	if len(wanted) == 0 || !slices.ContainsFunc(steps, func(step *pb.Step) bool { return !step.OverQuota }) || !l.isAtLevelThree() {
		return func() {}, nil
	}
	dirs := slices.Sorted(maps.Keys(wanted))
	leave, err := l.claimants.enter(ctx, dirs[0]) // A crowd would always be in its own way.
	if err != nil {
		return nil, err
	}
	defer leave()
	for backoff := (wire.Backoff{}); ctx.Err() == nil; _ = backoff.Wait(ctx) {
		release = l.accounts.book.Claim(wanted)
		rivals := l.claimsIn(ctx, dirs)
		for dir, names := range wanted {
			rivals[dir] -= names
		}
		l.claimsIn(ctx, dirs) // A claim that had just ended may have become an inode on a shard that answered earlier.
		if slices.Equal(l.markSteps(steps, demands, nil), l.markSteps(steps, demands, rivals)) && ctx.Err() == nil {
			return release, nil
		}
		release()
	}
	return nil, ctx.Err()
}

// scarceNames returns how many names some steps would add to each quota that is nearly full.
func (l *leader) scarceNames(demands []demand) map[uint64]int64 {
	wanted := map[uint64]int64{}
	for _, d := range demands {
		for dir, more := range d.added {
			if more.Files > 0 {
				wanted[dir] += more.Files
			}
		}
	}
	l.group.View(func(pebble.Reader) {
		maps.DeleteFunc(wanted, func(dir uint64, names int64) bool {
			return !quota.IsNearlyFull(l.accounts.book.Describe(&l.machine.meter, dir), names)
		})
	})
	return wanted
}

// claimsIn adds up all shards' claims in some quotas, and brings the book up to date.
func (l *leader) claimsIn(ctx context.Context, dirs []uint64) map[uint64]int64 {
	own := &pb.UsageReply{Claimed: l.accounts.book.Claimed(dirs)}
	others := l.askOthers(ctx, func(shard realm.Shard) *pb.UsageRequest {
		term, version := l.accounts.book.Latest(shard)
		return &pb.UsageRequest{Term: term, Version: version, ClaimsIn: dirs}
	})
	claimed := map[uint64]int64{}
	for _, reply := range append(others, own) {
		for i, names := range reply.GetClaimed() {
			claimed[dirs[i]] += names
		}
	}
	return claimed
}

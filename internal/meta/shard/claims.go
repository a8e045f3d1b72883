package shard

import (
	"context"
	"maps"
	"slices"
	"time"

	"github.com/cockroachdb/pebble/v2"

	"github.com/realmfs/realmfs/internal/meta/shard/quota"
	"github.com/realmfs/realmfs/internal/meta/shard/sums"
	"github.com/realmfs/realmfs/internal/realm"
	"github.com/realmfs/realmfs/internal/wire"
	"github.com/realmfs/realmfs/internal/wire/pb"
)

// Two shards must not both give away the last names of a quota, or the room for a large file. So a leader claims that, and only then
// asks what the others have claimed: of two that do so at once, at least one sees the other. A claim may come
// to nothing, so it refuses nobody. Whoever finds one in the way withdraws, and tries again.
//
// A size that a client announces is the same for a file's growth, and the two kinds heed each other. A client
// may stall, so after rivalLimit each takes the other's room for used.

const rivalLimit = time.Second

// claimRoom settles the marks of some steps. The caller calls release once they have been carried out.
func (l *leader) claimRoom(ctx context.Context, session realm.Session, steps []*pb.Step, demands []demand) (release func(), _ error) {
	wanted := l.scarceRoom(demands)
	if len(wanted) == 0 || !slices.ContainsFunc(steps, func(step *pb.Step) bool { return !step.OverQuota }) {
		return func() {}, nil
	}
	dirs := slices.Sorted(maps.Keys(wanted))
	leave, err := l.claimants.enter(ctx, dirs[0]) // A crowd would always be in its own way.
	if err != nil {
		return nil, err
	}
	defer leave()
	for backoff, began := (wire.Backoff{}), time.Now(); ctx.Err() == nil; _ = backoff.Wait(ctx) {
		release = l.accounts.book.Claim(wanted)
		rivals := l.claimsIn(ctx, dirs)
		for dir, own := range wanted {
			rivals[dir] = rivals[dir].Minus(own)
		}
		l.claimsIn(ctx, dirs) // A claim that had just ended may have become an inode on a shard that answered earlier.
		taken := map[uint64]sums.Sum{}
		for dir, own := range wanted {
			if quota.IsLarge(own) {
				announced := sums.Sum{Bytes: int64(l.describeQuota(session, dir).AnnouncedBytes)}
				if rivals[dir] = rivals[dir].Plus(announced); time.Since(began) > rivalLimit {
					taken[dir] = announced
				}
			}
		}
		if slices.Equal(l.markSteps(steps, demands, taken), l.markSteps(steps, demands, rivals)) && ctx.Err() == nil {
			return release, nil
		}
		release()
	}
	return nil, ctx.Err()
}

func (l *leader) describeQuota(session realm.Session, dir uint64) (described *pb.Quota) {
	l.group.View(func(pebble.Reader) { described = l.accounts.book.DescribeTo(session, &l.machine.meter, dir) })
	return described
}

// awaitClaims waits until no claim is in the way of the size that a session has announced for a file.
// It returns those that have outlasted rivalLimit.
func (l *leader) awaitClaims(ctx context.Context, session realm.Session, ino realm.Ino) map[uint64]sums.Sum {
	var dirs []uint64
	l.group.View(func(state pebble.Reader) {
		if r := l.machine.records.Read(state); l.machine.leased[session][ino] {
			if file := r.Inode(ino, realm.Live); file.GetAnnounced() > file.GetSize() {
				for _, limit := range l.byteLimits(r, file, session) {
					dirs = append(dirs, limit.Dir)
				}
			}
		}
	})
	for backoff, began := (wire.Backoff{}), time.Now(); len(dirs) > 0; _ = backoff.Wait(ctx) {
		claims := l.claimsIn(ctx, dirs)
		maps.DeleteFunc(claims, func(_ uint64, claim sums.Sum) bool { return claim.Bytes == 0 })
		if len(claims) > 0 {
			l.claimsIn(ctx, dirs) // As in claimRoom.
		}
		maps.DeleteFunc(claims, func(dir uint64, claim sums.Sum) bool {
			described := l.describeQuota(0, dir)
			described.UsedBytes += described.AnnouncedBytes
			return quota.Fits(described, sums.Sum{Bytes: claim.Bytes})
		})
		if len(claims) == 0 || time.Since(began) > rivalLimit || ctx.Err() != nil {
			return claims
		}
	}
	return nil
}

// scarceRoom returns what some steps would add to each quota in which that needs a claim.
func (l *leader) scarceRoom(demands []demand) map[uint64]sums.Sum {
	wanted := map[uint64]sums.Sum{}
	for _, d := range demands {
		for dir, more := range d.added {
			wanted[dir] = wanted[dir].Plus(sums.Sum{Files: max(0, more.Files), Bytes: max(0, more.Bytes)})
		}
	}
	l.group.View(func(pebble.Reader) {
		maps.DeleteFunc(wanted, func(dir uint64, more sums.Sum) bool {
			return !quota.NeedsClaim(l.accounts.book.Describe(&l.machine.meter, dir), more)
		})
	})
	return wanted
}

// claimsIn adds up all shards' claims in some quotas, and brings the book up to date.
func (l *leader) claimsIn(ctx context.Context, dirs []uint64) map[uint64]sums.Sum {
	own := &pb.UsageReply{}
	own.Claimed, own.ClaimedBytes = l.accounts.book.Claimed(dirs)
	others := l.askOthers(ctx, func(shard realm.Shard) *pb.UsageRequest {
		term, version := l.accounts.book.Latest(shard)
		return &pb.UsageRequest{Term: term, Version: version, ClaimsIn: dirs}
	})
	claimed := map[uint64]sums.Sum{}
	for _, reply := range append(others, own) {
		for i, names := range reply.GetClaimed() {
			claimed[dirs[i]] = claimed[dirs[i]].Plus(sums.Sum{Files: names})
		}
		for i, bytes := range reply.GetClaimedBytes() {
			claimed[dirs[i]] = claimed[dirs[i]].Plus(sums.Sum{Bytes: bytes})
		}
	}
	return claimed
}

package timeline

import (
	"context"
	"math"
	"syscall"

	"github.com/realmfs/realmfs/internal/meta/kv"
	"github.com/realmfs/realmfs/internal/wire"
	"github.com/realmfs/realmfs/internal/wire/pb"
)

// The timeline keeps only the limits of quotas. The shards count: see package quota.

func (u update) setQuota(quota *pb.Quota) *pb.SnapshotOutcome {
	key := quotaKeys.Uint(quota.Dir)
	switch exists := kv.Get[pb.Quota](u.state, key) != nil; {
	case readDir(u.state, quota.Dir) == nil:
		return refusal(syscall.ENOENT)
	case quota.Bytes == 0 && quota.Files == 0 && !exists:
		return refusal(syscall.ENODATA)
	case quota.Bytes == 0 && quota.Files == 0:
		u.dropQuota(quota.Dir)
	case !exists && u.totals.Quotas >= wire.MaxQuotas:
		return refusal(syscall.ENOSPC)
	case !exists:
		u.totals.Quotas++
		fallthrough
	default:
		kv.Put(u.state, key, quota)
	}
	u.emit(&pb.Event{What: &pb.Event_Quota{Quota: quota}})
	return &pb.SnapshotOutcome{Milestone: u.milestone(u.state, quota.Dir)}
}

// dropQuota needs no event if the directory goes, since the shards see that.
func (u update) dropQuota(dir uint64) {
	if key := quotaKeys.Uint(dir); u.totals.Quotas > 0 && kv.Get[pb.Quota](u.state, key) != nil {
		kv.Delete(u.state, key)
		u.totals.Quotas--
	}
}

func (l *leader) setQuota(ctx context.Context, request *pb.SetQuotaRequest) (*pb.KeepReply, error) {
	quota := request.Quota
	if quota == nil || max(quota.Bytes, quota.Files) > math.MaxInt64 {
		return nil, wire.Malformed("a quota needs a directory, and limits below 2^63")
	}
	request.Quota = &pb.Quota{Dir: quota.Dir, Bytes: quota.Bytes, Files: quota.Files}
	return l.keepRequest(ctx, &pb.TimelineCommand{What: &pb.TimelineCommand_Quota{Quota: request}})
}

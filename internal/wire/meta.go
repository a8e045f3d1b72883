package wire

import (
	"cmp"
	"math"

	"github.com/realmfs/realmfs/internal/wire/pb"
)

// The calls that shards make to the timeline's leader.
var (
	Follow = Method[pb.FollowRequest, pb.Events]{ID: 60, Who: Servers}
	// Decide answers with a position by which the attempt had been decided, by
	// this call or an earlier one.
	Decide = Method[pb.Decision, pb.Milestone]{ID: 61, Who: Servers}
	Reach  = Method[pb.Milestone, pb.Empty]{ID: 62, Who: Servers}
)

// The calls about the roster, to the timeline's leader.
var (
	// Roster answers with one that has every change made before the call.
	Roster     = Method[pb.Empty, pb.Cluster]{ID: 66, Who: Everyone}
	ReportMeta = Method[pb.MetaReport, pb.MetaReportReply]{ID: 67, Who: Servers}
	Arrange    = Method[pb.ArrangeRequest, pb.Cluster]{ID: 68, Who: Administrators}
)

// ArrangeStores has the timeline's leader drain or remove stores.
var ArrangeStores = Method[pb.ArrangeStoresRequest, pb.MapChange]{ID: 69, Who: Administrators}

// The calls that the timeline and other shards make to a shard's leader.
var (
	Prepare = Method[pb.PrepareRequest, pb.PrepareReply]{ID: 70, Who: Servers}
	Flush   = Method[pb.FlushRequest, pb.Empty]{ID: 71, Who: Servers}
)

// CompareAttempts orders two attempts of one session. Nil comes first.
func CompareAttempts(a, b *pb.Attempt) int {
	return cmp.Or(
		cmp.Compare(a.GetNumber(), b.GetNumber()),
		cmp.Compare(a.GetTerm(), b.GetTerm()),
		cmp.Compare(a.GetTry(), b.GetTry()))
}

// DecidedThrough returns the last attempt that a decision rules out: its own if
// it is an abort, and otherwise every attempt at that commit.
func DecidedThrough(decision *pb.Decision) *pb.Attempt {
	if !decision.Commit && decision.Errno == 0 {
		return decision.Attempt
	}
	return &pb.Attempt{Number: decision.Attempt.GetNumber(), Term: math.MaxUint64, Try: math.MaxUint64}
}

package wire

import (
	"hash/crc32"
	"slices"
	"syscall"
	"time"

	"github.com/realmfs/realmfs/internal/realm"
	"github.com/realmfs/realmfs/internal/wire/pb"
)

// Limits that both ends rely on.
const (
	// MaxMessage and MaxBulk bound what a peer can make a node allocate.
	MaxMessage = 8 << 20
	MaxBulk    = 8 << 20
	// MaxSteps and MaxCommitBytes keep one commit from holding up a shard's log.
	MaxSteps       = 256
	MaxCommitBytes = 2 << 20
	// MaxObjectsPerPage is the widest stretch of an object map in one reply.
	MaxObjectsPerPage = 4096
	// MaxVersionsPerPage bounds the lists that stores and shards exchange.
	MaxVersionsPerPage = 4096

	// HeartbeatEvery is how often clients and stores show that they are alive.
	HeartbeatEvery = time.Second
	// FenceAfter is how long a session may be silent, or ignore a recall.
	FenceAfter = 30 * time.Second
	// LongPoll is the longest that a server holds a call while it waits for news.
	LongPoll = 2 * time.Second
)

// Served by every meta node. Ids 10 to 19 belong to package replica, and 60 to
// 79 to the calls that the timeline and the shards make to each other.
var (
	Hello = Method[pb.Empty, pb.Cluster]{ID: 1, Who: Everyone}
	// Leader asks whom a node takes for the leader of the header's group. It
	// fails with NOT_LEADER unless that is the node itself.
	Leader = Method[pb.Header, pb.Empty]{ID: 2, Who: Everyone}
	// Method 3 passes another call on: see Router.ServeRelay.
)

// Served by the timeline's leader.
var (
	OpenSession    = Method[pb.OpenSessionRequest, pb.OpenSessionReply]{ID: 20, Who: Everyone}
	EndSession     = Method[pb.EndSessionRequest, pb.EndSessionReply]{ID: 21, Who: Everyone}
	Heartbeat      = Method[pb.HeartbeatRequest, pb.HeartbeatReply]{ID: 22, Who: Everyone}
	Sessions       = Method[pb.Empty, pb.SessionsReply]{ID: 23, Who: Observers}
	Reset          = Method[pb.ResetRequest, pb.Empty]{ID: 24, Who: Administrators}
	CreateSnapshot = Method[pb.CreateSnapshotRequest, pb.SnapshotReply]{ID: 25, Who: Writers}
	DeleteSnapshot = Method[pb.DeleteSnapshotRequest, pb.SnapshotReply]{ID: 26, Who: Supervisors}
	Join           = Method[pb.JoinRequest, pb.JoinReply]{ID: 27, Who: Servers}
	Report         = Method[pb.ReportRequest, pb.ReportReply]{ID: 28, Who: Servers}
	TimelineStatus = Method[pb.Empty, pb.TimelineStatus]{ID: 29, Who: Everyone}
)

// Served by a shard's leader.
var (
	Lookup      = Method[pb.LookupRequest, pb.LookupReply]{ID: 40, Who: Everyone}
	Stat        = Method[pb.StatRequest, pb.StatReply]{ID: 41, Who: Everyone}
	List        = Method[pb.ListRequest, pb.ListReply]{ID: 42, Who: Everyone}
	Snapshots   = Method[pb.SnapshotsRequest, pb.SnapshotsReply]{ID: 43, Who: Everyone}
	Acquire     = Method[pb.AcquireRequest, pb.AcquireReply]{ID: 44, Who: Writers}
	Attend      = Method[pb.AttendRequest, pb.AttendReply]{ID: 45, Who: Everyone, Patient: true}
	Commit      = Method[pb.CommitRequest, pb.CommitReply]{ID: 46, Who: Everyone}
	Judge       = Method[pb.JudgeRequest, pb.JudgeReply]{ID: 47, Who: Inspectors}
	Named       = Method[pb.NamedRequest, pb.NamedReply]{ID: 48, Who: Inspectors}
	ShardStatus = Method[pb.ShardStatusRequest, pb.ShardStatus]{ID: 49, Who: Everyone}
	Audit       = Method[pb.AuditRequest, pb.AuditReply]{ID: 50, Who: Inspectors}
	Finished    = Method[pb.FinishedRequest, pb.Empty]{ID: 51, Who: Writers}
)

// Served by stores.
var (
	Write       = Method[pb.WriteRequest, pb.WriteReply]{ID: 80, Who: Writers, Lane: Bulk}
	Read        = Method[pb.ReadRequest, pb.ReadReply]{ID: 81, Who: Everyone, Lane: Bulk, Pooled: true}
	Notify      = Method[pb.Notices, pb.Empty]{ID: 82, Who: Servers}
	StoreStatus = Method[pb.Empty, pb.StoreStatus]{ID: 83, Who: Everyone}
	Inventory   = Method[pb.InventoryRequest, pb.InventoryReply]{ID: 84, Who: Inspectors}
)

// Home returns the shard to which a step is offered, or 0 for an empty step.
func Home(step *pb.Step) realm.Shard {
	var ino uint64
	switch op := step.GetOp().(type) {
	case *pb.Step_Changes:
		switch changes := op.Changes; {
		case len(changes.GetFiles()) > 0:
			ino = changes.Files[0].GetIno()
		case len(changes.GetReleases()) > 0:
			ino = changes.Releases[0]
		case len(changes.GetSettleOn()) > 0:
			return realm.Shard(changes.SettleOn[0])
		}
	case *pb.Step_Make:
		ino = op.Make.GetPlace().GetDir()
	case *pb.Step_Link:
		ino = op.Link.GetPlace().GetDir()
	case *pb.Step_Remove:
		ino = op.Remove.GetPlace().GetDir()
	case *pb.Step_Rename:
		ino = op.Rename.GetFrom().GetDir()
	case *pb.Step_SetAttr:
		ino = op.SetAttr.GetIno()
	case *pb.Step_SetXattr:
		ino = op.SetXattr.GetIno()
	case *pb.Step_SetLock:
		ino = op.SetLock.GetIno()
	}
	return realm.Ino(ino).Shard()
}

// Crosses reports whether a step is seen to need the timeline before anything is read.
func Crosses(step *pb.Step) bool {
	home := Home(step)
	away := func(ino uint64) bool { return realm.Ino(ino).Shard() != home }
	switch op := step.Op.(type) {
	case *pb.Step_Changes:
		return slices.ContainsFunc(op.Changes.GetFiles(), func(file *pb.FileChange) bool { return away(file.GetIno()) }) ||
			slices.ContainsFunc(op.Changes.GetReleases(), away)
	case *pb.Step_Make:
		return op.Make.GetMode()&syscall.S_IFMT == syscall.S_IFDIR
	case *pb.Step_Remove:
		return op.Remove.GetDir()
	case *pb.Step_Link:
		return away(op.Link.GetIno())
	case *pb.Step_Rename:
		return away(op.Rename.GetTo().GetDir())
	}
	return false
}

// DigestOf returns the digest in a version's name.
func DigestOf(v *pb.Version) realm.Digest {
	return realm.Digest{High: v.GetDigestHigh(), Low: v.GetDigestLow()}
}

// ChecksumBlock is how many bytes one checksum covers.
const ChecksumBlock = 64 << 10

var castagnoli = crc32.MakeTable(crc32.Castagnoli)

// Checksums returns the CRC-32C of each ChecksumBlock of the pieces, taken as
// one run of bytes. The last block may be short.
func Checksums(pieces ...[]byte) []uint32 {
	var sums []uint32
	room := 0
	for _, piece := range pieces {
		for len(piece) > 0 {
			if room == 0 {
				sums, room = append(sums, 0), ChecksumBlock
			}
			n := min(room, len(piece))
			last := &sums[len(sums)-1]
			*last = crc32.Update(*last, castagnoli, piece[:n])
			piece, room = piece[n:], room-n
		}
	}
	return sums
}

package wire

import "github.com/realmfs/realmfs/internal/wire/pb"

// The calls behind diff, rollback and clones.
var (
	// Spread asks the timeline which shards may hold something below a directory,
	// now or in a snapshot.
	Spread = Method[pb.Place, pb.Milestone]{ID: 55, Who: Everyone}
	// Restore asks the timeline for a rollback or a clone.
	Restore = Method[pb.RestoreRequest, pb.SnapshotReply]{ID: 56, Who: Supervisors}

	// Served by a shard's leader.
	ChangedInodes  = Method[pb.ChangesRequest, pb.ChangedInodes]{ID: 57, Who: Everyone}
	ChangedEntries = Method[pb.ChangesRequest, pb.ChangedEntries]{ID: 58, Who: Everyone}
	Edits          = Method[pb.EditsRequest, pb.EditsReply]{ID: 75, Who: Servers}
)

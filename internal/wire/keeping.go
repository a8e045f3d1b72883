package wire

import "github.com/realmfs/realmfs/internal/wire/pb"

// MaxSnapshotsPerPage is how many snapshots one call to Exclusive may ask about.
const MaxSnapshotsPerPage = 256

// The calls behind holds, schedules and the console.
var (
	// Served by the timeline's leader.
	Keep      = Method[pb.KeepRequest, pb.KeepReply]{ID: 30, Who: Supervisors}
	Schedules = Method[pb.Empty, pb.SchedulesReply]{ID: 31, Who: Everyone}
	Catalog   = Method[pb.CatalogRequest, pb.CatalogReply]{ID: 32, Who: Observers}
	SaveTimes = Method[pb.Empty, pb.SaveTimes]{ID: 33, Who: Observers}
	Deeds     = Method[pb.DeedsRequest, pb.DeedsReply]{ID: 34, Who: Observers}

	// Served by a shard's leader.
	Exclusive = Method[pb.ExclusiveRequest, pb.ExclusiveReply]{ID: 59, Who: Everyone}
)

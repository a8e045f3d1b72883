package wire

import (
	"time"

	"github.com/realmfs/realmfs/internal/wire/pb"
)

// CachePoll is the longest that a site cache holds a call. If it has no answer by then, it says that
// one is pending. So a mount can tell a cache that hangs from one that waits for a full link.
const CachePoll = 500 * time.Millisecond

var (
	// ReadCached is served by site caches. It fails with LACKS if the stores lack the version.
	ReadCached = Method[pb.ReadCachedRequest, pb.ReadCachedReply]{ID: 2500, Who: Everyone, Lane: Bulk}
	// PermitCheck is served by the timeline's leader. It gives a cache the means to check one credential's permits.
	PermitCheck = Method[pb.PermitCheckRequest, pb.PermitCheckReply]{ID: 2501, Who: Servers.andCaches()}
)

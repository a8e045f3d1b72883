package wire

import "github.com/realmfs/realmfs/internal/wire/pb"

// MaxQuotas bounds what the shards tell each other.
const MaxQuotas = 10000

// The calls behind quotas.
var (
	// Served by the timeline's leader.
	SetQuota = Method[pb.SetQuotaRequest, pb.KeepReply]{ID: 35, Who: Administrators}

	// Served by a shard's leader.
	Quotas = Method[pb.QuotasRequest, pb.QuotasReply]{ID: 52, Who: Everyone}
	Usage  = Method[pb.UsageRequest, pb.UsageReply]{ID: 53, Who: Servers, Patient: true}
)

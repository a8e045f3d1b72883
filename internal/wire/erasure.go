package wire

import "github.com/realmfs/realmfs/internal/wire/pb"

// SetCoding is served by the timeline's leader. It answers with the whole map.
var SetCoding = Method[pb.SetCodingRequest, pb.MapChange]{ID: 3900, Who: Administrators}

// FindStripe is served by a shard's leader.
var FindStripe = Method[pb.FindStripeRequest, pb.FindStripeReply]{ID: 3901, Who: Inspectors}

// Served by stores. A stripe mixes the files of different users, so only servers handle whole stripes.
var (
	Measure = Method[pb.MeasureRequest, pb.MeasureReply]{ID: 3903, Who: Servers}
	Encode  = Method[pb.EncodeRequest, pb.EncodeReply]{ID: 3904, Who: Servers, Patient: true}
	PutCopy = Method[pb.PutCopyRequest, pb.PutCopyReply]{ID: 3905, Who: Servers, Lane: Bulk}
)

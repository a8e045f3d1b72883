package wire

import (
	"time"

	"github.com/realmfs/realmfs/internal/wire/pb"
)

// Unreachable is served by the timeline's leader.
var Unreachable = Method[pb.UnreachableRequest, pb.Empty]{ID: 3910, Who: Everyone}

// A client names at most MaxUnreachable stores, and does so again every UnreachableEvery while they stay silent.
const (
	MaxUnreachable   = 64
	UnreachableEvery = 5 * time.Second
)
